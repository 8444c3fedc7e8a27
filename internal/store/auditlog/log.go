package auditlog

import (
	"context"
	"crypto/rand"
	"encoding/base32"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxOptionalWait bounds the delay of a request by a write that continues without it.
	maxOptionalWait = 500 * time.Millisecond
	// writeTimeout applies to such a write.
	writeTimeout = 8 * time.Second
	// cacheCapacity bounds the shared records and the tokens that a node remembers.
	cacheCapacity = 4096
)

// Options configures a Log.
type Options struct {
	Node       ids.NodeID
	ShardCount int
	// GetStore fails until the node serves requests.
	GetStore func() (storeapi.Store, error)
	GetTime  func() time.Time
	// ReadLatestTime is the method of clustertime.Clock.
	ReadLatestTime func() (latest time.Time, isCertain bool)
	// IsEnabled reports whether the cluster version has an audit log.
	IsEnabled func() bool
	// SpoolDirectories each get a copy of the operators' records that do not have two-site durability yet.
	SpoolDirectories []string
	FS               vfs.FS
}

// Log writes and lists records. It is safe for concurrent use.
type Log struct {
	Options
	spool    *spool
	refusals *refusalLimiter
	// completedIDs has the shared records whose outcome is stored.
	completedIDs *lru.Cache[string, struct{}]

	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders the start of writes before Close.
	mutex  sync.Mutex
	writes sync.WaitGroup
}

// Open resumes the delivery of spooled records.
func Open(options Options) *Log {
	l := &Log{Options: options, spool: openSpool(options.FS, options.SpoolDirectories), refusals: newRefusalLimiter()}
	l.completedIDs, _ = lru.New[string, struct{}](cacheCapacity) // Fails only for a capacity below 1.
	l.ctx, l.cancel = context.WithCancel(context.Background())
	for _, entry := range l.spool.listEntries() {
		l.startWrite(func() { l.deliverEntry(entry) })
	}
	return l
}

// Close stops all writes.
func (l *Log) Close() {
	l.mutex.Lock()
	l.cancel()
	l.mutex.Unlock()
	l.writes.Wait()
}

// startWrite runs write in the background, unless the Log is closed. The result is closed when write has ended.
func (l *Log) startWrite(write func()) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return l.ctx.Done()
	}
	done := make(chan struct{})
	l.writes.Go(func() {
		defer close(done)
		write()
	})
	return done
}

func waitBriefly(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(maxOptionalWait):
	}
}

// FinishFunc stores the outcome of an operation, if it can. It must be called once.
type FinishFunc func(context.Context, Outcome)

// BeginOptions relaxes the rules of BeginOperation.
type BeginOptions struct {
	// IsShared stores equal records of one hour and site once. Their outcome is Succeeded if that of any is.
	IsShared bool
	// AllowsSingleSite accepts a single_site receipt for a tenant's record.
	AllowsSingleSite bool
	// NeedsShards lets an operator's record depend on a shard once the spool is full.
	NeedsShards bool
}

// BeginOperation makes record durable, and the operation may run only if it succeeds. A tenant's record must reach both sites.
// An operator's needs only this node's disk, because it may be for the repair of the shards.
func (l *Log) BeginOperation(ctx context.Context, record Record, options BeginOptions) (FinishFunc, error) {
	record = l.completeRecord(record)
	if options.IsShared {
		if record.ID = deriveSharedID(record); l.completedIDs.Contains(record.ID) {
			return func(context.Context, Outcome) {}, nil
		}
	}
	var finish FinishFunc
	var err error
	if record.Tenant == "" {
		finish, err = l.beginSpooled(ctx, record, options.NeedsShards)
	} else {
		finish, err = l.beginReplicated(ctx, record, options.AllowsSingleSite)
	}
	if err != nil || !options.IsShared {
		return finish, err
	}
	return func(ctx context.Context, outcome Outcome) {
		if outcome != Succeeded {
			finish(ctx, Unknown)
			return
		}
		finish(ctx, outcome)
		l.completedIDs.Add(record.ID, struct{}{})
	}, nil
}

// completeRecord puts the record for an envelope into that envelope's shard, so that the operation depends on no other.
func (l *Log) completeRecord(record Record) Record {
	record.ID, record.Time, record.Node, record.Outcome = rand.Text(), l.GetTime().UTC().Truncate(time.Microsecond), l.Node, Unknown
	if target, err := ids.ParseEnvelopeID(record.Target); err == nil {
		for ids.NewEnvelopeID(target.Origin, ids.AuditTenant, record.ID, 0).GetShard(l.ShardCount) != target.GetShard(l.ShardCount) {
			record.ID = rand.Text()
		}
	}
	return record
}

// deriveSharedID includes the site, because both sites accept one idempotency key during a link cut.
func deriveSharedID(r Record) string {
	digest := ids.DeriveRequestID(fmt.Sprintf("%s %q %q %q %q %d", r.Node.GetSite(), r.TokenID, r.Operation, r.Target, r.Detail, r.Time.Truncate(time.Hour).Unix()))
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(digest)
}

func (l *Log) beginReplicated(ctx context.Context, record Record, allowsSingleSite bool) (FinishFunc, error) {
	receipt, err := l.createEnvelope(ctx, record)
	if err != nil {
		return nil, err
	}
	if !allowsSingleSite && receipt.Durability != storeapi.TwoSite {
		return nil, problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s cannot confirm the audit record", l.Node.GetSite().GetPeer())
	}
	return func(ctx context.Context, outcome Outcome) {
		l.tryWrite(ctx, func(ctx context.Context) (storeapi.Receipt, error) { return l.appendOutcome(ctx, receipt, outcome) })
	}, nil
}

// tryWrite is for a write whose loss hides no change.
func (l *Log) tryWrite(ctx context.Context, write func(context.Context) (storeapi.Receipt, error)) {
	waitBriefly(ctx, l.startWrite(func() {
		ctx, cancel := context.WithTimeout(l.ctx, writeTimeout)
		defer cancel()
		if _, err := write(ctx); err != nil {
			slog.Debug("an outcome or a refusal is missing from the audit log", "error", err)
		}
	}))
}

// writeRecord is idempotent.
func (l *Log) writeRecord(ctx context.Context, record Record) (storeapi.Receipt, error) {
	receipt, err := l.createEnvelope(ctx, record)
	if err != nil {
		return receipt, err
	}
	return l.appendOutcome(ctx, receipt, record.Outcome)
}

func (l *Log) createEnvelope(ctx context.Context, record Record) (storeapi.Receipt, error) {
	store, err := l.GetStore()
	if err != nil {
		return storeapi.Receipt{}, err
	}
	if record.Time.Sub(l.GetTime()) > maxClockOffset/2 {
		// One of the two times is wrong, and the index of a list would miss the record. No operation is later than its delivery.
		latest, isCertain := l.ReadLatestTime()
		if !isCertain {
			return storeapi.Receipt{}, problem.Unavailablef(problem.ReasonTimeout, "the time %s of the audit record is after the disputed current time", record.Time.Format(time.RFC3339))
		}
		record.Time = latest.UTC().Truncate(time.Microsecond)
	}
	return store.CreateEnvelope(ctx, ids.AuditTenant, record.newCreateRequest(), nil, storeapi.WriteOptions{})
}

func (l *Log) appendOutcome(ctx context.Context, created storeapi.Receipt, outcome Outcome) (storeapi.Receipt, error) {
	store, err := l.GetStore()
	if err != nil || outcome == Unknown {
		return created, err
	}
	return store.ApplyAction(ctx, ids.NewEnvelopeKey(ids.AuditTenant, created.EnvelopeID), newOutcomeRequest(outcome), nil, storeapi.WriteOptions{})
}
