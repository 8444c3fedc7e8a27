package blob

// An index entry, an acknowledgment or an equal summary does not show that a copy is intact. So a copy is deleted,
// and a node is removed, only after other copies were read from their disks.

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/transport"
)

// countVerifiedCopies returns for each of files the number of replicas that have just read it and checked its SHA-256.
func (r *Repairer) countVerifiedCopies(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo, sent stamp) map[ids.FileKey]int {
	counts := map[ids.FileKey]int{}
	for _, batch := range splitBatches(files) {
		request := lookup{mode: modeVerify, checksBytes: true, stamp: sent, keys: getKeys(batch)}
		for _, node := range replicas {
			if r.links.IsSuspect(node) {
				continue
			}
			_ = r.runThrottled(ctx, func() error { // A node that fails counts for no file.
				answers, err := r.quorum.callLookup(ctx, node, transport.ChannelBulkBacklog, request)
				for index, value := range answers {
					if value.isHeld() {
						counts[request.keys[index]]++
					}
				}
				return err
			})
		}
	}
	return counts
}

// misplacedVerification is the progress of CheckMisplacedFiles.
type misplacedVerification struct {
	isRequested atomic.Bool
	// verifiedVersions maps a group to the placement.FileGroup.Version under which its replicas have read all of this node's files.
	verifiedVersions sync.Map
	// remainders belongs to the goroutine of runRepair.
	remainders [ids.FileGroupCount]unverifiedRange
}

// unverifiedRange is the rest of a verification that began under version.
type unverifiedRange struct {
	keyRange
	version uint64
}

// CheckMisplacedFiles reports whether a write quorum of replicas has read each misplaced file of this node. If not, it requests that.
// Unlike a handoff, this ends while a replica is down or full.
func (r *Repairer) CheckMisplacedFiles() (areVerified bool) {
	areVerified = len(r.listUnverifiedGroups()) == 0
	if !areVerified && !r.misplaced.isRequested.Swap(true) {
		r.groups.wakeRepair()
	}
	return areVerified
}

func (r *Repairer) listUnverifiedGroups() []ids.FileGroup {
	groups := findMisplacedGroups(r.environment)
	return slices.DeleteFunc(groups.listGroups(), func(group ids.FileGroup) bool {
		version, _ := r.misplaced.verifiedVersions.Load(group)
		return version == r.options.GetPlacement().Groups[group].Version
	})
}

// verifyMisplacedGroups does one round's part of the work that CheckMisplacedFiles has requested.
func (r *Repairer) verifyMisplacedGroups(ctx context.Context) {
	if !r.misplaced.isRequested.Swap(false) {
		return
	}
	groups := r.listUnverifiedGroups()
	sent, current := r.getStamp()
	forEachGroup(ctx, rand.Perm(len(groups)), func(index int) {
		group, state, remainder := groups[index], &current.Groups[groups[index]], &r.misplaced.remainders[groups[index]]
		if remainder.keyRange == (keyRange{}) || remainder.version != state.Version {
			*remainder = unverifiedRange{getGroupRange(group), state.Version}
		}
		files, err := r.options.Packs.List(remainder.start, remainder.end, maxBatchFiles)
		if err != nil {
			return
		}
		counts := r.countVerifiedCopies(ctx, placement.GetReplicas(state.Nodes), files, sent)
		if position := slices.IndexFunc(files, func(file ids.FileInfo) bool { return counts[file.Key] < placement.GetFileWriteQuorum(len(state.Nodes)) }); position >= 0 {
			remainder.start = files[position].Key // Repair or the handoff supplies the copies.
		} else if len(files) < maxBatchFiles || !remainder.skipThrough(files[len(files)-1].Key) {
			r.misplaced.verifiedVersions.Store(group, state.Version)
			*remainder = unverifiedRange{}
		}
	})
}

// copyVerification is the state of CheckOwnCopies.
type copyVerification struct {
	mutex     sync.Mutex
	requestID uint64
	cancel    context.CancelFunc
	// isComplete belongs to the task of requestID.
	isComplete *atomic.Bool
}

// CheckOwnCopies reports whether this node has read all of its copies since it first saw requestID, and has restored or reported
// each damaged one. A new requestID starts that in the background, and replaces the previous one. requestID is not 0.
func (r *Repairer) CheckOwnCopies(requestID uint64) (areVerified bool) {
	return r.checkVerification(&r.ownCopies, requestID, r.verifyOwnCopies)
}

func (r *Repairer) checkVerification(state *copyVerification, requestID uint64, verify func(context.Context) error) (isDone bool) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.requestID == requestID {
		return state.isComplete.Load()
	}
	if state.cancel != nil {
		state.cancel()
	}
	ctx, cancel := context.WithCancel(r.ctx)
	isComplete := new(atomic.Bool)
	state.requestID, state.cancel, state.isComplete = requestID, cancel, isComplete
	if r.startTask(func(context.Context) { isComplete.Store(verify(ctx) == nil) }) != nil {
		state.requestID = 0
	}
	return false
}

// verifyOwnCopies fails only if ctx ends.
func (r *Repairer) verifyOwnCopies(ctx context.Context) error {
	for cursor, hasMore := (ids.FileKey{}), true; hasMore; {
		var damagedKeys []ids.FileKey
		var next ids.FileKey
		err := r.options.Background.RunWork(ctx, pacing.WeightVerification, func() (err error) {
			damagedKeys, next, err = r.options.Packs.VerifyCopies(cursor, r.local.readGuarded)
			return err
		})
		if err != nil && ctx.Err() == nil {
			slog.Warn("a removal of a node waits for copies that this node cannot verify", "error", err)
		}
		damagedKeys = slices.DeleteFunc(damagedKeys, func(key ids.FileKey) bool { return r.cleanup.losses.getKind(key) == lossAccepted })
		if err == nil && (len(damagedKeys) == 0 || len(r.restoreFiles(ctx, damagedKeys)) == 0) {
			cursor, hasMore = next, next != ids.FileKey{}
		} else if err := clock.Sleep(ctx, restoreDelay); err != nil {
			return err
		}
	}
	return ctx.Err()
}
