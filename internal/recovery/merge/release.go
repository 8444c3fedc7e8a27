package merge

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// This file releases the damaged sources, of which a merge cannot show that the live shard has everything.

func (s *Service) countUnderReplicated() (int, error) {
	live := s.live.Load()
	if live == nil {
		return 0, errors.New("the node has not joined its site")
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	return live.CountUnderReplicated(ctx), nil
}

// releaseCoveredSources releases the merged sources of the shards that are confirmed and fully replicated, and have reported
// no loss since the state of the source. Only the operator gives up a possible last copy, or bytes that an I/O error hides.
func (s *Service) releaseCoveredSources(ctx context.Context) {
	if s.GetInventory().DamagedCount == 0 {
		return
	}
	counts, err := callLiveNodes[int](ctx, s, methodCountUnderReplicated)
	if err != nil || slices.ContainsFunc(counts, func(count int) bool { return count > 0 }) {
		return
	}
	_, err = s.releaseSources(false, func(id ids.Shard, source *shard.Header) bool {
		if int(id) >= s.options.ShardCount || s.options.Quarantine.HasFailedReads() {
			return false
		}
		description, err := s.live.Load().describeShard(ctx, id, nil)
		return err == nil && !description.IsRecovering && !description.Loss.IsPending() && !description.Loss.ConcernsSource(source)
	})
	if err != nil {
		slog.Warn("cannot release a damaged replica", "error", err)
	}
}

// releaseDamagedSources follows the operator's acknowledgement of the loss.
func (s *Service) releaseDamagedSources() (releasedCount int, err error) {
	if err := s.options.Quarantine.RetryFailedReads(); err != nil {
		return 0, err
	}
	return s.releaseSources(true, func(ids.Shard, *shard.Header) bool { return true })
}

// releaseSources releases the merged sources for whose shards isCovered holds. An unreadable disk needs all shards,
// and a source that awaits files isConfirmed.
func (s *Service) releaseSources(isConfirmed bool, isCovered func(ids.Shard, *shard.Header) bool) (releasedCount int, err error) {
	store := s.options.Quarantine
	for _, state := range s.listStates() {
		if !state.isMerged.Load() || !isConfirmed && state.awaitsFiles.Load() {
			continue
		}
		if header, _ := state.getSummary(); isCovered(state.getShard(), header) {
			slog.Info("releasing a damaged replica", "shard", state.Group, "source", state.Source)
			releasedCount, err = releasedCount+1, errors.Join(err, s.releaseSource(state))
		}
	}
	for id := range ids.Shard(s.options.ShardCount) {
		if !store.HasUnreadableDisk() || !isCovered(id, &shard.Header{}) {
			return releasedCount, err
		}
	}
	return releasedCount + 1, errors.Join(err, store.ReleaseUnreadableDisks())
}

// releaseSource waits for a pass that reads the replica.
func (s *Service) releaseSource(state *sourceState) error {
	state.readMutex.Lock()
	defer state.readMutex.Unlock()
	err := s.options.Quarantine.ReleaseReplica(state.Replica)
	state.isReleased = err == nil
	return err
}
