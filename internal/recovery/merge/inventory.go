package merge

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/quarantine"
)

// sourceQueryTimeout is short, because a node that has just died holds up all callers until it ends.
const sourceQueryTimeout = time.Second

// sourceState is this node's progress with one quarantined replica.
type sourceState struct {
	quarantine.Replica
	// getSummary reads the replica at its first call. header has no Protocol if the replica is empty or unreadable.
	getSummary                                    func() (header *shard.Header, lastTerm uint64)
	isStarted, areVoidedCreatesMerged, isDeferred atomic.Bool
	// isMerged is set for a replica that is kept although no other waits for it: it is damaged, or awaitsFiles.
	isMerged atomic.Bool
	// awaitsFiles is the field of the latest pass that has finished.
	awaitsFiles atomic.Bool
	// readMutex is held during a pass, and protects isReleased.
	readMutex     syncutil.ChannelMutex
	isReleased    bool
	comparedCount atomic.Int64
	// failure ended the latest attempt.
	failure atomic.Pointer[error]
}

func (s *sourceState) getShard() ids.Shard { return ids.Shard(s.Group) }

// listStates returns the state of each replica in this node's quarantine. It does not block.
func (s *Service) listStates() (states []*sourceState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.states
	s.states = map[quarantine.Replica]*sourceState{}
	for _, replica := range s.options.Quarantine.ListReplicas() {
		state := previous[replica]
		if state == nil {
			state = &sourceState{Replica: replica, getSummary: sync.OnceValues(func() (*shard.Header, uint64) { return s.readSummary(replica) })}
			// No shard of this cluster can take the steps of such a group, and none may take those that only a follower has computed.
			state.isMerged.Store(int(replica.Group) >= s.options.ShardCount || replica.Reason == multiraft.ReasonUnexposedDivergence)
		}
		s.states[replica], states = state, append(states, state)
	}
	return states
}

// readSummary ignores damage, which the merge reports.
func (s *Service) readSummary(replica quarantine.Replica) (header *shard.Header, lastTerm uint64) {
	reader, err := s.options.Quarantine.OpenReplica(replica)
	if err != nil {
		return &shard.Header{}, 0
	}
	defer reader.Close()
	lastTerm, _ = reader.ReadLastTerm()
	return s.openCopy(replica, reader, nil).GetHeader(), lastTerm
}

func (s *Service) openCopy(replica quarantine.Replica, reader shard.SourceReader, readLiveSteps shard.StepReader) *shard.ReplicaCopy {
	options := shard.Options{Site: s.options.Transport.GetSelf().GetSite(), Shard: ids.Shard(replica.Group), ClusterID: s.options.ClusterID, Sealer: s.options.SealKeys}
	return shard.OpenReplicaCopy(reader, options, readLiveSteps)
}

// readSource returns the damage that read has found, or that prevented it.
func (s *Service) readSource(replica quarantine.Replica, readLiveSteps shard.StepReader, read func(*shard.ReplicaCopy)) (damage error) {
	reader, err := s.options.Quarantine.OpenReplica(replica)
	if err != nil {
		return err
	}
	defer reader.Close()
	source := s.openCopy(replica, reader, readLiveSteps)
	read(source)
	return source.GetDamage()
}

// Inventory describes the quarantine of a node.
type Inventory struct {
	// UnmergedCount counts the replicas whose readable steps may be missing from the live shard.
	UnmergedCount int `json:"unmerged_replicas"`
	// DamagedCount counts the damaged replicas and disks that are kept although nothing more can be read from them.
	DamagedCount int `json:"damaged_replicas"`
	// AwaitingFilesCount counts those of them that are kept for steps whose files neither site has.
	AwaitingFilesCount int `json:"replicas_awaiting_files,omitempty"`
}

// GetInventory does not block.
func (s *Service) GetInventory() (inventory Inventory) {
	for _, state := range s.listStates() {
		if state.isMerged.Load() {
			if inventory.DamagedCount++; state.awaitsFiles.Load() {
				inventory.AwaitingFilesCount++
			}
		} else {
			inventory.UnmergedCount++
		}
	}
	if s.options.Quarantine.HasUnreadableDisk() {
		inventory.DamagedCount++
	}
	return inventory
}

// CheckQuarantinesEmpty returns nil if every live node of this site has answered that it has nothing in quarantine.
func (s *Service) CheckQuarantinesEmpty(ctx context.Context) error {
	inventories, err := callLiveNodes[Inventory](ctx, s, methodGetInventory)
	if slices.ContainsFunc(inventories, func(inventory Inventory) bool { return inventory != Inventory{} }) {
		return fmt.Errorf("a node of site %s has replicas in quarantine", s.options.Transport.GetSelf().GetSite())
	}
	return err
}

func (s *Service) describeSource(state *sourceState) shard.Source {
	isMerged := state.isMerged.Load()
	header, lastTerm := state.getSummary()
	return shard.Source{
		Node: s.options.Transport.GetSelf(), Protocol: header.Protocol, IsDamaged: state.IsDamaged || isMerged, IsMerged: isMerged,
		LastTerm: lastTerm, AreVoidedCreatesMerged: state.areVoidedCreatesMerged.Load(), IsDeferred: state.isDeferred.Load(),
		Generation: state.Generation, Incarnation: state.Member.Incarnation, IsDiskCompared: !state.IsOldCopy && s.options.IsDiskCompared(state.StoreID),
		IsTailCopy: state.Reason == multiraft.ReasonOverwrittenTail,
	}
}

// listLocalSources counts an unreadable disk as a damaged, merged source of every shard.
func (s *Service) listLocalSources() sourcesByShard {
	sources := sourcesByShard{}
	for _, state := range s.listStates() {
		sources[state.getShard()] = append(sources[state.getShard()], s.describeSource(state))
	}
	if s.options.Quarantine.HasUnreadableDisk() {
		for id := range ids.Shard(s.options.ShardCount) {
			sources[id] = append(sources[id], shard.Source{Node: s.options.Transport.GetSelf(), IsDamaged: true, IsMerged: true})
		}
	}
	return sources
}

type sourcesByShard map[ids.Shard][]shard.Source

// sourceQuery is the latest query of all live nodes. Every shard asks at a cold start, so they share queries.
type sourceQuery struct {
	mutex     syncutil.ChannelMutex
	startTime time.Time
	replies   []sourcesByShard
	downNodes []ids.NodeID
	err       error
}

// ListSources returns the sources of a shard at this site. It fails unless every live node answers after the call.
func (s *Service) ListSources(ctx context.Context, id ids.Shard) (sources []shard.Source, err error) {
	query, callTime := &s.sourceQuery, time.Now()
	query.mutex.Lock()
	defer query.mutex.Unlock()
	if !query.startTime.After(callTime) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.options.Transport.ExtendTimeout(sourceQueryTimeout))
		defer cancel()
		query.startTime = time.Now()
		query.replies, query.downNodes, query.err = callSiteNodes[sourcesByShard](ctx, s, methodListSources)
	}
	for _, reply := range query.replies {
		sources = append(sources, reply[id]...)
	}
	for _, node := range query.downNodes {
		sources = append(sources, shard.Source{Node: node, IsMerged: true, IsNodeDown: true})
	}
	return sources, query.err
}

// ListRecoveryWaits returns a sentence for each unmerged replica of this node.
func (s *Service) ListRecoveryWaits() (waits []string) {
	for _, state := range s.listStates() {
		if state.isMerged.Load() {
			continue
		}
		wait := fmt.Sprintf("node %s is merging its quarantined replica of shard %d (%d envelopes compared)", s.options.Transport.GetSelf(), state.Group, state.comparedCount.Load())
		if failure := state.failure.Load(); failure != nil {
			wait += fmt.Sprint(": ", *failure)
		}
		waits = append(waits, wait)
	}
	return waits
}
