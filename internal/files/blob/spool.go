package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
)

// spool holds an upload until its hash, which selects its nodes, is known. The first chunk stays in memory.
type spool struct {
	*environment
	digest fileDigest
	head   iobuffer.Sequence
	tail   *os.File
}

// newSpool returns a spool that the caller must discard.
func (e *environment) newSpool() *spool {
	return &spool{environment: e, digest: newFileDigest()}
}

func (s *spool) appendBody(ctx context.Context, body io.Reader) error {
	last, err := s.writeLeadingSegments(ctx, body, s.appendSegment)
	if err != nil {
		return err
	}
	defer last.Release()
	return s.appendSegment(last)
}

func (s *spool) appendSegment(segment iobuffer.Shared) (err error) {
	if err := s.digest.addChunk(segment.Data); err != nil {
		return err
	}
	if s.digest.size <= pack.ChunkSize {
		s.head.AppendPart(segment)
		return nil
	}
	err = s.options.Packs.RunChargedWrite(len(segment.Data), func() error { return s.appendToTail(segment.Data) })
	switch {
	case errors.Is(err, pack.ErrDiskFull), errors.Is(err, syscall.ENOSPC):
		return newUnavailableError(problem.ReasonDiskFull, "the node has no space for the upload", err)
	case err != nil:
		return fmt.Errorf("spool upload: %w", err)
	}
	return nil
}

func (s *spool) appendToTail(data []byte) (err error) {
	if s.tail == nil {
		if s.tail, err = os.CreateTemp(s.options.SpoolDirectory, "upload-"); err != nil {
			return err
		}
	}
	_, err = s.tail.Write(data)
	return err
}

func (s *spool) newReader() io.Reader {
	var readers []io.Reader
	for _, part := range s.head.Parts {
		readers = append(readers, bytes.NewReader(part.Data))
	}
	if s.tail != nil {
		readers = append(readers, io.NewSectionReader(s.tail, 0, s.digest.size))
	}
	return io.MultiReader(readers...)
}

func (s *spool) discardBytes() {
	if s.head.Release(); s.tail != nil {
		_, _ = s.tail.Close(), os.Remove(s.tail.Name()) // The next start empties the directory.
	}
}
