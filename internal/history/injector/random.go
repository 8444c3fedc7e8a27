package injector

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/config"
	"serafin.example/store/internal/history"
)

const (
	// A fault lasts from minFaultDuration, which is below every failure detector's timeout, to
	// maxFaultDuration, which is beyond every handoff.
	minFaultDuration, maxFaultDuration = 200 * time.Millisecond, 8 * time.Second
	// The seed selects the mean time between two episodes of a track. A short one gives many overlaps. A long
	// one lets the cluster settle, which the checks of availability need.
	minMeanGap, maxMeanGap = 5 * time.Second, 20 * time.Second
	// The tracks of operators' procedures have gaps that are procedureGapFactor times as long.
	procedureGapFactor = 2
	// One in siteEpisodesPerIsolated episodes of the sites' track is isolated, and lasts until the cluster has settled.
	siteEpisodesPerIsolated, isolatedFaultDuration = 5, 6 * time.Second
	// A site grows by at most maxAddedNodes beyond its initial size.
	maxAddedNodes = 2
)

// schedule is the state of one InjectRandomFaults.
type schedule struct {
	*Injector
	// loadContext ends with the workload, after which no episode starts and every fault is lifted at once.
	// procedureContext ends a recovery timeout later.
	loadContext, procedureContext context.Context
	// exclusion is shared by all episodes, except for isolated ones.
	exclusion sync.RWMutex
}

// track is a series of episodes. The tracks run independently, so their faults overlap.
type track struct {
	runEpisode func(*rand.Rand) error
	meanGap    time.Duration
}

// InjectRandomFaults applies overlapping faults until ctx ends, and lifts them before it returns. seed
// determines the faults of each track and their durations. An operator's procedure that has not completed
// recoveryTimeout after ctx is recorded as a recovery error.
//
// The faults stay within the promises: a site loses one disk at a time, and the next only after its
// repair, or it loses all disks while it is in sync. The witness is never rolled back.
func (i *Injector) InjectRandomFaults(ctx context.Context, seed uint64, recoveryTimeout time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	procedureContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		history.Sleep(procedureContext, recoveryTimeout)
		cancel()
	})()
	s := &schedule{Injector: i, loadContext: ctx, procedureContext: procedureContext}
	for index, current := range s.listTracks(drawDuration(rand.New(rand.NewPCG(seed, 0)), minMeanGap, maxMeanGap)) {
		group.Go(func() error { return s.runTrack(current, rand.New(rand.NewPCG(seed, uint64(index+1)))) })
	}
	return group.Wait()
}

func (s *schedule) listTracks(meanGap time.Duration) []track {
	tracks := []track{
		{s.failSite, meanGap},
		{func(random *rand.Rand) error { return s.applyShared(random, drawLinkEpisode(random)) }, meanGap},
		{func(random *rand.Rand) error { return s.applyShared(random, drawWitnessEpisode(random)) }, meanGap},
		{s.changeMode, procedureGapFactor * meanGap},
	}
	for _, site := range history.Sites {
		maxNodeCount := len(s.recorder.ListNodes(site)) + maxAddedNodes
		tracks = append(tracks,
			track{func(random *rand.Rand) error { return s.failNode(random, site) }, meanGap},
			track{func(random *rand.Rand) error { return s.changeMembers(random, site, maxNodeCount) }, procedureGapFactor * meanGap})
	}
	return tracks
}

func (s *schedule) runTrack(current track, random *rand.Rand) error {
	for history.Sleep(s.loadContext, drawDuration(random, 0, 2*current.meanGap)) {
		if err := current.runEpisode(random); err != nil {
			return err
		}
	}
	return nil
}

// runShared calls run beside the episodes of other tracks, unless the workload has ended.
func (s *schedule) runShared(run func() error) error {
	s.exclusion.RLock()
	defer s.exclusion.RUnlock()
	if s.loadContext.Err() != nil {
		return nil
	}
	return run()
}

// runProcedure is runShared for an operator's procedure, whose failure is a finding about the cluster.
func (s *schedule) runProcedure(procedure func(context.Context) error) error {
	return s.runShared(func() error {
		if err := procedure(s.procedureContext); err != nil {
			s.recorder.AddRecoveryError(err)
		}
		return nil
	})
}

func (s *schedule) applyShared(random *rand.Rand, phases episode) error {
	return s.runShared(func() error { return s.applyEpisode(random, phases) })
}

func (s *schedule) applyEpisode(random *rand.Rand, phases episode) error {
	for index, phase := range phases {
		if index > 0 {
			s.waitDuringFault(random)
		}
		if err := s.ApplyCommands(context.WithoutCancel(s.loadContext), phase...); err != nil {
			return err
		}
	}
	return nil
}

func (s *schedule) waitDuringFault(random *rand.Rand) {
	history.Sleep(s.loadContext, drawDuration(random, minFaultDuration, maxFaultDuration))
}

func (s *schedule) failNode(random *rand.Rand, site string) error {
	return s.runShared(func() error {
		if s.recorder.WaitForStatus(s.loadContext, site, history.IsRepaired) != nil {
			return nil // The workload has ended. The audit judges the repair.
		}
		return s.applyEpisode(random, drawNodeEpisode(random, pickUniform(random, s.recorder.ListNodes(site)...).Name))
	})
}

func (s *schedule) failSite(random *rand.Rand) error {
	site := pickUniform(random, history.Sites...)
	if random.IntN(siteEpisodesPerIsolated) != 0 {
		return s.applyShared(random, drawSiteEpisode(random, site))
	}
	err := s.applyIsolated(pickUniform(random, newWipeEpisode(site), newWipeEpisode(site), newKillEpisode(site), newPauseEpisode(site)))
	// The other tracks continue during the recovery. After a wipe the survivor has the only copy, so it must stay up.
	s.waitForSync()
	return err
}

// applyIsolated applies a fault of two phases while the sites are in sync and no other fault is in force. All
// acknowledged writes are then two_site, and the other site must take over.
func (s *schedule) applyIsolated(phases episode) error {
	s.exclusion.Lock()
	defer s.exclusion.Unlock()
	if !s.waitForSync() {
		return nil
	}
	ctx := context.WithoutCancel(s.loadContext)
	if err := s.ApplyCommands(ctx, phases[0]...); err != nil {
		return err
	}
	history.Sleep(s.loadContext, isolatedFaultDuration)
	return s.ApplyCommands(ctx, phases[1]...)
}

// waitForSync returns false if the workload ends first.
func (s *schedule) waitForSync() bool {
	for _, site := range history.Sites {
		if s.recorder.WaitForStatus(s.loadContext, site, history.IsRecovered) != nil {
			return false
		}
	}
	return true
}

func (s *schedule) changeMode(random *rand.Rand) error {
	site, mode := pickUniform(random, history.Sites...), pickUniform(random, client.ModeDraining, client.ModeFenced)
	return s.runProcedure(func(ctx context.Context) error {
		if err := s.SetMode(ctx, site, mode); err != nil {
			return err
		}
		s.waitDuringFault(random)
		return s.SetMode(ctx, site, client.ModeActive)
	})
}

func (s *schedule) changeMembers(random *rand.Rand, site string, maxNodeCount int) error {
	return s.runProcedure(func(ctx context.Context) error {
		nodes := s.recorder.ListNodes(site)
		if len(nodes) == config.MinNodesPerSite || len(nodes) < maxNodeCount && random.IntN(2) == 0 {
			return s.addNode(ctx, site)
		}
		return s.decommissionNode(ctx, pickUniform(random, nodes...).Name)
	})
}

// drawDuration favors short durations if minimum is positive. A short fault ends in the middle of the reaction to it.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	fraction := random.Float64()
	if minimum > 0 {
		fraction *= fraction
	}
	return minimum + time.Duration(fraction*float64(maximum-minimum))
}
