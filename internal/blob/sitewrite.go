package blob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

const (
	siteWriteTimeout = 3 * time.Second
	// substituteDelay is the wait after which a write without a quorum starts to look for stalled nodes.
	substituteDelay = 50 * time.Millisecond
)

// targetState is the progress of a write on one node.
type targetState uint8

const (
	targetUnused targetState = iota
	targetPending
	targetStored
	targetFailed
)

// siteWrite writes a small file to three nodes and succeeds with the second acknowledgement.
type siteWrite struct {
	service *Service
	channel transport.Channel
	key     ids.FileKey
	data    []byte
	stamp   stamp
	order   nodeOrder
	done    func(isNew bool, err error)
	release func()

	mutex sync.Mutex
	// states is parallel to order.nodes.
	states     [maxListLength]targetState
	outcome    writeOutcome
	isFinished bool
	startTime  time.Time
	timer      *time.Timer
	// referenceCount counts the users of data: the undecided write, each running send, and the local put.
	referenceCount int
	// waiters are called when the write has stopped.
	waiters []func()
}

// siteWriteTable is a direct-mapped table of the running writes. A collision hides the earlier one.
type siteWriteTable [recentSlotCount]atomic.Pointer[siteWrite]

// addWaiter reports whether a write of key is running, and if so calls resume when it has stopped.
func (t *siteWriteTable) addWaiter(key ids.FileKey, resume func()) bool {
	w := t[getSlotIndex(key)].Load()
	if w == nil || w.key != key {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinished {
		w.waiters = append(w.waiters, resume)
	}
	return !w.isFinished
}

// writeOutcome accumulates the results of one file's writes to the nodes of its list.
type writeOutcome struct {
	storedCount int
	isRenewal   bool
	failure     error
}

func (o *writeOutcome) addResult(isNew bool, err error) {
	if err == nil || errors.Is(err, errPlacementChanged) {
		o.isRenewal = o.isRenewal || !isNew
	}
	if err == nil {
		o.storedCount++
	}
	o.failure = errors.Join(o.failure, err)
}

// getError returns nil if a write quorum has stored the file.
func (o *writeOutcome) getError(listLength int) error {
	quorum := getWriteQuorum(listLength)
	if o.storedCount >= quorum {
		return nil
	}
	reason := problem.ReasonNoQuorum
	if errors.Is(o.failure, pack.ErrDiskFull) {
		reason = problem.ReasonDiskFull
	}
	return newUnavailableError(reason, "the file could not be stored on enough nodes", o.failure)
}

// startSiteWrite makes a small file durable and pinned at this site. It does not block. It calls done
// once, and release once when it no longer uses data; neither may block.
func (s *Service) startSiteWrite(channel transport.Channel, key ids.FileKey, data []byte, done func(isNew bool, err error), release func()) {
	sent, files := s.getStamp()
	w := &siteWrite{
		service: s, channel: channel, key: key, data: data, stamp: sent,
		order: s.orderNodes(files.Groups[key.GetGroup()].Nodes), done: done, release: release, referenceCount: 1,
	}
	targetCount := w.order.getWriteTargetCount()
	s.writes[getSlotIndex(key)].Store(w)
	w.mutex.Lock()
	if targetCount < w.order.upCount {
		w.startTime, w.timer = time.Now(), time.AfterFunc(substituteDelay, w.replaceStalledNodes)
	}
	if targetCount == 0 {
		w.finishAndUnlock()
		return
	}
	w.sendAndUnlock(0, targetCount)
}

// writeToSite is the blocking form of startSiteWrite.
func (s *Service) writeToSite(ctx context.Context, channel transport.Channel, key ids.FileKey, data []byte, release func()) (bool, error) {
	var isNew bool
	results := make(chan error, 1)
	s.startSiteWrite(channel, key, data, func(isCreated bool, err error) {
		isNew = isCreated
		results <- err
	}, release)
	select {
	case err := <-results:
		return isNew, err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// sendAndUnlock writes to order.nodes[start:end].
func (w *siteWrite) sendAndUnlock(start, end int) {
	w.referenceCount++
	for index := start; index < end; index++ {
		w.states[index] = targetPending
		if w.order.nodes[index] == w.service.self {
			w.referenceCount++
		}
	}
	w.mutex.Unlock()
	header := appendWriteHeader(make([]byte, 0, writeHeaderSize), w.key, w.stamp)
	for index := start; index < end; index++ {
		node := w.order.nodes[index]
		if node == w.service.self {
			w.service.putLocal(w.key, w.data, w.stamp, func(isNew bool, err error) {
				w.receiveResult(index, isNew, err)
				w.dropReference()
			})
			continue
		}
		message := transfer.Message{Node: node, Channel: w.channel, Method: methodWrite, Timeout: siteWriteTimeout, IsWrite: true}
		w.service.links.StartCall(message, func(reply []byte, err error) {
			isNew, err := decodeWriteResult(reply, err)
			w.receiveResult(index, isNew, err)
		}, header, w.data)
	}
	w.dropReference()
}

func (w *siteWrite) dropReference() {
	w.mutex.Lock()
	w.referenceCount--
	isUnused := w.referenceCount == 0
	if isUnused {
		w.data = nil
	}
	w.mutex.Unlock()
	if isUnused {
		w.release()
	}
}

func (w *siteWrite) receiveResult(index int, isNew bool, err error) {
	w.mutex.Lock()
	if w.isFinished {
		w.mutex.Unlock()
		if err != nil {
			w.service.groups.addHint(w.key.GetGroup(), w.order.nodes[index])
		}
		return
	}
	if w.states[index] = targetStored; err != nil {
		w.states[index] = targetFailed
	}
	w.outcome.addResult(isNew, err)
	spareIndex := slices.Index(w.states[:w.order.upCount], targetUnused)
	switch {
	case w.outcome.storedCount >= getWriteQuorum(w.order.length):
		w.finishAndUnlock()
	case errors.Is(err, errPlacementChanged):
		w.stopAndUnlock()
		w.repeatWrite(w.order.nodes[index])
	case err != nil && spareIndex >= 0:
		w.sendAndUnlock(spareIndex, spareIndex+1)
	case !slices.Contains(w.states[:], targetPending):
		w.finishAndUnlock()
	default:
		w.mutex.Unlock()
	}
}

func (w *siteWrite) stopAndUnlock() {
	w.isFinished = true
	if w.timer != nil {
		w.timer.Stop()
	}
	w.mutex.Unlock()
	w.service.writes[getSlotIndex(w.key)].CompareAndSwap(w, nil)
	for _, resume := range w.waiters {
		resume()
	}
}

func (w *siteWrite) finishAndUnlock() {
	err := w.outcome.getError(w.order.length)
	if err == nil {
		w.service.sitePins.addFile(ids.FileInfo{Key: w.key, Size: int64(len(w.data))}, w.stamp.epoch)
	}
	w.stopAndUnlock()
	// An earlier hint could arrive before the file is on the other nodes, and find nothing to repair.
	for index, node := range w.order.nodes[:w.order.length] {
		if w.states[index] == targetUnused || w.states[index] == targetFailed {
			w.service.groups.addHint(w.key.GetGroup(), node)
		}
	}
	w.done(!w.outcome.isRenewal, err)
	w.dropReference()
}

// replaceStalledNodes writes to a substitute if the nodes that still answer writes are no quorum. A
// node that is merely slow still answers other writes, and a stalled substitute gets none, so a
// saturated disk does not receive additional writes.
func (w *siteWrite) replaceStalledNodes() {
	w.mutex.Lock()
	expectedCount, spareIndex := w.outcome.storedCount, -1
	for index, node := range w.order.nodes[:w.order.upCount] {
		switch {
		case w.service.links.IsWriteStalled(node):
		case w.states[index] == targetPending:
			expectedCount++
		case w.states[index] == targetUnused && spareIndex < 0:
			spareIndex = index
		}
	}
	if !w.isFinished {
		w.timer.Reset(transfer.GetCheckDelay(w.startTime))
	}
	if w.isFinished || spareIndex < 0 || expectedCount >= getWriteQuorum(w.order.length) {
		w.mutex.Unlock()
		return
	}
	w.sendAndUnlock(spareIndex, spareIndex+1)
}
