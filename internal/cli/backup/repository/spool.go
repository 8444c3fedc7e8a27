package repository

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// maxMemorySpoolSize bounds the memory of one envelope in progress.
const maxMemorySpoolSize = 2 << 20

var errSpool = errors.New("cannot write a temporary file; set TMPDIR to a directory with free space")

var spoolBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// spool holds appended bytes in memory, or in an unlinked file if they are many. The zero value is empty.
type spool struct {
	buffer *bytes.Buffer
	file   *os.File
	size   int64
}

func (s *spool) Write(data []byte) (int, error) {
	if s.buffer == nil {
		s.buffer = spoolBuffers.Get().(*bytes.Buffer)
		s.buffer.Reset()
	}
	if s.size += int64(len(data)); s.size <= maxMemorySpoolSize {
		return s.buffer.Write(data)
	}
	if err := s.appendToFile(data); err != nil {
		return 0, fmt.Errorf("%w: %w", errSpool, err)
	}
	return len(data), nil
}

func (s *spool) appendToFile(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "serafin-backup-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
		if _, err := s.buffer.WriteTo(s.file); err != nil {
			return err
		}
	}
	_, err = s.file.Write(data)
	return err
}

func (s *spool) newReader(offset, length int64) *io.SectionReader {
	switch {
	case s.file != nil:
		return io.NewSectionReader(s.file, offset, length)
	case s.buffer != nil:
		return io.NewSectionReader(bytes.NewReader(s.buffer.Bytes()), offset, length)
	}
	return io.NewSectionReader(bytes.NewReader(nil), 0, 0)
}

// releaseStorage invalidates the readers.
func (s *spool) releaseStorage() {
	if s.buffer != nil {
		spoolBuffers.Put(s.buffer)
	}
	if s.file != nil {
		_ = s.file.Close() // Its content is not needed any more.
	}
	*s = spool{}
}
