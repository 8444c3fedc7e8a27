package bundle

import (
	"io"
	"os"
)

// maxSpoolMemorySize is the number of appended bytes that a spool keeps in memory.
const maxSpoolMemorySize = 4 << 20

// spool is the concatenation of head, memory and file. A bundle needs it because its key contains the hash of its bytes.
type spool struct {
	directory    string
	head, memory []byte
	// file is unlinked, so that a crash leaves no document behind.
	file *os.File
	// size excludes head.
	size int64
	// runWrite is Source.RunSpoolWrite. Once it has failed, isDiscarded is set, and the spool only counts the bytes.
	runWrite    func(byteCount int, write func() error) error
	isDiscarded bool
}

func (s *spool) appendBytes(data []byte) error {
	s.size += int64(len(data))
	switch {
	case s.isDiscarded:
	case s.size <= maxSpoolMemorySize:
		s.memory = append(s.memory, data...)
	case s.runWrite == nil:
		return s.appendToFile(data)
	case s.runWrite(len(data), func() error { return s.appendToFile(data) }) != nil:
		_ = s.close() // The bytes are not needed.
		s.memory, s.file, s.isDiscarded = nil, nil, true
	}
	return nil
}

func (s *spool) appendToFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.directory, "bundle-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	_, err = s.file.Write(data)
	return err
}

func (s *spool) ReadAt(destination []byte, offset int64) (int, error) {
	count := 0
	for _, part := range [][]byte{s.head, s.memory} {
		skipCount := min(offset, int64(len(part)))
		count += copy(destination[count:], part[skipCount:])
		offset -= skipCount
	}
	switch {
	case count == len(destination):
		return count, nil
	case s.file == nil:
		return count, io.EOF
	}
	fileCount, err := s.file.ReadAt(destination[count:], offset)
	return count + fileCount, err
}

func (s *spool) close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
