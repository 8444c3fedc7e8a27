package client

import (
	"bytes"
	"crypto/sha256"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

func (r *Record) verifyChain() error {
	if r.Version < 1 || r.Version != len(r.Steps) {
		return newVerificationError("record has version %d and %d steps", r.Version, len(r.Steps))
	}
	hasher := stepHashers.Get().(*stepHasher)
	defer stepHashers.Put(hasher)
	hashes, err := hasher.computeStepHashes(r.source)
	if err != nil {
		return newVerificationError("canonicalize steps: %v", err)
	}
	if len(hashes) != len(r.Steps) {
		return newVerificationError("record has %d steps, but its JSON has %d", len(r.Steps), len(hashes))
	}
	previousHash := Hash(sha256.Sum256([]byte(r.ID)))
	for index := range r.Steps {
		step := &r.Steps[index]
		switch {
		case step.Version != index+1:
			return newVerificationError("step at index %d has version %d", index, step.Version)
		case step.PreviousHash != previousHash:
			return newVerificationError("step %d has previous_hash %s, expected %s", step.Version, step.PreviousHash, previousHash)
		case step.Hash != hashes[index]:
			return newVerificationError("step %d has hash %s, but its content hashes to %s", step.Version, step.Hash, hashes[index])
		}
		previousHash = step.Hash
	}
	return nil
}

// stepHasher hashes steps from their JSON, so that members unknown to this package are covered.
type stepHasher struct {
	decoder jsontext.Decoder
	step    jsontext.Value
}

var stepHashers = sync.Pool{New: func() any { return &stepHasher{} }}

// computeStepHashes returns the hash of each element of the record's `steps` array.
func (h *stepHasher) computeStepHashes(record []byte) ([]Hash, error) {
	// Parsing the record has already refused duplicate names.
	h.decoder.Reset(bytes.NewBuffer(record), jsontext.AllowDuplicateNames(true))
	if err := h.enterStepArray(); err != nil {
		return nil, err
	}
	var hashes []Hash
	for h.decoder.PeekKind() == '{' {
		if err := h.readStepWithoutHash(); err != nil {
			return nil, err
		}
		if err := h.step.Canonicalize(jsontext.AllowDuplicateNames(true)); err != nil {
			return nil, err
		}
		hashes = append(hashes, sha256.Sum256(h.step))
	}
	return hashes, nil
}

func (h *stepHasher) enterStepArray() error {
	if _, err := h.decoder.ReadToken(); err != nil {
		return err
	}
	for {
		name, err := h.decoder.ReadValue()
		if err != nil {
			return err
		}
		if isMemberName(name, "steps") {
			_, err := h.decoder.ReadToken()
			return err
		}
		if err := h.decoder.SkipValue(); err != nil {
			return err
		}
	}
}

// readStepWithoutHash copies the next object, less its `hash` member, to h.step.
func (h *stepHasher) readStepWithoutHash() error {
	if _, err := h.decoder.ReadToken(); err != nil {
		return err
	}
	h.step = append(h.step[:0], '{')
	for h.decoder.PeekKind() != '}' {
		name, err := h.decoder.ReadValue()
		if err != nil {
			return err
		}
		isHash, memberOffset := isMemberName(name, "hash"), len(h.step)
		if memberOffset > 1 {
			h.step = append(h.step, ',')
		}
		h.step = append(append(h.step, name...), ':')
		value, err := h.decoder.ReadValue()
		if err != nil {
			return err
		}
		if h.step = append(h.step, value...); isHash {
			h.step = h.step[:memberOffset]
		}
	}
	h.step = append(h.step, '}')
	_, err := h.decoder.ReadToken()
	return err
}

// isMemberName reports whether a quoted JSON string, which may contain escapes, equals expected.
func isMemberName(quoted jsontext.Value, expected string) bool {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return string(quoted[1:len(quoted)-1]) == expected
	}
	unquoted, err := jsontext.AppendUnquote(nil, quoted)
	return err == nil && string(unquoted) == expected
}
