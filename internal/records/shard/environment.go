// Package shard is the replicated state machine of one shard at one site, and the behavior of its leader.
//
// A Replica is single-threaded and performs no I/O of its own. Storage, Raft, the network, files and
// time all come through Environment, so the same code runs in a node and in a deterministic simulation.
package shard

import (
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/flow/pacing"
)

// Reader reads the shard's key space. A storage failure stops the process, so there are no errors.
type Reader interface {
	// Scan visits the keys in [start, end) in order until visit returns false. The slices are valid
	// only during the visit.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// Snapshot is a Reader of one point in time.
type Snapshot interface {
	Reader
	Close()
}

// Storage holds the effects of all commands whose Apply has returned.
type Storage interface {
	Reader
	// Get returns a copy of the value, or nil.
	Get(key []byte) []byte
	NewSnapshot() Snapshot
}

// Batch collects the writes of one command, which are committed atomically. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	// Insert is Set for a key that does not exist. If a Delete follows soon, storage may omit both.
	Insert(key, value []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
}

// Consensus is the shard's Raft group at this site.
type Consensus interface {
	// Propose submits a command. Unless SetLeader(false) comes first, it applies in proposal order.
	Propose(command []byte)
	// ConfirmLeadership calls done once this replica is known to have been the only leader at a moment after
	// the call. It never calls done if SetLeader(false) comes first.
	ConfirmLeadership(done func())
	// ConfirmState calls done, in call order, once a quorum has computed the digest that this replica has at the
	// call. It never calls done if SetLeader(false) comes first. It needs clusterversion.ExtendedRules.
	ConfirmState(done func())
}

// Files is the file store of this site.
type Files interface {
	// GetPinEpoch returns the cleanup epoch, from 1, at or after which later calls pin files.
	GetPinEpoch() uint64
	// EnsureFiles makes files durable and pinned at this site. isExpected means that they are probably in flight.
	// A *service.LostFilesError means that it has done so for all other files. checkID is that of VerifyFiles, or ids.AnonymousCheck.
	EnsureFiles(files []ids.FileInfo, isExpected bool, checkID ids.Check, done func(error))
	// PinFiles is EnsureFiles without a check of the bytes.
	PinFiles(files []ids.FileInfo, done func(error))
	// PrefetchPins lets an EnsureFiles that follows soon find files without a lookup.
	PrefetchPins(files []ids.FileInfo)
	// VerifyFiles succeeds once this site has read or fetched intact bytes of files for the write with checkID. It reports losses as EnsureFiles does.
	VerifyFiles(files []ids.FileInfo, checkID ids.Check, done func(error))
	// IsFileDoubtful reports whether there is a reason to suspect that a file which was at this site is lost.
	IsFileDoubtful(ids.FileInfo) bool
	// HasDoubtfulFiles is false if IsFileDoubtful is false for every file.
	HasDoubtfulFiles() bool
	// PushFiles makes files of this site durable at the peer.
	PushFiles(files []ids.FileInfo, done func(error))
	// FindConfirmedUploads calls onFound only if this site knows that the peer has just confirmed an upload of each of files.
	FindConfirmedUploads(files []ids.FileInfo, onFound func())
	// DrainFiles is EnsureFiles at backlog priority.
	DrainFiles(files []ids.FileInfo, bases storeapi.Bases, done func([]storeapi.DrainFailure))
	// FindAbsentFiles returns the files that no running node of this site has. It fails if a write quorum has not answered.
	FindAbsentFiles(files []ids.FileInfo, done func(absent []ids.FileInfo, err error))
	// ListFiles pages through this shard's share of the site's files. An empty cursor is the start and the end.
	ListFiles(cursor []byte, done func(files []ids.FileInfo, nextCursor []byte, err error))
}

// Environment is everything outside a Replica. It runs each callback at most once, on the Replica's
// thread, after the method has returned, and calls Flush afterwards. It also calls Flush when the
// result of IsPeerSiteGone or IsDraining changes.
type Environment interface {
	Storage
	Consensus
	Files
	Recovery
	// GetTime must have a monotonic reading. See also Options.Clocks.
	GetTime() time.Time
	GetRandom() uint64
	// ScheduleFlush requests a call of Flush after delay. It replaces the previous request.
	ScheduleFlush(delay time.Duration)
	// CallPeer calls the leader of the peer's group. The call may be lost or delayed. A forwarded
	// write must not be repeated: the copy could apply after the original was rejected. done is always
	// called, also after leadership has ended.
	CallPeer(call *Call, timeout time.Duration, done func(*Reply, error))
	RequestGrant(request failover.GrantRequest, done func(failover.Grant))
	// IsPeerSiteGone returns the verdict of this whole site.
	IsPeerSiteGone() bool
	// IsDraining reports whether an operator has asked this site to give up its homes.
	IsDraining() bool
	// IsFenced reports whether this site must refuse requests.
	IsFenced() bool
}

// SealKeys holds the node's seal keys, which may change while it runs. An *envelope.Sealer is a fixed set.
type SealKeys interface {
	// GetKeyID returns the id of the key for new seals.
	GetKeyID() string
	// SelectKey returns nil if the named key cannot be obtained.
	SelectKey(keyID string) *envelope.Sealer
}

// Options configures a Replica.
type Options struct {
	Site   ids.Site
	Shard  ids.Shard
	Sealer SealKeys
	Clocks Clocks
	// ClusterID is part of the check value of new envelope ids.
	ClusterID string
	// GetClusterVersion returns the node's version, which a leader commits at its next Flush. nil means clusterversion.Current.
	GetClusterVersion func() clusterversion.Version
	// CacheSize is the approximate limit for cached envelopes, in bytes. The filter of stored envelopes takes
	// half as much again.
	CacheSize int
	// CompactHistories is shared by the shards of a node. nil gives the shard its own, of CacheSize.
	CompactHistories *CompactHistoryCache
	// Background limits the CPU time that the peer's backlog takes on this node. It may be nil.
	Background *pacing.BackgroundBudget
	// ShipmentPacer is shared by the shards of a node. nil gives the shard its own.
	ShipmentPacer *pacing.SharedPacer
	// ExpiryWindow is shared by the shards of a node, and has ExpiryWindowSize. nil gives the shard its own.
	ExpiryWindow *pacing.SharedWindow
	// RequestFlush is required with ShipmentPacer, ExpiryWindow or Clocks.RequestComparison. It is called from other threads.
	RequestFlush func()
	// LeaseIdleTimeout is how long after the last request the leader still renews its lease from the
	// peer. The first create after that costs one more round trip. 0 means no limit.
	LeaseIdleTimeout time.Duration
	// IsNodeActive may be nil. While it returns true, the leader also renews an unused lease.
	IsNodeActive func() bool
	// IsRecentlyFenced may be nil. While it returns true, the peer may seem gone only because of this site's fence.
	IsRecentlyFenced func() bool
	// IsWitnessResponsive may be nil. While it returns true, a Detach that would keep creates waits for a call of QueryGrants.
	IsWitnessResponsive func() bool
	// Archive may be nil.
	Archive Archive
	// IsSpaceLow may be nil. While it returns true, the leader stores no new step of either site, except purges and expiries of its own.
	IsSpaceLow func() bool
	// ReportGateFailure may be nil. It takes the files that block the peer's log, and the error of their EnsureFiles.
	ReportGateFailure func(files []ids.FileInfo, err error)
	// ParseFileTable is required once the shard has a locator.
	ParseFileTable FileTableParser
}

func (o *Options) lacksSpace() bool { return o.IsSpaceLow != nil && o.IsSpaceLow() }
