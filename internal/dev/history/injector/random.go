package injector

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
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
	// One in episodesPerDamage episodes of a node or the witness damages a file.
	episodesPerDamage = 4
	// A site grows by at most maxAddedNodes beyond its initial size.
	maxAddedNodes = 2
)

// schedule is the state of one InjectRandomFaults.
type schedule struct {
	*Injector
	// loadContext ends with the workload, after which no episode starts and every fault is lifted at once.
	// procedureContext ends a recovery timeout later.
	loadContext, procedureContext context.Context
	recoveryTimeout               time.Duration
	// exclusion is shared by all episodes, except for isolated ones.
	exclusion sync.RWMutex
	// siteMutex keeps `serafin site recover`, which gives up on silent nodes, apart from the faults of whole sites.
	// The recoveries of both sites share it, because each may wait for the other.
	siteMutex sharedMutex
	// These keep it apart from the faults of the witness and of the link, so that it never ends a wait that their end would.
	witnessMutex, linkMutex sharedMutex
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
// repair, or all its disks are wiped, unmounted or rolled back while it is in sync. Only DestroysSites loses acknowledged writes.
func (i *Injector) InjectRandomFaults(ctx context.Context, seed uint64, recoveryTimeout time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	procedureContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		history.Sleep(procedureContext, recoveryTimeout)
		cancel()
	})()
	s := &schedule{Injector: i, loadContext: ctx, procedureContext: procedureContext, recoveryTimeout: recoveryTimeout}
	for index, current := range s.listTracks(drawDuration(rand.New(rand.NewPCG(seed, 0)), minMeanGap, maxMeanGap)) {
		group.Go(func() error { return s.runTrack(current, rand.New(rand.NewPCG(seed, uint64(index+1)))) })
	}
	return group.Wait()
}

func (s *schedule) listTracks(meanGap time.Duration) []track {
	tracks := []track{
		{s.failSite, meanGap},
		{s.failLink, meanGap},
		{s.failWitness, meanGap},
		{s.changeMode, procedureGapFactor * meanGap},
	}
	for _, site := range history.Sites {
		maxNodeCount := len(s.recorder.ListNodes(site)) + maxAddedNodes
		tracks = append(tracks,
			track{func(random *rand.Rand) error { return s.failNode(random, site) }, meanGap},
			track{func(random *rand.Rand) error { return s.changeMembers(random, site, maxNodeCount) }, procedureGapFactor * meanGap})
	}
	if s.DegradesNodes {
		tracks = append(tracks, track{s.degradeNode, minMeanGap})
	}
	if s.OverloadedLinkMbit > 0 {
		tracks = append(tracks, track{s.overloadRandomSite, minMeanGap})
	}
	if s.PartitionsSites {
		tracks = append(tracks, track{s.partitionSite, meanGap})
	}
	if s.SlowsNodes {
		tracks = append(tracks, track{s.slowNode, minMeanGap})
	}
	for _, site := range history.Sites {
		if s.FailsNodePairs && s.isLargeSite(site) {
			tracks = append(tracks, track{func(random *rand.Rand) error { return s.failNodePair(random, site) }, procedureGapFactor * meanGap})
		}
	}
	if s.FloodsNodes {
		tracks = append(tracks, track{s.floodRandomSite, meanGap})
	}
	if s.FailsArchives {
		tracks = append(tracks, track{s.failArchive, meanGap})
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
		startTime, node := s.recorder.GetTime(), pickUniform(random, s.recorder.ListNodes(site)...).Name
		if err := s.applyEpisodeOrDamage(random, node, drawNodeEpisode(random, node)); err != nil {
			return err
		}
		s.superviseRepair(site, startTime)
		s.endFaults(node, history.Damage)
		return nil
	})
}

// superviseRepair returns once site is repaired, or the workload has ended. It runs `serafin site recover` if the site
// waits, and the faults from startTime on allow that.
func (s *schedule) superviseRepair(site string, startTime time.Duration) {
	mayNeedOperator := func() bool { return s.recorder.GetHistory().MayNeedOperator(site, startTime) }
	hasAllowedDoubt := func() bool { return mayNeedOperator() && s.recorder.FindDoubt(s.procedureContext, site) != "" }
	for isLast := false; !isLast && (s.IsWaiting(s.procedureContext, site, history.IsRepaired) || hasAllowedDoubt()); {
		isLast = s.loadContext.Err() != nil
		if !mayNeedOperator() {
			continue
		}
		mutexes := []*sharedMutex{&s.siteMutex, &s.witnessMutex, &s.linkMutex}
		for _, mutex := range mutexes {
			mutex.lockShared()
		}
		if s.AreShardsWaiting(s.procedureContext, site) {
			s.RequireCommand(s.procedureContext, history.Forever, history.Recover, site)
		}
		for _, mutex := range mutexes {
			mutex.unlockShared()
		}
	}
}

func (s *schedule) degradeNode(random *rand.Rand) error {
	site := pickUniform(random, history.Sites...)
	return s.applyShared(random, drawDegradationEpisode(random, site, pickUniform(random, s.recorder.ListNodes(site)...).Name))
}

func (s *schedule) failLink(random *rand.Rand) error {
	phases := drawLinkEpisode(random)
	return s.runShared(func() error {
		s.linkMutex.Lock()
		defer s.linkMutex.Unlock()
		return s.applyEpisode(random, phases)
	})
}

func (s *schedule) failWitness(random *rand.Rand) error {
	return s.runShared(func() error {
		s.witnessMutex.Lock()
		defer s.witnessMutex.Unlock()
		defer s.endFaults(history.Witness, history.Damage)
		return s.applyEpisodeOrDamage(random, history.Witness, drawWitnessEpisode(random))
	})
}

// applyEpisodeOrDamage applies phases, or else damages a file of target while it runs or is down, and restarts it.
func (s *schedule) applyEpisodeOrDamage(random *rand.Rand, target string, phases episode) error {
	if random.IntN(episodesPerDamage) != 0 {
		return s.applyEpisode(random, s.drawPowerLossOr(random, target, phases))
	}
	damage := drawFileDamage(random, target)
	damage.ForeignDirectory = pickUniform(random, s.recorder.GetCluster().Nodes...).DataDirectory
	preparation := episode{pickUniform(random, nil, []string{"kill " + target})}
	if damage.Kind == Old {
		preparation = append(episode{{"snapshot " + target}}, preparation...)
	}
	if err := s.applyEpisode(random, preparation); err != nil {
		return err
	}
	if _, err := s.damageFile(target, damage); err != nil {
		return err
	}
	s.waitDuringFault(random)
	return s.applyEpisode(random, newKillEpisode(target))
}

func (s *schedule) failSite(random *rand.Rand) error {
	site := pickUniform(random, history.Sites...)
	if s.LosesPower && random.IntN(siteEpisodesPerIsolated) == 0 {
		return s.runUntilRecovered(func() error { return s.powerOffSite(random, site) })
	}
	if s.DestroysSites && random.IntN(siteEpisodesPerIsolated) == 0 {
		return s.runUntilRecovered(func() error { return s.destroySiteThatIsAhead(random, site) })
	}
	if random.IntN(siteEpisodesPerIsolated) != 0 {
		return s.runShared(func() error {
			s.siteMutex.Lock()
			defer s.siteMutex.Unlock()
			return s.applyEpisode(random, drawSiteEpisode(random, site))
		})
	}
	err := s.applyIsolated(site, pickUniform(random, newWipeEpisode(site), newRollbackEpisode(site), newUnmountEpisode(site), newKillEpisode(site), newPauseEpisode(site)))
	// The other tracks continue during the recovery. After a wipe the survivor has the only copy, so it must stay up.
	s.waitForBothSites(history.IsRecovered)
	return err
}

// applyIsolated applies each phase but the last while the sites are in sync and no other fault is in force. All
// acknowledged writes are then two_site, and the other site must take over.
func (s *schedule) applyIsolated(site string, phases episode) error {
	s.exclusion.Lock()
	defer s.exclusion.Unlock()
	ctx := context.WithoutCancel(s.loadContext)
	for _, phase := range phases[:len(phases)-1] {
		if !s.waitForBothSites(isReadyForHandoff) {
			return nil
		}
		if err := s.ApplyCommands(ctx, phase...); err != nil {
			return err
		}
		if faultTime := s.recorder.GetTime(); history.Sleep(s.loadContext, isolatedFaultDuration) {
			workload.ProbeAvailability(s.procedureContext, s.recorder, s.recoveryTimeout, history.GetPeerSite(site), faultTime)
		}
	}
	return s.ApplyCommands(ctx, phases[len(phases)-1]...)
}

// runUntilRecovered calls run while the sites are in sync, and admits no other fault until they are in sync again.
// Together with another fault, a site's power loss can need the operator.
func (s *schedule) runUntilRecovered(run func() error) error {
	s.exclusion.Lock()
	defer s.exclusion.Unlock()
	if !s.waitForBothSites(isReadyForHandoff) {
		return nil
	}
	if err := run(); err != nil {
		return err
	}
	s.waitForBothSites(history.IsRecovered)
	return nil
}

// isReadyForHandoff also requires the witness, because a site that has not yet reconnected to a restarted one reports in_sync.
func isReadyForHandoff(status client.SiteStatus) bool {
	return history.IsRecovered(status) && status.WitnessReachable
}

// waitForBothSites returns false if the workload ends before isExpected accepts a status of each site.
func (s *schedule) waitForBothSites(isExpected func(client.SiteStatus) bool) bool {
	for _, site := range history.Sites {
		if s.recorder.WaitForStatus(s.loadContext, site, isExpected) != nil {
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
