package pack

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"serafin.example/store/internal/ids"
)

const dependentKeyLength = 1 + ids.FileKeyLength + len(ids.Hash{})

// dependentChanges maps a base and the hash of a derived copy to true if the copy was added, or false if it was removed.
type dependentChanges map[ids.FileKey]map[ids.Hash]bool

// dependentTable indexes the derived copies, damaged ones included, by their base. Each copy has its own
// row, which checkpoints save together with its entry.
type dependentTable struct {
	db    *indexDB
	mutex sync.Mutex
	// changed and frozen overlay Pebble as in indexGroup.
	changed, frozen dependentChanges
	// wasUsed is set once the index has had a derived copy.
	wasUsed bool
}

func (t *dependentTable) replaceForm(key ids.FileKey, previous, next ids.FileForm) {
	if previous == next {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setRowLocked(key, previous, false)
	t.setRowLocked(key, next, true)
}

func (t *dependentTable) setRowLocked(key ids.FileKey, form ids.FileForm, isPresent bool) {
	if !form.IsDerived() {
		return
	}
	if t.wasUsed = true; t.changed == nil {
		t.changed = dependentChanges{}
	}
	base := form.GetBase(key).Key
	if t.changed[base] == nil {
		t.changed[base] = map[ids.Hash]bool{}
	}
	t.changed[base][key.GetHash()] = isPresent
}

// freezeChanges also returns the version of the index. The previous checkpoint must have been written.
func (t *dependentTable) freezeChanges() (_ dependentChanges, version byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.frozen, t.changed = t.changed, nil
	return t.frozen, getVersion(t.wasUsed)
}

// ListDependents returns up to limit of the files whose copy here, intact or damaged, is derived from base.
func (s *Store) ListDependents(base ids.FileKey, limit int) (keys []ids.FileKey, err error) {
	// The overlay is copied first: a row leaves it only after it has reached Pebble.
	t, overlay := s.index.dependents, map[ids.Hash]bool{}
	t.mutex.Lock()
	maps.Copy(overlay, t.frozen[base])
	maps.Copy(overlay, t.changed[base])
	t.mutex.Unlock()
	for hash, isPresent := range overlay {
		if isPresent && len(keys) < limit {
			keys = append(keys, ids.NewFileKey(base.GetTenant(), hash))
		}
	}
	err = t.db.useIterator(getDependentBounds(base, base), func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid && len(keys) < limit; isValid = iterator.Next() {
			_, hash, err := parseDependentKey(iterator.Key())
			if err != nil {
				return err
			}
			if _, isOverlaid := overlay[hash]; !isOverlaid {
				keys = append(keys, ids.NewFileKey(base.GetTenant(), hash))
			}
		}
		return nil
	})
	return keys, err
}

// ListBases returns the first limit bases of derived copies with start <= base <= end, in ascending order.
// It may include a base whose last dependent was recently removed.
func (s *Store) ListBases(start, end ids.FileKey, limit int) (bases []ids.FileKey, err error) {
	t := s.index.dependents
	t.mutex.Lock()
	for _, changes := range []dependentChanges{t.frozen, t.changed} {
		for base := range changes {
			if ids.CompareFileKeys(start, base) <= 0 && ids.CompareFileKeys(base, end) <= 0 {
				bases = append(bases, base)
			}
		}
	}
	t.mutex.Unlock()
	err = t.db.useIterator(getDependentBounds(start, end), func(iterator *pebble.Iterator) error {
		for count, isValid := 0, iterator.First(); isValid && count < limit; count++ {
			base, _, err := parseDependentKey(iterator.Key())
			if err != nil {
				return err
			}
			bases, isValid = append(bases, base), iterator.SeekGE(getDependentBounds(base, base).UpperBound)
		}
		return nil
	})
	slices.SortFunc(bases, ids.CompareFileKeys)
	bases = slices.Compact(bases)
	return bases[:min(len(bases), limit)], err
}

// getDependentBounds covers the rows of the bases from first to last.
func getDependentBounds(first, last ids.FileKey) *pebble.IterOptions {
	return &pebble.IterOptions{
		LowerBound: slices.Concat([]byte{dependentPrefix}, first[:]),
		UpperBound: slices.Concat([]byte{dependentPrefix}, last[:], bytes.Repeat([]byte{0xff}, len(ids.Hash{})+1)),
	}
}

func parseDependentKey(key []byte) (base ids.FileKey, dependent ids.Hash, err error) {
	if len(key) != dependentKeyLength {
		return base, dependent, fmt.Errorf("dependent row has a key of %d bytes, expected %d", len(key), dependentKeyLength)
	}
	return ids.FileKey(key[1:]), ids.Hash(key[1+ids.FileKeyLength:]), nil
}

func writeDependents(table *sstable.Writer, changes dependentChanges) (err error) {
	rows := map[string]bool{}
	for base, dependents := range changes {
		for hash, isPresent := range dependents {
			rows[string(slices.Concat([]byte{dependentPrefix}, base[:], hash[:]))] = isPresent
		}
	}
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if rows[key] {
			err = table.Set([]byte(key), nil)
		} else {
			err = table.Delete([]byte(key))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
