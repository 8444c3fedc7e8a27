package pack

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"serafin.example/store/internal/ids"
)

// fileCache keeps recently read packs open. At most twice its capacity are open at once: the cached
// ones, and evicted ones that a read still uses.
type fileCache struct {
	disk      *disk
	readSlots chan struct{}
	mutex     sync.Mutex
	files     *simplelru.LRU[packID, *cachedFile]
	isClosed  bool
}

type cachedFile struct {
	*diskFile
	referenceCount atomic.Int32
}

func (f *cachedFile) releaseReference() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.Close() // read-only, so an error loses nothing
	}
}

func newFileCache(d *disk, capacity int) (*fileCache, error) {
	files, err := simplelru.NewLRU(capacity, func(_ packID, file *cachedFile) { file.releaseReference() })
	return &fileCache{disk: d, readSlots: make(chan struct{}, capacity), files: files}, err
}

// readBytes fills buffer from the file that is at the pack's path now.
func (c *fileCache) readBytes(id packID, key ids.FileKey, buffer []byte, offset int64) error {
	c.readSlots <- struct{}{}
	defer func() { <-c.readSlots }()
	err := c.readOpenFile(id, key, buffer, offset)
	if errors.Is(err, errDetached) {
		// The path may now hold an intact copy, such as one restored from a backup.
		c.evictFile(id)
		err = c.readOpenFile(id, key, buffer, offset)
	}
	return err
}

func (c *fileCache) readOpenFile(id packID, key ids.FileKey, buffer []byte, offset int64) error {
	file, err := c.acquireFile(id, key)
	if err != nil {
		return err
	}
	defer file.releaseReference()
	if err := file.checkAttached(offset + int64(len(buffer))); err != nil {
		return err
	}
	_, err = file.ReadAt(buffer, offset)
	return err
}

func (c *fileCache) acquireFile(id packID, key ids.FileKey) (*cachedFile, error) {
	c.mutex.Lock()
	file, isCached := c.files.Get(id)
	if isCached {
		file.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if isCached {
		return file, nil
	}

	opened, err := c.disk.openFile(c.disk.getPackPath(id, key))
	if err != nil {
		return nil, err
	}
	file = &cachedFile{diskFile: opened}
	file.referenceCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && !c.files.Contains(id) {
		file.referenceCount.Add(1)
		c.files.Add(id, file)
	}
	return file, nil
}

func (c *fileCache) evictFile(id packID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files.Remove(id)
}

func (c *fileCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.files.Purge()
}
