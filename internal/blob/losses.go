package blob

// This file tracks the files of which neither site has a copy, until they are uploaded again, collected,
// or given up by an operator.

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/atomicfile"
	"serafin.example/store/internal/ids"
)

const (
	// maxLossCount bounds a node's table. Accepted losses make room for new ones.
	maxLossCount = 1024
	// owedLossLifetime exceeds the pause between two passes over an owed list.
	owedLossLifetime        = 30 * time.Second
	acceptedRecheckInterval = time.Minute
	// collectionCheckCount is the number of losses per recheck for which the replicas are asked about cleanup.
	collectionCheckCount = 16
)

// lossKind is what is known about a lost file. A higher kind replaces a lower one. The values are stored.
type lossKind byte

const (
	// lossOwed is on an owed list. It expires unless Drain reports it again.
	lossOwed lossKind = iota
	// lossDamaged had a damaged copy on this node. No record may reference it.
	lossDamaged
	// lossReferenced is listed by a record that a client has asked for.
	lossReferenced
	// lossAccepted has been given up by an operator.
	lossAccepted
)

type loss struct {
	kind       lossKind
	reportTime time.Time
}

// lossTable is stored at path as a sequence of file keys, each followed by its lossKind.
type lossTable struct {
	path    string
	mutex   sync.Mutex
	losses  map[ids.FileKey]loss
	isDirty bool
}

// loadLosses starts empty after an error: reads and the owed lists find the losses again.
func (t *lossTable) loadLosses(path string) {
	t.path, t.losses = path, map[ids.FileKey]loss{}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the list of lost files", "error", err)
	}
	for record := range slices.Chunk(data, ids.FileKeyLength+1) {
		if len(record) > ids.FileKeyLength && lossKind(record[ids.FileKeyLength]) <= lossAccepted {
			t.losses[ids.FileKey(record)] = loss{kind: lossKind(record[ids.FileKeyLength])}
		}
	}
}

func (t *lossTable) saveLosses() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isDirty {
		return nil
	}
	var data []byte
	for key, known := range t.losses {
		data = append(append(data, key[:]...), byte(known.kind))
	}
	err := atomicfile.Write(t.path, data, atomicfile.Sync)
	t.isDirty = err != nil
	return err
}

func (t *lossTable) saveOrWarn() {
	if err := t.saveLosses(); err != nil {
		slog.Warn("cannot store the list of lost files", "error", err)
	}
}

// addLoss reports whether key was not in the table.
func (t *lossTable) addLoss(key ids.FileKey, kind lossKind) (isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, isKnown := t.losses[key]
	if !isKnown && len(t.losses) >= maxLossCount && !t.evictAcceptedLocked() {
		return true
	}
	t.losses[key] = loss{max(kind, known.kind), time.Now()}
	t.isDirty = t.isDirty || !isKnown || kind > known.kind
	return !isKnown
}

// evictAcceptedLocked removes the accepted loss with the oldest report, if there is one.
func (t *lossTable) evictAcceptedLocked() (isEvicted bool) {
	var oldest ids.FileKey
	for key, known := range t.losses {
		if known.kind == lossAccepted && (!isEvicted || known.reportTime.Before(t.losses[oldest].reportTime)) {
			oldest, isEvicted = key, true
		}
	}
	if isEvicted {
		delete(t.losses, oldest)
	}
	return isEvicted
}

func (t *lossTable) removeLoss(key ids.FileKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.losses, key)
	t.isDirty = true
}

// getLosses returns a copy of the losses that have not expired.
func (t *lossTable) getLosses() map[ids.FileKey]loss {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.losses, func(_ ids.FileKey, known loss) bool {
		return known.kind == lossOwed && time.Since(known.reportTime) > owedLossLifetime
	})
	return maps.Clone(t.losses)
}

// recordLoss takes a file that a fetch has found at neither site.
func (s *Service) recordLoss(ctx context.Context, key ids.FileKey, kind lossKind) {
	if kind != lossOwed && s.wasCollected(ctx, key) {
		return
	}
	if s.cleanup.losses.addLoss(key, kind) && kind != lossOwed {
		slog.Error("no intact copy of a file is left at either site; upload it again if it is in use", "sha256", key.GetHash().String())
	}
	s.cleanup.lostFiles.wakeRestore()
}

// recheckLosses forgets the files that this site holds again or has collected. An upload at either site
// reaches this one. The result fires when the next check is due, and is nil if there is no loss.
func (s *Service) recheckLosses(ctx context.Context) <-chan time.Time {
	table := &s.cleanup.losses
	keys := slices.Collect(maps.Keys(table.getLosses()))
	locations, _ := s.runQuery(ctx, queryOptions{mode: modeVerify, keys: keys}) // nil if ctx has ended
	for index := range locations {
		// keys is in random order, so every file gets its turn.
		if locations[index].holderCount > 0 || index < collectionCheckCount && s.wasCollected(ctx, keys[index]) {
			table.removeLoss(keys[index])
		}
	}
	table.saveOrWarn()
	if unaccepted, _ := s.ListLostFiles(); len(unaccepted) > 0 {
		return time.After(0)
	}
	if len(keys) > 0 {
		return time.After(acceptedRecheckInterval)
	}
	return nil
}

// dropAcceptedLosses returns failed without the accepted files that are still at neither site.
func (s *Service) dropAcceptedLosses(ctx context.Context, failed []ids.FileInfo) []ids.FileInfo {
	if len(failed) == 0 {
		return nil
	}
	losses, startTime := s.cleanup.losses.getLosses(), time.Now()
	return slices.DeleteFunc(failed, func(file ids.FileInfo) bool {
		return losses[file.Key].kind == lossAccepted &&
			errors.Is(s.fetchForRequest(file.Key, startTime, func(state *flight) error { return state.waitUntilFinished(ctx) }), errAbsent)
	})
}

// ListLostFiles returns the files that this node has found at neither site and that no operator has given
// up. isReferenced is true if a record is known to list one of them.
func (s *Service) ListLostFiles() (keys []ids.FileKey, isReferenced bool) {
	for key, known := range s.cleanup.losses.getLosses() {
		if known.kind != lossAccepted {
			keys, isReferenced = append(keys, key), isReferenced || known.kind == lossReferenced
		}
	}
	return keys, isReferenced
}

// AcceptLostFiles durably gives up on files: ListLostFiles omits them, and Drain no longer fails for them
// while they are at neither site. Reads of their records still fail until they are uploaded again.
func (s *Service) AcceptLostFiles(keys []ids.FileKey) error {
	for _, key := range keys {
		s.cleanup.losses.addLoss(key, lossAccepted)
	}
	s.cleanup.lostFiles.wakeRestore()
	return s.cleanup.losses.saveLosses()
}
