package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/net/transport"
)

const (
	methodFrame         = transport.MethodRaftFrame
	methodSnapshotChunk = transport.MethodRaftSnapshotChunk
)

// A bootstrapped log starts after this entry, so an empty replica can only be filled by a snapshot.
const (
	bootstrapIndex = 1
	bootstrapTerm  = 1
)

// Host runs the replicas of one node. Its methods are safe for concurrent use. CreateReplica,
// RemoveReplica and Close block, and must not be called from a group's goroutine.
type Host struct {
	divergedReplicaCount atomic.Int64

	options    Options
	disk       *diskStates
	writer     *logWriter
	logWrites  *logWriteBack
	tickWriter *tickWriter
	ticker     *ticker
	snapshots  *snapshotReceiver
	// snapshotSendSlots holds one element per outgoing snapshot.
	snapshotSendSlots chan struct{}
	// groups is replaced, never modified, so that message handlers take no lock.
	groups atomic.Pointer[map[GroupID]*Group]

	// mutex serializes changes of groups and guards the fields below.
	mutex     sync.Mutex
	isStarted bool
	isClosed  bool
}

// NewHost reads the replicas on the disk. No group runs and no Raft message is handled until Start.
func NewHost(options Options) (*Host, error) {
	if options.FS == nil || options.SnapshotDirectory == "" {
		return nil, errors.New("multiraft.Options needs FS (the file system of DB) and SnapshotDirectory")
	}
	if options.RetainedLogEntries == 0 {
		options.RetainedLogEntries = defaultRetainedLogEntries
	}
	h := &Host{options: options, ticker: newTicker(options.Transport.ExtendTimeout), snapshotSendSlots: make(chan struct{}, maxOutgoingSnapshots)}
	h.tickWriter = newTickWriter()
	h.logWrites = &logWriteBack{queue: writeQueue{db: options.DB}}
	var err error
	if h.disk, err = loadDiskStates(options.DB); err != nil {
		return nil, err
	}
	if options.Log != nil {
		if err := options.Log.OpenStream(wal.StreamRaft, logRecovery{h}); err != nil {
			return nil, err
		}
	}
	if h.snapshots, err = newSnapshotReceiver(h); err != nil {
		return nil, err
	}
	if err := h.loadGroups(); err != nil {
		return nil, err
	}
	h.writer = newLogWriter(h)
	return h, nil
}

func (h *Host) loadGroups() error {
	groups := map[GroupID]*Group{}
	h.groups.Store(&groups)
	return scanRange(h.options.DB, getPrefixRange([]byte(replicaPrefix)), func(key, value []byte) (bool, error) {
		var replica StoredReplica
		id, err := decodeIDKey(replicaPrefix, key)
		if err = errors.Join(err, replica.UnmarshalVT(value)); err != nil {
			return false, err
		}
		group, err := loadGroup(h, GroupID(id), &replica)
		if err != nil {
			return false, err
		}
		groups[group.id] = group
		return true, nil
	})
}

// SkipVerification lets all replicas vote at once. It must be called before Start, and is safe only if
// none of them has existed before, which holds for a StoreID that this process has chosen.
func (h *Host) SkipVerification() {
	for _, group := range *h.groups.Load() {
		group.isVerified.Store(true)
	}
}

// Start runs all groups. Their replicas are unverified, also those just created: an old disk may have forgotten them.
func (h *Host) Start() error { return h.startWithFrameHandler(h.handleFrame) }

func (h *Host) startWithFrameHandler(handleFrame transport.Handler) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStarted || h.isClosed {
		return errors.New("multiraft host was already started or closed")
	}
	h.isStarted = true
	h.options.Transport.Handle(methodFrame, transport.ScopeSite, handleFrame)
	h.options.Transport.Handle(methodSnapshotChunk, transport.ScopeSite, h.snapshots.handleChunk)
	for _, group := range *h.groups.Load() {
		group.start()
	}
	return nil
}

// Close stops all groups. It closes neither the DB nor the transport.
func (h *Host) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	wasRunning := h.isStarted && !h.isClosed
	h.isClosed = true
	if wasRunning {
		for _, group := range *h.groups.Load() {
			group.stop()
		}
		h.snapshots.close()
		h.writer.close()
	}
	if err := h.logWrites.close(); err != nil && !errors.Is(err, ErrStopped) {
		h.options.OnFatal(err)
	}
}

// ListGroups returns the ids of the hosted groups in ascending order.
func (h *Host) ListGroups() []GroupID { return slices.Sorted(maps.Keys(*h.groups.Load())) }

// GetGroup returns nil if the group is not hosted. Before Start, the group has no state machine and
// accepts no task.
func (h *Host) GetGroup(id GroupID) *Group { return (*h.groups.Load())[id] }

// setGroup removes the group with the given id if group is nil.
func (h *Host) setGroup(id GroupID, group *Group) {
	groups := maps.Clone(*h.groups.Load())
	if groups[id] = group; group == nil {
		delete(groups, id)
	}
	h.groups.Store(&groups)
}

// CreateReplica durably creates this node's replica of a group. generation distinguishes re-creations
// of a lost group: messages of another generation are dropped. With members, which must be the same on
// every member, it bootstraps the group, and members[0] campaigns at once. Without, the replica is empty
// and waits for a snapshot. It does nothing if the replica exists with the same generation and self.
func (h *Host) CreateReplica(id GroupID, generation uint64, self Member, members []Member) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return ErrStopped
	}
	if existing := h.GetGroup(id); existing != nil {
		if existing.generation == generation && existing.self == self {
			return nil
		}
		return fmt.Errorf("group %d already has replica %s of generation %d on this node", id, existing.self, existing.generation)
	}
	if node := h.options.Transport.GetSelf(); self.Node != node {
		return fmt.Errorf("self %s is not on node %s", self, node)
	}
	applied, err := buildInitialState(self, members)
	if err != nil {
		return err
	}
	keys, replica := newGroupKeys(id), &StoredReplica{Generation: generation, RaftId: self.getRaftID()}
	err = commitBatch(h.options.DB, pebble.Sync, func(batch *pebble.Batch) error {
		return errors.Join(
			putRecord(batch, keys.replica, replica),
			putRecord(batch, keys.applied, applied),
			putRecord(batch, keys.hardState, &StoredHardState{Term: applied.Term}))
	})
	if err != nil {
		return fmt.Errorf("create replica of group %d: %w", id, err)
	}
	group, err := loadGroup(h, id, replica)
	if err != nil {
		return err
	}
	if h.isStarted {
		group.isVerified.Store(true)
		group.start()
	}
	h.setGroup(id, group)
	return nil
}

func buildInitialState(self Member, members []Member) (*AppliedState, error) {
	if members == nil {
		return &AppliedState{}, nil
	}
	if !slices.Contains(members, self) {
		return nil, fmt.Errorf("members %v do not include self %s", members, self)
	}
	var voters []uint64
	for _, member := range members {
		if member.Node == 0 || slices.Contains(voters, member.getRaftID()) {
			return nil, fmt.Errorf("member %s of %v has no node or is a duplicate", member, members)
		}
		voters = append(voters, member.getRaftID())
	}
	return newTrimmedState(bootstrapIndex, bootstrapTerm, voters, nil), nil
}

// RemoveReplica stops a replica and durably deletes its data. It does nothing if the group is not hosted.
// If the replica has any entry, getQuarantineReason receives its restart epoch, and a copy is
// kept unless it returns "".
func (h *Host) RemoveReplica(id GroupID, getQuarantineReason func(restartEpoch uint64) string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return ErrStopped
	}
	group := h.GetGroup(id)
	if group == nil {
		return nil
	}
	h.setGroup(id, nil)
	if h.isStarted {
		group.stop()
		if err := h.writer.waitForWrites(); err != nil {
			return err
		}
	}
	if group.log.lastIndex > bootstrapIndex {
		if reason := getQuarantineReason(group.GetRestartEpoch()); reason != "" {
			if err := h.options.CopyToQuarantine(id, reason); err != nil {
				// A later CreateReplica would write over the replica's keys.
				h.options.OnFatal(err)
				return err
			}
		}
	}
	err := commitBatch(h.options.DB, pebble.Sync, func(batch *pebble.Batch) error {
		return errors.Join(deleteRange(batch, group.keys.state), deleteRange(batch, group.keys.raft), batch.Delete(group.keys.replica, nil))
	})
	if err != nil {
		return fmt.Errorf("remove replica of group %d: %w", id, err)
	}
	return nil
}

// NotifyLivenessChanged must be called after any change of Options.IsUp. It does not block.
func (h *Host) NotifyLivenessChanged() {
	for _, group := range *h.groups.Load() {
		group.mailbox.postSignal(signalLivenessChanged)
	}
}

// GetDiskState returns the state of this node's disk, which every Raft message carries.
func (h *Host) GetDiskState() DiskState { return h.disk.getOwn() }

// ResetDisk atomically removes all replicas, and assigns a new StoreID. It must be
// called before Start.
func (h *Host) ResetDisk() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStarted || h.isClosed {
		return errors.New("ResetDisk was called after Start or Close")
	}
	h.groups.Store(&map[GroupID]*Group{})
	return h.disk.resetDisk()
}
