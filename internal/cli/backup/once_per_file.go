package backup

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/ids"
)

// oncePerFile skips the work for a file for which it has recently succeeded. It is safe for concurrent use.
type oncePerFile struct {
	calls    singleflight.Group
	finished *lru.Cache[ids.FileKey, struct{}]
}

func newOncePerFile() *oncePerFile {
	return &oncePerFile{finished: newFileCache[ids.FileKey, struct{}]()}
}

func (o *oncePerFile) runWork(key ids.FileKey, work func() error) error {
	_, err, _ := o.calls.Do(string(key[:]), func() (any, error) {
		if _, isFinished := o.finished.Get(key); isFinished {
			return nil, nil
		}
		err := work()
		if err == nil {
			o.finished.Add(key, struct{}{})
		}
		return nil, err
	})
	return err
}

func (o *oncePerFile) forgetAll() { o.finished.Purge() }
