package blob

import (
	"bytes"
	binary "encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
)

// lossKind is what is known about a lost file. A higher kind replaces a lower one. The values are stored.
type lossKind int8

const (
	// lossSuspected was missed by another node, or could not be fetched. It only makes the file doubtful.
	lossSuspected lossKind = iota - 1
	// lossOwed is on an owed list. It expires unless Drain reports it again.
	lossOwed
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

// lossTable is stored at path as a sequence of file keys, each followed by its lossKind, and a checksum.
type lossTable struct {
	fileSystem vfs.FS
	path       string
	// saveMutex orders the writes of the file. Requests take mutex, so no I/O happens under that.
	saveMutex sync.Mutex

	mutex  sync.Mutex
	losses map[ids.FileKey]loss
	// acceptedCount is the number of losses of kind lossAccepted.
	acceptedCount int
	// unannounced holds the losses that this node has found and not yet passed to the other nodes.
	unannounced []ids.FileKey
	// hasOverflowed is set from when a loss did not fit until only accepted ones remain.
	hasOverflowed bool
}

// loadLosses starts empty after an error: the other nodes have the losses too.
func (t *lossTable) loadLosses(fileSystem vfs.FS, path string) {
	t.fileSystem, t.path = fileSystem, path
	data, err := atomicfile.ReadFile(t.fileSystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the list of lost files", "error", err)
	}
	if t.losses, err = decodeLosses(data); err != nil {
		slog.Warn("the list of lost files is damaged; asking the other nodes for theirs", "path", path, "error", err)
	}
	for _, known := range t.losses {
		if known.kind == lossAccepted {
			t.acceptedCount++
		}
	}
	t.hasOverflowed = len(t.losses)-t.acceptedCount >= maxLossCount
}

func decodeLosses(data []byte) (map[ids.FileKey]loss, error) {
	losses := map[ids.FileKey]loss{}
	// Cluster version 1 wrote no checksum.
	records := data[:len(data)-len(data)%lossRecordLength]
	if len(records) < len(data) && !bytes.Equal(appendChecksum(slices.Clip(records)), data) {
		return losses, fmt.Errorf("checksum mismatch in %d bytes", len(data))
	}
	for record := range slices.Chunk(records, lossRecordLength) {
		if kind := lossKind(record[ids.FileKeyLength]); kind >= lossSuspected && kind <= lossAccepted {
			losses[ids.FileKey(record)] = loss{kind: kind}
		}
	}
	return losses, nil
}

func encodeLosses(losses map[ids.FileKey]loss) (data []byte) {
	for _, key := range slices.SortedFunc(maps.Keys(losses), ids.CompareFileKeys) {
		data = append(append(data, key[:]...), byte(losses[key].kind))
	}
	return appendChecksum(data)
}

func appendChecksum(records []byte) []byte {
	return binary.BigEndian.AppendUint64(records, xxh3.Hash(records))
}

func (t *lossTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.losses) == 0
}

func (t *lossTable) mayBeLost(key ids.FileKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isKnown := t.losses[key]
	return isKnown || t.hasOverflowed
}

func (t *lossTable) addUnannounced(key ids.FileKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// One more than fits makes the other tables overflow too.
	if len(t.unannounced) <= maxLossCount {
		t.unannounced = append(t.unannounced, key)
	}
}

func (t *lossTable) takeUnannounced() (keys []ids.FileKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys, t.unannounced = t.unannounced, nil
	return keys
}

// saveLosses writes the file unless it has the table's content, so it also replaces a damaged or deleted one.
func (t *lossTable) saveLosses() error {
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	losses := t.getLosses()
	data := encodeLosses(losses)
	if stored, _ := atomicfile.ReadFile(t.fileSystem, t.path); bytes.Equal(stored, data) || len(stored)+len(losses) == 0 {
		return nil
	}
	return atomicfile.WriteTo(t.fileSystem, t.path, data, atomicfile.Sync)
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
	if kind == lossAccepted && known.kind != lossAccepted {
		if t.acceptedCount++; t.acceptedCount > maxAcceptedCount {
			t.evictOldestLocked(lossAccepted)
		}
	} else if !isKnown && len(t.losses)-t.acceptedCount >= maxLossCount && (kind == lossSuspected || !t.evictOldestLocked(lossSuspected)) {
		t.hasOverflowed = true
		return true
	}
	if isKnown && kind == lossSuspected {
		return false
	}
	if !isKnown {
		known.kind = lossSuspected
	}
	t.losses[key] = loss{max(kind, known.kind), time.Now()}
	return !isKnown
}

// isReported is true for the losses that the status counts.
func (k lossKind) isReported() bool { return k != lossSuspected && k != lossAccepted }

// evictOldestLocked removes the oldest loss of kind, if there is one.
func (t *lossTable) evictOldestLocked(kind lossKind) (isEvicted bool) {
	var oldest ids.FileKey
	for key, known := range t.losses {
		if known.kind == kind && (!isEvicted || known.reportTime.Before(t.losses[oldest].reportTime)) {
			oldest, isEvicted = key, true
		}
	}
	if isEvicted {
		t.removeLossLocked(oldest)
		t.hasOverflowed = true
	}
	return isEvicted
}

// getKind returns lossSuspected, the lowest kind, for an unknown key.
func (t *lossTable) getKind(key ids.FileKey) lossKind {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, isKnown := t.losses[key]; isKnown {
		return known.kind
	}
	return lossSuspected
}

func (t *lossTable) removeLoss(key ids.FileKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLossLocked(key)
}

func (t *lossTable) removeLossLocked(key ids.FileKey) {
	if t.losses[key].kind == lossAccepted {
		t.acceptedCount--
	}
	delete(t.losses, key)
}

// getLosses returns a copy of the losses. An expired one becomes lossSuspected.
func (t *lossTable) getLosses() map[ids.FileKey]loss {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasUnaccepted := false
	for key, known := range t.losses {
		if known.kind == lossOwed && time.Since(known.reportTime) > owedLossLifetime {
			t.losses[key] = loss{lossSuspected, known.reportTime}
		}
		hasUnaccepted = hasUnaccepted || known.kind != lossAccepted
	}
	t.hasOverflowed = t.hasOverflowed && hasUnaccepted
	return maps.Clone(t.losses)
}
