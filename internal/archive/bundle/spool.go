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
}

func (s *spool) appendBytes(data []byte) (err error) {
	s.size += int64(len(data))
	if s.size <= maxSpoolMemorySize {
		s.memory = append(s.memory, data...)
		return nil
	}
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
