package injector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/placement"
)

const (
	// The episodes of one round start within maxEpisodeOffset.
	maxEpisodeOffset = 3 * time.Second
	// One in roundsPerRebuild rounds wipes a whole site, and has no other fault.
	roundsPerRebuild = 10
	// The delays keep every round trip below the second of silence after which a process counts as down.
	maxLinkDelayMilliseconds, maxSlowdownMilliseconds = 100, 100
)

// InjectToleratedFaults applies roundCount rounds of overlapping faults to a virtual cluster. Unlike those of
// InjectRandomFaults they stay within the fault model, so both sites must recover from each round within
// recoveryTimeout and without an operator. seed determines the faults and their durations.
// waitForWitness ends each round. It must return once the witness can grant, which in_sync does not imply.
func (i *Injector) InjectToleratedFaults(ctx context.Context, seed uint64, roundCount int, recoveryTimeout time.Duration, waitForWitness func()) error {
	random := rand.New(rand.NewPCG(seed, 0))
	for range roundCount {
		var group errgroup.Group
		for _, phases := range i.drawRound(random) {
			delays := drawPhaseDelays(random, len(phases))
			group.Go(func() error { return i.applyPhases(ctx, phases, delays) })
		}
		if err := group.Wait(); err != nil || !i.recorder.WaitForRecovery(ctx, recoveryTimeout) {
			return err
		}
		waitForWitness()
	}
	return nil
}

// drawPhaseDelays returns the time before each phase. Half of the faults outlast the allowances of the timing checks.
func drawPhaseDelays(random *rand.Rand, phaseCount int) []time.Duration {
	delays := []time.Duration{drawDuration(random, 0, maxEpisodeOffset)}
	for len(delays) < phaseCount {
		delays = append(delays, pickUniform(random,
			drawDuration(random, time.Millisecond, maxFaultDuration/2), drawDuration(random, maxFaultDuration/2, maxFaultDuration)))
	}
	return delays
}

func (i *Injector) applyPhases(ctx context.Context, phases episode, delays []time.Duration) error {
	for index, phase := range phases {
		history.Sleep(ctx, delays[index])
		if err := i.ApplyCommands(ctx, phase...); err != nil {
			return err
		}
	}
	return nil
}

func (i *Injector) drawRound(random *rand.Rand) []episode {
	if random.IntN(roundsPerRebuild) == 0 {
		return []episode{newWipeEpisode(pickUniform(random, history.Sites...))}
	}
	return pickUniform(random, i.drawRoutineRound, i.drawSiteOutageRound, i.drawLinkOutageRound)(random)
}

// drawRoutineRound fails one machine per site, or two of a large site, and may fail the witness or delay the link.
func (i *Injector) drawRoutineRound(random *rand.Rand) []episode {
	round := []episode{
		pickUniform(random, nil, drawWitnessEpisode(random), newPowerLossEpisode(history.Witness)).replacePause(random),
		pickUniform(random, nil, episode{{fmt.Sprintf("delay a b %dms", 1+random.IntN(maxLinkDelayMilliseconds))}, {"heal"}}),
	}
	for _, site := range history.Sites {
		if placement.GetGroupSize(len(i.recorder.ListNodes(site))) < placement.LargeGroupSize {
			round = append(round, i.drawMachineEpisode(random, site))
			continue
		}
		for _, node := range i.shuffleNodes(random, site)[:2] {
			round = append(round, pickUniform(random, drawNodeEpisode(random, node), newPowerLossEpisode(node)).replacePause(random))
		}
	}
	return round
}

// drawSiteOutageRound fails a site, whose machines return together or one by one, and may fail a machine of the other site.
func (i *Injector) drawSiteOutageRound(random *rand.Rand) []episode {
	site := pickUniform(random, history.Sites...)
	command := pickUniform(random, "kill ", "power-off ")
	outage := episode{{command + site}}
	if random.IntN(2) == 0 {
		// The checker takes a fault of a site to be in force until the whole site starts.
		nodes := i.shuffleNodes(random, site)
		outage = episode{nil, {"start " + nodes[0]}, {"start " + nodes[1]}}
		for _, node := range nodes {
			outage[0] = append(outage[0], command+node)
		}
	}
	return []episode{append(outage, []string{"start " + site}), pickUniform(random, nil, i.drawMachineEpisode(random, history.GetPeerSite(site)))}
}

// drawLinkOutageRound fails routes between the sites and the witness, and may fail one machine.
func (i *Injector) drawLinkOutageRound(random *rand.Rand) []episode {
	return []episode{drawLinkEpisode(random), pickUniform(random, nil, i.drawMachineEpisode(random, pickUniform(random, history.Sites...)))}
}

func (i *Injector) drawMachineEpisode(random *rand.Rand, site string) episode {
	nodes := i.shuffleNodes(random, site)
	partitions := ListPartitions(site, nodes)
	return pickUniform(random,
		drawNodeEpisode(random, nodes[0]), drawNodeEpisode(random, nodes[0]), drawNodeEpisode(random, nodes[0]),
		newPowerLossEpisode(nodes[0]),
		drawDegradationEpisode(random, site, nodes[0]),
		episode{pickUniform(random, partitions[:len(partitions)-1]...), {"heal"}},
	).replacePause(random)
}

func newPowerLossEpisode(target string) episode {
	return episode{{"power-off " + target}, {"start " + target}}
}

// replacePause makes the target of a pause slow instead, because the timers of a virtual process cannot be stopped.
func (e episode) replacePause(random *rand.Rand) episode {
	for _, phase := range e {
		if target, isPause := strings.CutPrefix(phase[0], "pause "); isPause {
			phase[0] = fmt.Sprintf("slow %s %dms", target, 1+random.IntN(maxSlowdownMilliseconds))
		}
	}
	return e
}
