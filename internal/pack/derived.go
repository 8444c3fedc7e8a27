package pack

// A derived copy holds only the bytes that follow its base. The base is usually on other nodes, so the
// store knows its name and nothing else about it.

import (
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/ids"
)

// MinBaseSize is the size below which a file is never a base, so cleanup need not look for its dependents.
const MinBaseSize = 16 << 10

// ErrOtherBase means that the store keeps its intact copy, which is derived from another base.
var ErrOtherBase = errors.New("the held copy has another base")

// Copy is the key of a stored file and its description.
type Copy struct {
	Key ids.FileKey
	Info
}

// PutDerived is the blocking form of Put for at most ChunkSize appended bytes. It replaces no intact copy.
// Afterwards, programs of cluster version 1 refuse the store.
func (s *Store) PutDerived(key ids.FileKey, form ids.FileForm, appended []byte, uploadTime time.Time) (isNew bool, err error) {
	if form.BaseSize < MinBaseSize || len(appended) == 0 {
		return false, fmt.Errorf("base size %d is below %d, or %d bytes are appended", form.BaseSize, MinBaseSize, len(appended))
	}
	r, err := newPutRequest(key, appended, uploadTime)
	if err != nil {
		return false, err
	}
	r.form = form
	err = s.commitAndWait(r)
	return r.result && err == nil, err
}

// StatCopy is Stat that also describes a damaged copy.
func (s *Store) StatCopy(key ids.FileKey) (Info, error) {
	e, err := s.getCopyEntry(key)
	return e.getInfo(), err
}

// ListCopies is List with the forms.
func (s *Store) ListCopies(start, end ids.FileKey, limit int) (copies []Copy, err error) {
	files, err := s.index.listFiles(start, end, limit, entry.isPresent)
	for _, file := range files {
		copies = append(copies, Copy{file.key, file.getInfo()})
	}
	return copies, err
}

// IsIndexComplete is false while a pack has unreadable sectors whose records are not indexed.
func (s *Store) IsIndexComplete() bool {
	packs := s.index.packs
	if packs.loadStates() != nil {
		return false
	}
	packs.mutex.Lock()
	defer packs.mutex.Unlock()
	for _, state := range packs.states {
		if state != nil && state.flags&flagHasUnreadRange != 0 {
			return false
		}
	}
	return true
}
