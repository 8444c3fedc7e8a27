// Package multiraft runs many Raft groups on one node, over one Pebble DB and one transport.
//
// Each Group has a job of the event loop, called the group's goroutine here, that owns its raft.RawNode
// and its StateMachine. All groups of a Host share one log writer, which makes their appends durable with one fsync, and one ticker, which
// serves only the groups that are not quiescent.
//
// read_index.go argues why reads are safe, quiescence.go why an idle group can stop its timers, and
// election.go how a failed leader is replaced before Raft's election timeout. verification_rules.go says
// when a replica may take part again after a restart.
package multiraft

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/net/transport"
)

var (
	// ErrNotLeader is the error of a membership change on a replica that does not lead, or that lost
	// leadership during the call. In the second case the change may still take effect.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrStopped is the error of a call on a Group or Host that is not running.
	ErrStopped = errors.New("replica is not running")
)

// GroupID identifies a Raft group within a site. Shards are 0 to ShardCount-1.
type GroupID uint32

// Member identifies a replica within its group. A replica whose data was deleted must return with a
// new Incarnation, because Raft relies on the votes and acknowledgements of the old one.
type Member struct {
	Node        ids.NodeID
	Incarnation uint32
}

func (m Member) String() string { return fmt.Sprintf("%s#%d", m.Node, m.Incarnation) }

func (m Member) getRaftID() uint64 { return uint64(m.Node)<<32 | uint64(m.Incarnation) }

func decodeMember(raftID uint64) Member {
	return Member{Node: getNode(raftID), Incarnation: uint32(raftID)}
}

func getNode(raftID uint64) ids.NodeID { return ids.NodeID(raftID >> 32) }

// StateMachine is the replicated state of one group. All methods run on the group's goroutine, never
// concurrently with each other or with a task given to Group.Do.
type StateMachine interface {
	// Restore loads the state from the DB: before any other call, and after a snapshot was installed.
	Restore()
	// Apply adds the writes of a committed command to batch, under Group.GetKeyPrefix. The batch is
	// not indexed. Its writes reach the DB later; see Group.PrepareRead. Apply may retain command but
	// must not modify it.
	Apply(batch *pebble.Batch, command []byte)
	// SetLeader(true) is called once an entry of this replica's own term has applied. Until
	// SetLeader(false), the commands that apply are exactly this replica's accepted proposals, in order.
	// SetLeader(false) precedes any other command, any later term, and Close. Proposals that have not
	// applied by then may or may not apply later.
	SetLeader(isLeader bool)
	// Flush is called after each run of tasks, of applies and of other callbacks.
	Flush()
	// Close is the last call.
	Close()
}

// Options configures a Host. The callbacks must not block.
type Options struct {
	// DB comes from OpenDB. The caller closes it after the Host.
	DB *pebble.DB
	// Log makes small group commits durable. Without it each one syncs DB. The caller closes it after the Host.
	Log *wal.Log
	// FS is the file system that was passed to OpenDB.
	FS vfs.FS
	// SnapshotDirectory holds snapshots while they arrive. NewHost deletes its content. It should be on
	// the same device as DB, so that installing a snapshot copies nothing.
	SnapshotDirectory string
	Transport         *transport.Transport
	// NewStateMachine is called when a group starts. It must not create or remove replicas.
	NewStateMachine func(*Group) StateMachine
	// IsUp may be wrong: it affects availability, never safety.
	IsUp func(ids.NodeID) bool
	// IsIsolated reports whether this node serves no request, because most of its site is down for it. It may be nil.
	IsIsolated func() bool
	// ReportFailure is called with a node whose Raft messages are overdue.
	ReportFailure func(ids.NodeID)
	// OnFatal is called with a storage error, after which the process must end: a group or the log
	// writer has stopped, and queued tasks may never run.
	OnFatal func(error)
	// CopyToQuarantine durably keeps a copy of a group's keys in DB, which are about to be overwritten. It may block.
	CopyToQuarantine func(id GroupID, reason string) error
	// IsQuarantined reports whether what is left of a replica is in this node's quarantine.
	IsQuarantined func(id GroupID, generation uint64, member Member) bool
	// OnQuarantineRequest is called after Group.RequestQuarantine has stopped a replica.
	OnQuarantineRequest func()
	// CanStoreCommand and CanStoreSnapshot may be nil. A follower drops what they refuse, and its leader repeats it.
	CanStoreCommand  func(id GroupID, command []byte) bool
	CanStoreSnapshot func(id GroupID) bool
	// OnCounterRaised, unless nil, receives each new DiskState before its commit is acknowledged. It must not wait for a disk.
	OnCounterRaised func(storeID, counter uint64)
	// RetainedLogEntries is the number of applied entries that a replica keeps for followers that lag,
	// unless they exceed retainedLogBytes. Zero selects defaultRetainedLogEntries.
	RetainedLogEntries uint64
}
