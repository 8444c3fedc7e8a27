package blob

// A file can cease to exist between a proof and the write that relies on it. So a proof is announced before its search. Until
// the write has ended, the nodes report the proof as pending, and no site rules the file out.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
)

// proofLeaseDuration covers the announcement, the search and the renewal of a fetch, which have queryTimeout each.
const proofLeaseDuration = 3 * queryTimeout

// proofStep is the part of a modePin lookup that begins or ends the leases of a proof. It needs cluster version 6.
type proofStep struct {
	// id is random, or 0 in a lookup that belongs to no proof.
	id uint64
	// isFinal ends the leases. A renewal in that lookup applies only to the files whose lease has not expired.
	isFinal bool
}

type proofLease struct {
	key ids.FileKey
	id  uint64
}

// pendingProofTable counts the pending proofs of each file: the leases of fetches and steps, and the handoffs of this node.
type pendingProofTable struct {
	mutex       sync.RWMutex
	proofCounts map[ids.FileKey]int
	leases      map[proofLease]bool
}

func (t *pendingProofTable) isPending(key ids.FileKey) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.proofCounts[key] > 0
}

func (t *pendingProofTable) addProofs(keys []ids.FileKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		t.addProofLocked(key)
	}
}

func (t *pendingProofTable) addProofLocked(key ids.FileKey) {
	if t.proofCounts == nil {
		t.proofCounts, t.leases = map[ids.FileKey]int{}, map[proofLease]bool{}
	}
	t.proofCounts[key]++
}

func (t *pendingProofTable) removeProofs(keys []ids.FileKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if t.proofCounts[key]--; t.proofCounts[key] == 0 {
			delete(t.proofCounts, key)
		}
	}
}

// beginLeases adds a proof of each of keys, for proofLeaseDuration or until takeLeases.
func (t *pendingProofTable) beginLeases(keys []ids.FileKey, id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if lease := (proofLease{key, id}); !t.leases[lease] {
			t.addProofLocked(key)
			t.leases[lease] = true
		}
	}
	time.AfterFunc(proofLeaseDuration, func() { t.removeProofs(t.takeLeases(keys, id)) })
}

// takeLeases returns those of keys that have a lease with id. Their proofs stay pending until the caller's removeProofs.
func (t *pendingProofTable) takeLeases(keys []ids.FileKey, id uint64) []ids.FileKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(keys), func(key ids.FileKey) bool {
		lease := proofLease{key, id}
		isLeased := t.leases[lease]
		delete(t.leases, lease)
		return !isLeased
	})
}

// AnnounceReferences takes pinned files that a step is about to reference. No site rules them out for proofLeaseDuration, or
// until withdraw is called. Below cluster version 6, or without a write quorum, the step goes on without that lease.
func (r *Resolver) AnnounceReferences(ctx context.Context, files []UnprovenFile) (withdraw func()) {
	if len(files) == 0 || !r.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return func() {}
	}
	options := queryOptions{proof: proofStep{id: rand.Uint64() | 1}}
	for _, file := range files {
		options.keys = append(options.keys, file.Key)
	}
	if len(r.peer.pinFetchedFiles(ctx, options)) == 0 {
		watchdog.ReportProgress(ctx)
	}
	return func() {
		options.proof.isFinal = true
		r.peer.pinFetchedFiles(ctx, options) // A lease that remains expires.
	}
}

// applyRenewal carries out request.proof and request.renewsUpload.
func (r *LocalReplica) applyRenewal(request lookup) error {
	keys := request.keys
	if request.proof.isFinal {
		keys = r.pendingProofs.takeLeases(keys, request.proof.id)
		defer r.pendingProofs.removeProofs(keys)
	} else if request.proof.id != 0 {
		r.pendingProofs.beginLeases(keys, request.proof.id)
	}
	if !request.renewsUpload {
		return nil
	}
	return r.renewHeldFiles(keys)
}

// reportLocalCopy adds a pending proof to the result of describeLocalCopy. It reads the table first, so it cannot miss both a proof and its write.
func (r *LocalReplica) reportLocalCopy(key ids.FileKey) answer {
	isPending := r.pendingProofs.isPending(key)
	value := r.describeLocalCopy(key)
	described, isDescription := decodeDescription(value)
	if value == answerAbsent {
		described, isDescription = copyDescription{origin: pack.OriginDeleted, grace: graceEnded}, true
	}
	if !isPending || !isDescription || described == recentUpload {
		return value
	}
	return described.encodeAnswer() - pendingProofOffset
}
