package merge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/records/shard"
)

const (
	passRetryDelay = 200 * time.Millisecond
	// releaseInterval separates the checks of whether damaged sources can be released.
	releaseInterval = time.Second
	// A replica that was intact counts as damaged after maxReadFailureCount passes with an error, which may be temporary.
	maxReadFailureCount = 5
	// The pause after a retry of failed reads is readRetryIdleFactor times its duration, and at least minReadRetryDelay.
	readRetryIdleFactor = 20
	minReadRetryDelay   = 5 * time.Second
)

var errReleased = errors.New("the operator has released the replica")

// Start merges the replicas that are or will be in quarantine, until stop is called.
func (s *Service) Start(live *LiveSite) (stop func()) {
	s.live.Store(live)
	ctx, cancel := context.WithCancel(context.Background())
	changes := make(chan struct{}, 1)
	s.options.Quarantine.Subscribe(func() { syncutil.Notify(changes) })
	var workers sync.WaitGroup
	workers.Go(func() {
		for ctx.Err() == nil {
			for _, state := range s.listStates() {
				if !state.isStarted.Swap(true) && !state.isMerged.Load() {
					workers.Go(func() { s.mergeUntilDone(ctx, state) })
				}
			}
			select {
			case <-changes:
			case <-ctx.Done():
			}
		}
	})
	workers.Go(func() {
		for clock.Sleep(ctx, releaseInterval) == nil {
			s.releaseCoveredSources(ctx)
		}
	})
	workers.Go(func() { s.runReadRetries(ctx) })
	return func() {
		cancel()
		workers.Wait()
	}
}

func (s *Service) runReadRetries(ctx context.Context) {
	for delay := minReadRetryDelay; clock.Sleep(ctx, delay) == nil; {
		startTime := time.Now()
		if err := s.options.Quarantine.RetryFailedReads(); err != nil {
			slog.Warn("cannot load quarantined records again", "error", err)
		}
		delay = max(minReadRetryDelay, readRetryIdleFactor*time.Since(startTime))
	}
}

// mergeUntilDone returns once the replica is released, or is damaged and merged. It repeats the pass while steps await their files.
func (s *Service) mergeUntilDone(ctx context.Context, state *sourceState) {
	for readFailureCount := 0; ctx.Err() == nil; {
		startTime := time.Now()
		damage, err := s.runPass(ctx, state, readFailureCount > 0)
		switch {
		case errors.Is(err, errReleased):
			return
		case state.awaitsFiles.Load() && (state.isMerged.Load() || err == nil && (damage == nil || state.IsDamaged || readFailureCount == maxReadFailureCount)):
			if !state.isMerged.Swap(true) {
				slog.Warn("keeping a replica with steps whose files neither site has", "shard", state.Group, "source", state.Source)
			}
			_ = clock.Sleep(ctx, max(releaseInterval, readRetryIdleFactor*time.Since(startTime))) // The loop's condition notices the end of ctx.
			continue
		case err != nil:
		case damage == nil && !state.IsDamaged:
			if err = s.options.Quarantine.ReleaseReplica(state.Replica); err == nil {
				return
			}
		case state.IsDamaged || readFailureCount == maxReadFailureCount:
			slog.Warn("keeping a damaged replica after merging its readable steps", "shard", state.Group, "source", state.Source, "damage", damage)
			state.isMerged.Store(true)
			return
		default:
			err, readFailureCount = damage, readFailureCount+1
		}
		state.failure.Store(&err)
		_ = clock.Sleep(ctx, passRetryDelay) // The loop's condition notices the end of ctx.
	}
}

func (s *Service) runPass(ctx context.Context, state *sourceState, hasReadFailure bool) (damage, err error) {
	plan, err := s.checkTurn(ctx, state)
	if err != nil {
		return nil, err
	}
	if err := s.passSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.passSlots.Release(1)
	p := &pass{
		live: s.live.Load(), shard: state.getShard(), node: s.options.Transport.GetSelf(), state: state, sealKeys: s.options.SealKeys,
		missingPurges: map[ids.EnvelopeKey]shard.SourceEnvelope{}, plan: plan,
	}
	var readLiveSteps shard.StepReader
	if state.IsDamaged || hasReadFailure {
		readLiveSteps = func(key ids.EnvelopeKey) [][]byte { return p.readLiveSteps(ctx, key) }
	}
	state.readMutex.Lock()
	defer state.readMutex.Unlock()
	if state.isReleased {
		return nil, errReleased
	}
	damage = s.readSource(state.Replica, readLiveSteps, func(source *shard.ReplicaCopy) {
		p.source = source
		if err = p.mergeSource(ctx); err == nil && !plan.NeedsSecondPass && !p.awaitsFiles {
			slog.Info("merged a quarantined replica", "shard", state.Group, "source", state.Source, "compared_count", p.comparedCount, "changed_count", p.changedCount)
		}
	})
	if err == nil && plan.NeedsSecondPass {
		state.isDeferred.Store(true)
		err = errors.New("the replica is compared again after the others")
	}
	if err == nil && (p.awaitsFiles || damage == nil || state.IsDamaged) {
		state.awaitsFiles.Store(p.awaitsFiles)
	}
	return damage, err
}

// checkTurn succeeds if the live shard is confirmed, and no other source must be merged first. It merges the
// records of voided creates for which an earlier source waits.
func (s *Service) checkTurn(ctx context.Context, state *sourceState) (PassPlan, error) {
	own := s.describeSource(state)
	description, err := s.live.Load().describeShard(ctx, state.getShard(), nil)
	if err != nil {
		return PassPlan{}, err
	}
	if description.IsUnconfirmed {
		// The confirmation would count the voter of a released replica as missing.
		return PassPlan{}, errors.New("the live shard is not confirmed yet")
	}
	sources, err := s.ListSources(ctx, state.getShard())
	if slices.ContainsFunc(sources, func(other shard.Source) bool { return NeedsVoidedCreates(&other, &own) }) {
		if err := s.mergeVoidedCreates(ctx, state); err != nil {
			return PassPlan{}, err
		}
	}
	if index := slices.IndexFunc(sources, func(other shard.Source) bool { return precedesSource(&other, &own) || NeedsVoidedCreates(&own, &other) }); index >= 0 {
		return PassPlan{}, fmt.Errorf("the replica on node %s is merged first", sources[index].Node)
	}
	return PlanPass(&own, sources), err
}

func (s *Service) mergeVoidedCreates(ctx context.Context, state *sourceState) (err error) {
	if err := s.passSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.passSlots.Release(1)
	_ = s.readSource(state.Replica, nil, func(source *shard.ReplicaCopy) { // The replica's own pass reports damage.
		err = (&pass{live: s.live.Load(), shard: state.getShard(), source: source}).mergeVoidedCreates(ctx)
	})
	state.areVoidedCreatesMerged.Store(err == nil)
	return err
}
