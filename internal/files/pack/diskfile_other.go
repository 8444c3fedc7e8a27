//go:build !linux

package pack

func (f *diskFile) statOwnPath() (fileStatus, error) { return f.disk.statPath(f.path) }

// evictCachedPages is needed on Linux only.
func (f *diskFile) evictCachedPages(_, _ int64) error { return nil }

// startWriteback and completeWriteback only smooth the writes on Linux.
func (f *diskFile) startWriteback(int64) error    { return nil }
func (f *diskFile) completeWriteback(int64) error { return nil }
