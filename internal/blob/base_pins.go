package blob

// A node reports a derived copy to cleanup only once its site map has the round's epoch. So if the base is
// pinned at the epoch that the node has after it has indexed the copy, every round meets the copy or the pin.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// baseChecker makes sure of the bases of the derived copies that this node writes.
type baseChecker struct {
	*environment
	quorum *QuorumClient
	peer   *PeerReplicator
	// verified spares the document of a bulk send a verification for each signature.
	verified recentTable
	// prefetches has the derived files for which startPrefetch is running.
	prefetches expectedTable
}

// secureBase returns nil if base is intact, durable and pinned at epoch. It fetches a base that is not.
func (b *baseChecker) secureBase(ctx context.Context, base ids.FileInfo, epoch uint64) error {
	if b.isBaseSecure(ctx, base, epoch) {
		return nil
	}
	err := b.peer.startFetch(base).waitUntilFinished(ctx)
	if err == nil && b.isBaseSecure(ctx, base, epoch) {
		return nil
	}
	// errAbsent must not pass for a statement about the derived file.
	return fmt.Errorf("base %s is not durable at this site; result of its fetch: %v", base.Key.GetHash(), err) //nolint:errorlint // See above.
}

func (b *baseChecker) isBaseSecure(ctx context.Context, base ids.FileInfo, epoch uint64) bool {
	isIntact := b.startVerification(base)
	locations, err := b.quorum.runQuery(ctx, queryOptions{mode: modePin, keys: []ids.FileKey{base.Key}, minEpoch: epoch})
	return err == nil && locations[0].isDurable() && locations[0].size == base.Size && isIntact()
}

// startVerification has one replica read base. isIntact waits for the result.
func (b *baseChecker) startVerification(base ids.FileInfo) (isIntact func() bool) {
	if _, isFound := b.verified.getSize(base.Key, 0); isFound {
		return func() bool { return true }
	}
	results := make(chan bool, 1)
	b.quorum.startQuery(queryOptions{mode: modeVerify, keys: []ids.FileKey{base.Key}}, func(locations []location) {
		if locations[0].holderCount > 0 {
			b.verified.addFile(base, 0)
		}
		results <- locations[0].holderCount > 0
	})
	return sync.OnceValue(func() bool { return <-results })
}

// maxUnverifiedAge is the age of a derived copy up to which its writer may still be verifying the base.
const maxUnverifiedAge = time.Minute

// verifyBasesOfNewCopies keeps a gate from passing a copy whose write is about to fail on a damaged base.
// applyResults withdraws the answers of such copies, and must follow applyBaseAnswers.
func (b *baseChecker) verifyBasesOfNewCopies(derived []derivedAnswer) (applyResults func()) {
	isIntact := map[ids.FileKey]func() bool{}
	for _, pending := range derived {
		if isIntact[pending.base.Key] == nil {
			isIntact[pending.base.Key] = b.startVerification(pending.base)
		}
	}
	return func() {
		for _, pending := range derived {
			if pending.answer.isHeld() && !isIntact[pending.base.Key]() {
				*pending.answer = answerUnknown
			}
		}
	}
}

// startBaseCheck secures the base of a derived write while the replicas store the appended bytes.
func (w *siteWrite) startBaseCheck() {
	base := w.form.GetBase(w.key)
	finishCheck := func(err error) {
		w.mutex.Lock()
		if w.isBasePending = false; err != nil {
			w.baseFailure = newFileUnavailableError(base.Key, err)
		}
		if !w.isFinished && (err != nil || w.outcome.getError(w.order.length) == nil) {
			w.finishAndUnlock()
		} else {
			w.mutex.Unlock()
		}
	}
	if err := w.quorum.startTask(func(ctx context.Context) { finishCheck(w.quorum.local.bases.secureBase(ctx, base, w.stamp.epoch)) }); err != nil {
		finishCheck(err)
	}
}

// putForm is putLocal for either form. The sender counts a derived copy only once it has secured the base at
// sent.epoch, so this node does that only for a later epoch.
func (r *LocalReplica) putForm(key ids.FileKey, form ids.FileForm, data []byte, sent stamp, done func(isNew bool, err error)) {
	if !form.IsDerived() {
		r.putLocal(key, data, sent, done)
		return
	}
	err := r.startTask(func(ctx context.Context) {
		done(r.putDerived(ctx, key, form, data, sent, func(epoch uint64) error {
			if epoch == sent.epoch {
				return nil
			}
			return r.bases.secureBase(ctx, form.GetBase(key), epoch)
		}))
	})
	if err != nil {
		done(false, err)
	}
}

// putDerived calls pinBase while it writes, and again if the epoch has risen meanwhile.
func (r *LocalReplica) putDerived(ctx context.Context, key ids.FileKey, form ids.FileForm, appended []byte, sent stamp, pinBase func(epoch uint64) error) (isNew bool, err error) {
	pinEpoch, pinResult := max(sent.epoch, r.options.GetEpoch()), make(chan error, 1)
	go func() { pinResult <- pinBase(pinEpoch) }()
	isNew, err = r.options.Packs.PutDerived(key, form, appended, r.options.Packs.GetTime())
	pinErr := <-pinResult
	if errors.Is(err, pack.ErrOtherBase) {
		return false, r.putAssembled(ctx, key, form, appended, sent)
	}
	if err != nil && !errors.Is(err, pack.ErrBusy) {
		// PutDerived may have dropped a corrupt copy before it failed.
		r.groups.revokeAuthority(key.GetGroup())
	}
	if epoch := r.options.GetEpoch(); epoch > pinEpoch && pinErr == nil {
		pinErr = pinBase(epoch)
	}
	if err = cmp.Or(err, pinErr); err != nil {
		return false, err
	}
	return isNew, r.checkPlacement(key, sent, r.recordArrival(key, sent.epoch))
}

// putAssembled stores a whole copy of a file that has arrived with two different bases. Whole copies replace
// derived ones, so all replicas end with one form.
func (r *LocalReplica) putAssembled(ctx context.Context, key ids.FileKey, form ids.FileForm, appended []byte, sent stamp) error {
	file := ids.FileInfo{Key: key, Size: form.BaseSize + int64(len(appended))}
	readChunk := func(ctx context.Context, read *chunkRead) error {
		read.answer, read.form, read.data = answer(file.Size), form, append(read.data[:0], appended...)
		read.trimStoredBytes()
		r.quorum.completeReads(ctx, transport.ChannelBulkStream, []*chunkRead{read})
		return nil
	}
	return r.quorum.downloader.copyLargeFile(ctx, file, readChunk, func() transfer.Sink { return r.newLocalSink(key, sent) })
}
