package gc

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for the cleanup simulation")

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// rule names a safety or progress rule that the model can remove.
type rule string

const (
	rulePin              rule = "a pin blocks deletes of its epoch"
	ruleShardEpoch       rule = "a shard rejects a pin of an older epoch"
	ruleFreshEpoch       rule = "each round has a fresh epoch"
	ruleEveryShard       rule = "a silent shard cancels the round"
	ruleInSync           rule = "a shard that is out of sync refuses"
	ruleStartID          rule = "a restarted node refuses earlier rounds"
	rulePlacementVersion rule = "a change of placement cancels the round"
	ruleGraceAtDelete    rule = "the delete itself checks the grace period"
	ruleRecoveryGap      rule = "a recovered site map skips epochs"
	rulePostpone         rule = "an unsettled candidate is queued again"
	ruleReleasedList     rule = "a purge queues its files"
	ruleOnlyReference    rule = "a file with two references in a shard stays hot"
	ruleVerifyBundle     rule = "an eviction verifies the bundles"
)

// faultSet selects the faults of a run. Runs with few kinds reach states that the others would mask.
type faultSet uint8

const (
	faultNetwork faultSet = 1 << iota
	faultRestart
	faultMove
	faultRecovery
	// faultArchive archives most envelopes, some into a damaged bundle.
	faultArchive
	allFaults = faultNetwork | faultRestart | faultMove | faultRecovery
)

var (
	errReferencedFileLost = errors.New("a referenced file lacks a quorum of copies")
	errUploadLost         = errors.New("an upload inside the grace period lacks a quorum of copies")
	errFileLeaked         = errors.New("an unreferenced file was not collected")
)

const (
	stepCount    = 12_000
	stepDuration = time.Millisecond
	// A new file appears every stepsPerFile steps, and clients use only the latest activeFileCount.
	stepsPerFile    = 120
	activeFileCount = 3
	maxTaskCount    = 6
	maxLateRequests = 16
)

// world runs tasks as coroutines in a seeded order.
type world struct {
	t           *testing.T
	random      *rand.Rand
	removedRule rule
	gracePeriod time.Duration
	now         time.Duration
	sites       [2]*modelSite
	keys        []ids.FileKey

	faults    faultSet
	isLinkCut bool
	// tasks resume a coroutine and report whether it continues. yield suspends the running one.
	tasks []func() bool
	yield func()
	// lateRequests may each be delivered any number of times.
	lateRequests []func()

	violation                         error
	completedRoundCount, deletedCount int
	referenceCount, evictedCount      int
}

func newWorld(t *testing.T, seed uint64, gracePeriod time.Duration, removedRule rule) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), removedRule: removedRule, gracePeriod: gracePeriod, yield: func() {}}
	w.sites = [2]*modelSite{newModelSite(w), newModelSite(w)}
	w.sites[0].peer, w.sites[1].peer = w.sites[1], w.sites[0]
	return w
}

func (w *world) reportViolation(kind error, key ids.FileKey, copyCount int) {
	if w.violation == nil {
		w.violation = fmt.Errorf("%w: file %d has %d copies at %s", kind, slices.Index(w.keys, key), copyCount, w.now)
	}
}

// addFile returns a new key in file group 0.
func (w *world) addFile() (key ids.FileKey) {
	binary.BigEndian.PutUint64(key[2:], uint64(len(w.keys)))
	w.keys = append(w.keys, key)
	return key
}

func (w *world) hasFault(kind faultSet, percent int) bool {
	return w.faults&kind != 0 && w.random.IntN(100) < percent
}

func (w *world) startTask(run func()) {
	var suspend func(struct{}) bool
	resume, _ := iter.Pull(func(yield func(struct{}) bool) {
		suspend = yield
		run()
	})
	w.tasks = append(w.tasks, func() bool {
		w.yield = func() { suspend(struct{}{}) }
		_, isRunning := resume()
		w.yield = func() {}
		return isRunning
	})
}

func (w *world) resumeRandomTask() {
	if w.now += stepDuration; len(w.tasks) == 0 {
		return
	}
	// A task keeps running for a while, so another can stall at one point for a long time.
	if w.random.IntN(8) == 0 {
		index := w.random.IntN(len(w.tasks))
		w.tasks[0], w.tasks[index] = w.tasks[index], w.tasks[0]
	}
	if !w.tasks[0]() {
		w.tasks = w.tasks[1:]
	}
}

// yieldRepeatedly mostly waits briefly, and sometimes for up to maxCount turns.
func (w *world) yieldRepeatedly(maxCount int) {
	for range 1 + w.random.IntN(1+w.random.IntN(maxCount)) {
		w.yield()
	}
}

// sendRequest may lose the request or its reply, and may deliver the request again at any later time.
func sendRequest[Result any](w *world, deliver func() *Result, isDelete bool) *Result {
	w.yield()
	if w.hasFault(faultNetwork, 2) || isDelete && w.hasFault(faultNetwork, 70) {
		w.lateRequests = append(w.lateRequests, func() { deliver() })
		w.lateRequests = w.lateRequests[max(0, len(w.lateRequests)-maxLateRequests):]
	}
	if w.hasFault(faultNetwork, 2) || isDelete && w.hasFault(faultNetwork, 30) {
		return nil
	}
	if reply := deliver(); !w.hasFault(faultNetwork, 2) {
		return reply
	}
	return nil
}

func (w *world) runSiteRound(s *modelSite) error {
	totals, err := runRound(s, s.getNodes()[w.random.IntN(modelNodeCount)], modelShardCount, getDeleteBatchSize(modelNodeCount))
	w.evictedCount += totals.evictedCount
	if w.deletedCount += totals.deletedCount; err == nil {
		w.completedRoundCount++
	}
	return err
}

// runEnvelope references a file at its home, then through the gate at the other site, and mostly purges it.
func (w *world) runEnvelope(home *modelSite, key ids.FileKey) {
	shardIndex := w.random.IntN(modelShardCount)
	homeShard, mirrorShard := home.shards[shardIndex], home.peer.shards[shardIndex]
	if !home.acquirePin(homeShard, key, false) {
		return
	}
	homeShard.references[key]++
	w.referenceCount++
	home.checkInvariants(key)
	for w.isLinkCut {
		w.yield()
	}
	home.peer.acquirePin(mirrorShard, key, true)
	if w.hasFault(faultNetwork, 20) {
		mirrorShard.expressReferences[key]++
		home.peer.checkInvariants(key)
		w.yieldRepeatedly(100)
		removeReference(mirrorShard.expressReferences, key)
	}
	mirrorShard.references[key]++
	home.peer.checkInvariants(key)
	eraseAtHome, eraseAtMirror := w.archiveEnvelope(homeShard, key), w.archiveEnvelope(mirrorShard, key)
	if w.random.IntN(20) > 0 {
		w.yieldRepeatedly(60)
		eraseAtMirror()
		mirrorShard.releaseFile(key)
		w.yieldRepeatedly(10)
		eraseAtHome()
		homeShard.releaseFile(key)
	}
}

func (w *world) archiveEnvelope(target *modelShard, key ids.FileKey) (eraseBundle func()) {
	if !w.hasFault(faultArchive, 90) {
		return func() {}
	}
	eraseBundle = target.archiveReference(key, !w.hasFault(faultArchive, 20))
	w.yieldRepeatedly(200)
	return eraseBundle
}

func (w *world) startRandomWork(s *modelSite, key ids.FileKey) {
	switch choice := w.random.IntN(10); {
	case choice < 5:
		w.startTask(func() { _ = w.runSiteRound(s) })
	case choice < 8:
		w.startTask(func() { w.runEnvelope(s, key) })
	default:
		w.startTask(func() {
			if s.uploadFile(key); !w.isLinkCut {
				s.peer.uploadFile(key)
			}
		})
	}
}

func (w *world) applyRandomEvent() {
	s, key := w.sites[w.random.IntN(2)], w.keys[len(w.keys)-1-w.random.IntN(activeFileCount)]
	node := s.nodes[s.getNodes()[w.random.IntN(modelNodeCount)]]
	isDrawn := func(permille int) bool { return w.random.IntN(1000) < permille }
	switch {
	case isDrawn(150) && len(w.tasks) < maxTaskCount:
		w.startRandomWork(s, key)
	case isDrawn(50) && len(w.lateRequests) > 0:
		w.lateRequests[w.random.IntN(len(w.lateRequests))]()
	case isDrawn(20):
		s.repairFile(key)
	case isDrawn(10):
		node.isDown = w.hasFault(faultNetwork, 8)
	case isDrawn(2):
		w.isLinkCut = w.hasFault(faultNetwork, 15)
	case isDrawn(1) && w.hasFault(faultRestart, 100):
		node.restartNode()
	case isDrawn(1) && w.hasFault(faultRestart, 70):
		s.replaceDisk(node)
	case isDrawn(1) && w.hasFault(faultRestart, 50):
		require.NoError(w.t, node.Compact(w.t.Context()))
	case isDrawn(1) && w.hasFault(faultMove, 100):
		s.moveFiles()
	}
}

// endFaults lets all tasks finish.
func (w *world) endFaults() {
	w.faults, w.isLinkCut = 0, false
	for _, s := range w.sites {
		for _, node := range s.nodes {
			node.isDown = false
		}
	}
	for len(w.tasks) > 0 {
		// Without the recovery gap, only rounds raise the epoch to that of the shards again.
		for _, s := range w.sites {
			s.epoch = max(s.epoch, s.shards[0].epoch, s.shards[1].epoch)
		}
		w.resumeRandomTask()
	}
}

// collectAndCheck requires that a few rounds remove all unreferenced files, although repair runs between them.
func (w *world) collectAndCheck() {
	for range 4 {
		for _, s := range w.sites {
			for _, key := range w.keys {
				s.repairFile(key)
			}
		}
		w.now += w.gracePeriod + stepDuration
		for _, s := range w.sites {
			require.NoError(w.t, w.runSiteRound(s))
		}
	}
	for _, s := range w.sites {
		s.checkInvariants(w.keys...)
		for _, key := range w.keys {
			if copyCount := len(s.getHolders(key)); copyCount > 0 && !s.isReferenced(key) {
				w.reportViolation(errFileLeaked, key, copyCount)
			}
		}
	}
}

// runSimulation leaves the first violation in the world that it returns.
func runSimulation(t *testing.T, seed uint64, faults faultSet, removedRule rule) *world {
	w := newWorld(t, seed, []time.Duration{0, 50 * stepDuration, 300 * stepDuration}[seed%3], removedRule)
	w.faults = faults
	for step := 0; step < stepCount && w.violation == nil; step++ {
		for len(w.keys) < activeFileCount+step/stepsPerFile {
			w.addFile()
		}
		w.applyRandomEvent()
		w.resumeRandomTask()
	}
	w.endFaults()
	w.collectAndCheck()
	return w
}

func TestSimulationKeepsUsedFilesAndCollectsTheRest(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := runSimulation(t, seed, []faultSet{faultNetwork, faultNetwork | faultMove, allFaults &^ faultMove, allFaults}[seed%4], "")
			require.NoError(t, w.violation)
			t.Logf("%d rounds, %d deleted files, %d references", w.completedRoundCount, w.deletedCount, w.referenceCount)
			require.Positive(t, w.referenceCount)
			require.Positive(t, w.deletedCount)
		})
	}
}

func TestSimulationEvictsOnlyFilesWithIntactBundles(t *testing.T) {
	var evictedCount atomic.Int64
	t.Cleanup(func() { require.Positive(t, evictedCount.Load()) })
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := runSimulation(t, seed, faultArchive|[]faultSet{faultNetwork, allFaults}[seed%2], "")
			require.NoError(t, w.violation)
			t.Logf("%d evicted files", w.evictedCount)
			evictedCount.Add(int64(w.evictedCount))
		})
	}
}

func TestSimulationFailsWithoutEachRule(t *testing.T) {
	const maxSeedCount = 30
	for removedRule, test := range map[rule]struct {
		faults   faultSet
		expected error
	}{
		rulePin:              {0, errReferencedFileLost},
		ruleShardEpoch:       {0, errReferencedFileLost},
		ruleEveryShard:       {0, errReferencedFileLost},
		ruleInSync:           {0, errReferencedFileLost},
		ruleFreshEpoch:       {faultRestart, errReferencedFileLost},
		ruleStartID:          {faultRestart, errReferencedFileLost},
		ruleRecoveryGap:      {faultRestart | faultRecovery, errReferencedFileLost},
		rulePlacementVersion: {faultMove, errReferencedFileLost},
		ruleOnlyReference:    {faultArchive, errReferencedFileLost},
		ruleVerifyBundle:     {faultArchive, errReferencedFileLost},
		ruleGraceAtDelete:    {0, errUploadLost},
		rulePostpone:         {0, errFileLeaked},
		ruleReleasedList:     {0, errFileLeaked},
	} {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				var violation error
				// The subtest closes the seed's stores.
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					violation = runSimulation(t, seed, faultNetwork|test.faults, removedRule).violation
				})
				if errors.Is(violation, test.expected) {
					t.Logf("seed %d: %v", seed, violation)
					return
				}
			}
			t.Fatalf("none of %d seeds gave the violation %q", maxSeedCount, test.expected)
		})
	}
}
