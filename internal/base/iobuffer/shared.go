package iobuffer

import "sync/atomic"

// Shared is a range of a reference-counted buffer, which must not change once it is shared. A function that
// takes a Shared borrows it, and calls Retain to keep it. A Shared with only Data belongs to the garbage collector.
type Shared struct {
	Data  []byte
	owner *owner
}

type owner struct {
	referenceCount atomic.Int32
	buffer         []byte
}

// NewShared returns the first reference to buffer. The last Release frees it.
func NewShared(buffer []byte) Shared {
	return Shared{buffer, &owner{buffer: buffer}}.Retain()
}

// CopyShared returns the first reference to a copy of data.
func CopyShared(data []byte) Shared { return NewShared(append(Allocate(len(data))[:0], data...)) }

// Retain adds a reference and returns s.
func (s Shared) Retain() Shared {
	if s.owner != nil {
		s.owner.referenceCount.Add(1)
	}
	return s
}

// Release removes a reference.
func (s Shared) Release() {
	if s.owner == nil {
		return
	}
	switch count := s.owner.referenceCount.Add(-1); {
	case count == 0:
		Free(s.owner.buffer)
	case count < 0:
		panic("iobuffer: Release of a buffer without references")
	}
}

// GetRange returns Data[start:end] under the same reference.
func (s Shared) GetRange(start, end int) Shared { return Shared{s.Data[start:end], s.owner} }

// Sequence is a queue of bytes that holds references instead of copies. The zero value is empty.
type Sequence struct {
	Parts []Shared
	// Size is the total length of Parts.
	Size int
}

// AppendPart retains part, unless it is empty.
func (s *Sequence) AppendPart(part Shared) {
	if len(part.Data) > 0 {
		s.Parts, s.Size = append(s.Parts, part.Retain()), s.Size+len(part.Data)
	}
}

// GetSlices returns the bytes of Parts, which are valid until their release.
func (s *Sequence) GetSlices() [][]byte {
	slices := make([][]byte, len(s.Parts))
	for index, part := range s.Parts {
		slices[index] = part.Data
	}
	return slices
}

// TakePrefix removes the first length bytes, which the caller must release. It copies them only if they span several parts.
func (s *Sequence) TakePrefix(length int) Shared {
	if length == 0 {
		return Shared{}
	}
	if first := s.Parts[0]; len(first.Data) >= length {
		defer s.advanceFirstPart(length)
		return first.GetRange(0, length).Retain()
	}
	joined := Allocate(length)
	for rest := joined; len(rest) > 0; {
		count := copy(rest, s.Parts[0].Data)
		s.advanceFirstPart(count)
		rest = rest[count:]
	}
	return NewShared(joined)
}

// DiscardPrefix removes the first length bytes.
func (s *Sequence) DiscardPrefix(length int) {
	for remainingSize := s.Size - length; s.Size > remainingSize; {
		s.advanceFirstPart(min(len(s.Parts[0].Data), s.Size-remainingSize))
	}
}

func (s *Sequence) advanceFirstPart(count int) {
	first := &s.Parts[0]
	if first.Data, s.Size = first.Data[count:], s.Size-count; len(first.Data) == 0 {
		first.Release()
		*first, s.Parts = Shared{}, s.Parts[1:]
	}
}

// Release empties s.
func (s *Sequence) Release() {
	for _, part := range s.Parts {
		part.Release()
	}
	*s = Sequence{}
}
