package quarantine

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileRange has the length 0 for a failure to open the file.
type fileRange struct {
	name           string
	offset, length int64
}

// failedReadSet holds the reads of one source that the operating system has failed. The readers skip those
// bytes like damaged ones, but they may be intact. It is safe for concurrent use.
type failedReadSet struct{ ranges sync.Map }

func (s *failedReadSet) recordError(read fileRange, err error) {
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno && !errors.Is(err, fs.ErrNotExist) {
		s.ranges.Store(read, nil)
	}
}

func (s *failedReadSet) containsFunc(matches func(fileRange) bool) bool {
	for read := range s.ranges.Range {
		if matches(read.(fileRange)) {
			return true
		}
	}
	return false
}

func (s *failedReadSet) isEmpty() bool { return !s.containsFunc(func(fileRange) bool { return true }) }

// isAnyReadable repeats the reads on the files in directory.
func (s *failedReadSet) isAnyReadable(fileSystem vfs.FS, directory string) bool {
	return s.containsFunc(func(read fileRange) bool {
		file, err := fileSystem.Open(fileSystem.PathJoin(directory, read.name))
		if err != nil {
			return false
		}
		_, statErr := file.Stat()
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, read.offset, read.length))
		return errors.Join(statErr, err, file.Close()) == nil
	})
}

// recordingFS adds each failed read to failedReads.
type recordingFS struct {
	vfs.FS
	failedReads *failedReadSet
}

func (r recordingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if err != nil {
		r.failedReads.recordError(fileRange{name: r.PathBase(path)}, err)
		return nil, err
	}
	return recordingFile{file, r.PathBase(path), r.failedReads}, nil
}

type recordingFile struct {
	vfs.File
	name        string
	failedReads *failedReadSet
}

func (f recordingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	f.failedReads.recordError(fileRange{name: f.name}, err)
	return info, err
}

func (f recordingFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.failedReads.recordError(fileRange{f.name, 0, math.MaxInt64}, err)
	return count, err
}

func (f recordingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.failedReads.recordError(fileRange{f.name, offset, int64(len(buffer))}, err)
	return count, err
}
