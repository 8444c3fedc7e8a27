package shardhost

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// fileTimeout is how long a file operation of a shard may make no progress.
const fileTimeout = 10 * time.Second

// hostedReplica is the multiraft.StateMachine of a shard.Replica, and that replica's shard.Environment.
type hostedReplica struct {
	prefixedReader
	host       *Host
	group      *multiraft.Group
	shard      ids.Shard
	replica    *shard.Replica
	batch      prefixedBatch
	timer      *eventloop.Timer
	references *referenceIndexState
	// canServe and owesFiles are read by readiness checks on other goroutines.
	canServe, owesFiles atomic.Bool
	isRetiring          bool
	anchor              shardAnchor
	// closed is closed by Close.
	closed chan struct{}
	// replyMutex serializes the peer's replies, which may arrive after Close.
	replyMutex sync.Mutex
}

var _ multiraft.DigestSource = (*hostedReplica)(nil)

// runTask runs task on the group's goroutine, unless the group has stopped.
func (r *hostedReplica) runTask(task func()) { r.group.Do(task) }

func (r *hostedReplica) Restore() {
	if r.replica != nil {
		r.replica.Close()
	}
	options := r.host.options.Replica
	options.Shard, options.RequestFlush, options.Archive = r.shard, r.requestFlush, r
	options.ReportGateFailure = func(files []ids.FileInfo, err error) { r.host.options.Files.Resolver.AllowReserve(files, err) }
	replica, err := shard.NewReplica(options, r)
	mustSucceed(err)
	r.replica = replica
	r.canServe.Store(replica.CanServe())
	r.owesFiles.Store(replica.OwesFiles())
	if replica.HasAllOwnSteps() {
		r.host.options.Recovery.Evidence.AdoptOldRecord(r.shard)
	}
}

func (r *hostedReplica) Apply(batch *pebble.Batch, command []byte) {
	r.host.activity.recordUse()
	r.batch.batch = batch
	r.replica.Apply(&r.batch, command)
}

// GetDigest implements multiraft.DigestSource.
func (r *hostedReplica) GetDigest() uint64 { return r.replica.GetDigest() }

func (r *hostedReplica) SetLeader(isLeader bool) {
	r.references.invalidateToken()
	r.replica.SetLeader(isLeader)
}

func (r *hostedReplica) Flush() {
	r.updateAnchor()
	r.replica.Flush()
	if !r.replica.HasAllReferences() {
		r.references.invalidateToken()
	}
	r.canServe.Store(r.replica.CanServe())
	r.owesFiles.Store(r.replica.OwesFiles())
}

func (r *hostedReplica) Close() {
	r.SetLeader(false)
	r.replica.Close()
	if r.timer != nil {
		r.timer.Stop()
	}
	close(r.closed)
}

func (r *hostedReplica) prepareReadOfAllRows() { r.group.PrepareRead(r.prefix, append(r.prefix, 0xff)) }

func (r *hostedReplica) NewSnapshot() shard.Snapshot {
	r.prepareReadOfAllRows()
	return r.openSnapshot()
}

// openSnapshot shows the rows for which PrepareRead was called.
func (r *hostedReplica) openSnapshot() shard.Snapshot {
	return prefixedSnapshot{prefixedReader{r.host.options.DB.NewSnapshot(), r.prefix, func(_, _ []byte) {}}}
}

func (r *hostedReplica) Propose(command []byte) {
	r.host.options.ChargeCommand(len(command))
	r.group.Propose(command)
}

func (r *hostedReplica) ConfirmLeadership(done func()) {
	r.group.ConfirmLeadership(func(isConfirmed bool) {
		if isConfirmed {
			done()
		}
	})
}

func (r *hostedReplica) ConfirmState(done func()) {
	r.group.ConfirmState(func(isConfirmed bool) {
		if isConfirmed {
			done()
		}
	})
}

func (r *hostedReplica) GetTime() time.Time { return time.Now() }

func (r *hostedReplica) GetRandom() uint64 { return rand.Uint64() }

func (r *hostedReplica) ScheduleFlush(delay time.Duration) {
	if r.timer == nil {
		r.timer = eventloop.AfterFunc(delay, r.requestFlush)
	} else {
		r.timer.Reset(delay)
	}
}

// requestFlush relies on the Flush that follows every task.
func (r *hostedReplica) requestFlush() { r.runTask(func() {}) }

// CallPeer calls done even after the group has stopped, so that a removed replica still answers its operations.
func (r *hostedReplica) CallPeer(call *shard.Call, timeout time.Duration, done func(*shard.Reply, error)) {
	peerSite := r.host.options.Replica.Site.GetPeer()
	if call.IsProbe {
		// The first shipment then waits for no handshake.
		if leader := r.host.router.chooseNode(peerSite, r.shard, 0); leader != 0 {
			r.host.options.Transport.PrepareConnection(leader, transport.ChannelRecord)
		}
	}
	r.host.router.startPeerCall(r.shard, call, timeout, func(reply *shard.Reply, err error) {
		deliverReply := func() {
			r.replyMutex.Lock()
			defer r.replyMutex.Unlock()
			done(reply, err)
		}
		if !r.group.Do(deliverReply) {
			go func() {
				<-r.closed
				deliverReply()
			}()
		}
	})
}

func (r *hostedReplica) RequestGrant(request failover.GrantRequest, done func(failover.Grant)) {
	r.host.options.RequestGrant(request, func(grant failover.Grant) { r.runTask(func() { done(grant) }) })
}

func (r *hostedReplica) IsPeerSiteGone() bool { return r.host.options.Liveness.IsPeerSiteGone() }

func (r *hostedReplica) IsDraining() bool {
	return r.host.options.GetMap().GetSiteMode() == storeapi.ModeDraining
}

func (r *hostedReplica) IsFenced() bool {
	return r.host.options.GetMap().GetSiteMode() == storeapi.ModeFenced
}

func (r *hostedReplica) GetPinEpoch() uint64 { return r.host.options.GetMap().GetEpoch() }

func (r *hostedReplica) EnsureFiles(files []ids.FileInfo, isExpected bool, checkID ids.Check, done func(error)) {
	r.host.options.Files.Resolver.Ensure(files, isExpected, checkID, func(err error) { r.runTask(func() { done(err) }) })
}

// runInBackground runs a blocking file operation on its own goroutine, and the function that it returns on the group's.
func (r *hostedReplica) runInBackground(operation func(context.Context) func()) {
	go func() {
		ctx, cancel := watchdog.WithTimeout(r.host.ctx, fileTimeout)
		defer cancel()
		r.runTask(operation(ctx))
	}()
}

func (r *hostedReplica) PushFiles(files []ids.FileInfo, done func(error)) {
	r.runInBackground(func(ctx context.Context) func() {
		err := r.host.options.Files.Peer.Push(ctx, files)
		return func() { done(err) }
	})
}

// DrainFiles has no timeout, because the pacer may hold the files back for long.
func (r *hostedReplica) DrainFiles(files []ids.FileInfo, bases storeapi.Bases, done func([]storeapi.DrainFailure)) {
	go func() {
		failures := r.host.options.Files.Backlog.DrainWithBases(r.host.ctx, files, bases)
		r.runTask(func() { done(failures) })
	}()
}

func (r *hostedReplica) FindAbsentFiles(files []ids.FileInfo, done func([]ids.FileInfo, error)) {
	r.runInBackground(func(ctx context.Context) func() {
		absent, err := r.host.options.Files.Resolver.FindAbsentForDeclaration(ctx, files)
		return func() { done(absent, err) }
	})
}

func (r *hostedReplica) ListFiles(cursor []byte, done func([]ids.FileInfo, []byte, error)) {
	lister := fileLister{shard: r.shard, shardCount: r.host.options.ShardCount, listGroup: r.host.options.Files.Quorum.ListGroupForSeed}
	r.runInBackground(func(ctx context.Context) func() {
		files, nextCursor, err := lister.listPage(ctx, cursor)
		if err == nil {
			files, err = r.host.options.Files.Quorum.OmitUnprovenFiles(ctx, files)
		}
		return func() { done(files, nextCursor, err) }
	})
}
