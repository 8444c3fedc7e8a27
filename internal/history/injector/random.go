package injector

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/history"
)

const (
	// A fault lasts from minFaultDuration, which is below every failure detector's timeout, to
	// maxFaultDuration, which is beyond every handoff.
	minFaultDuration, maxFaultDuration = 200 * time.Millisecond, 8 * time.Second
	// meanGap is the mean time between two faults of one track.
	meanGap = 8 * time.Second
)

// episode is a sequence of phases with a random time between them. The last phase lifts the fault.
type episode [][]string

// track is a series of episodes. The tracks run independently, so their faults overlap.
type track struct {
	drawEpisode func(*rand.Rand) episode
	// site is set if the site must be repaired before each episode.
	site string
}

// InjectRandomFaults applies overlapping faults until ctx ends, and lifts them before it returns. seed
// determines the faults of each track and their durations.
//
// The faults stay within the promises: a site loses one disk at a time, and the next only after its
// repair. The witness is never rolled back.
func (i *Injector) InjectRandomFaults(ctx context.Context, seed uint64) error {
	tracks := []track{{drawEpisode: drawSiteEpisode}, {drawEpisode: drawLinkEpisode}, {drawEpisode: drawWitnessEpisode}}
	for _, site := range history.Sites {
		nodes := i.recorder.ListNodes(site)
		tracks = append(tracks, track{site: site, drawEpisode: func(random *rand.Rand) episode {
			return drawNodeEpisode(random, nodes[random.IntN(len(nodes))].Name)
		}})
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, current := range tracks {
		group.Go(func() error { return i.runTrack(ctx, current, rand.New(rand.NewPCG(seed, uint64(index+1)))) })
	}
	return group.Wait()
}

func (i *Injector) runTrack(ctx context.Context, current track, random *rand.Rand) error {
	for history.Sleep(ctx, drawDuration(random, 0, 2*meanGap)) {
		if current.site != "" && i.recorder.WaitForStatus(ctx, current.site, history.IsRepaired) != nil {
			break
		}
		for index, phase := range current.drawEpisode(random) {
			if index > 0 {
				history.Sleep(ctx, drawDuration(random, minFaultDuration, maxFaultDuration))
			}
			if err := i.ApplyCommands(context.WithoutCancel(ctx), phase...); err != nil {
				return err
			}
		}
	}
	return nil
}

// drawDuration favors short durations, which end a fault in the middle of the reaction to it.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	fraction := random.Float64()
	if minimum > 0 {
		fraction *= fraction
	}
	return minimum + time.Duration(fraction*float64(maximum-minimum))
}

func pickUniform[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func newKillEpisode(target string) episode { return episode{{"kill " + target}, {"start " + target}} }

func newPauseEpisode(target string) episode {
	return episode{{"pause " + target}, {"resume " + target}}
}

func newWipeEpisode(target string) episode { return episode{{"wipe " + target}, {"start " + target}} }

func drawNodeEpisode(random *rand.Rand, node string) episode {
	rollback := episode{{"snapshot " + node}, {"rollback " + node}, {"start " + node}}
	return pickUniform(random, newKillEpisode(node), newPauseEpisode(node), newWipeEpisode(node), rollback)
}

func drawSiteEpisode(random *rand.Rand) episode {
	site := pickUniform(random, history.Sites...)
	peer := history.GetPeerSite(site)
	return pickUniform(random,
		newKillEpisode(site), newKillEpisode(site), newPauseEpisode(site), newPauseEpisode(site),
		episode{{"kill " + site}, {"start " + site}, {"kill " + peer}, {"start " + peer}},
		episode{{"kill " + site}, {"kill " + peer, "start " + site}, {"start " + peer}},
	)
}

func drawLinkEpisode(random *rand.Rand) episode {
	site := pickUniform(random, history.Sites...)
	peer := history.GetPeerSite(site)
	linkCut, witnessCut := "cut "+site+" "+peer, "cut "+site+" witness"
	const oneWay = " --one-way"
	return append(pickUniform(random,
		episode{{linkCut}},
		episode{{linkCut + oneWay}},
		episode{{linkCut, witnessCut}},
		episode{{linkCut}, {witnessCut}},
		episode{{witnessCut}, {linkCut}},
		episode{{linkCut + oneWay, witnessCut + oneWay}},
		episode{{linkCut, "cut witness " + site + oneWay}},
		episode{{linkCut, witnessCut, "cut " + peer + " witness"}},
		episode{{linkCut}, {"heal"}, {linkCut}},
		episode{{"hold bulk"}},
	), []string{"heal"})
}

func drawWitnessEpisode(random *rand.Rand) episode {
	return pickUniform(random, newKillEpisode(history.Witness), newPauseEpisode(history.Witness), newWipeEpisode(history.Witness))
}
