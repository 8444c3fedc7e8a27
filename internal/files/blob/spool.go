package blob

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
)

// spool holds an upload until its hash, which selects its nodes, is known. The first chunk stays in memory.
type spool struct {
	*environment
	digest     fileDigest
	head       iobuffer.Sequence
	tail       vfs.File
	tailPath   string
	tailLength int64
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
		s.tailPath = filepath.Join(s.options.SpoolDirectory, "upload-"+rand.Text())
		if s.tail, err = atomicfile.OpenPrivate(s.options.FS, s.tailPath); err != nil {
			return err
		}
	}
	_, err = s.tail.WriteAt(data, s.tailLength) // vfs.File.Write may modify data.
	s.tailLength += int64(len(data))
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
		_, _ = s.tail.Close(), s.options.FS.Remove(s.tailPath) // The next start empties the directory.
	}
}
