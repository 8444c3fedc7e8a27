package injector

import (
	"math/rand/v2"

	"serafin.example/store/internal/dev/history"
)

// episode is a sequence of phases, each of which is a list of commands. The last phase lifts the fault.
type episode [][]string

func pickUniform[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func newKillEpisode(target string) episode { return episode{{"kill " + target}, {"start " + target}} }

func newPauseEpisode(target string) episode {
	return episode{{"pause " + target}, {"resume " + target}}
}

func newWipeEpisode(target string) episode { return episode{{"wipe " + target}, {"start " + target}} }

func newRollbackEpisode(target string) episode {
	return episode{{"snapshot " + target}, {"rollback " + target}, {"start " + target}}
}

func newUnmountEpisode(target string) episode {
	return episode{{"unmount " + target, "start " + target}, {"remount " + target, "start " + target}}
}

func drawNodeEpisode(random *rand.Rand, node string) episode {
	shutdown := episode{{"terminate " + node}, {"kill " + node, "start " + node}}
	return pickUniform(random, newKillEpisode(node), newPauseEpisode(node), newWipeEpisode(node), newRollbackEpisode(node), newUnmountEpisode(node), shutdown)
}

func drawSiteEpisode(random *rand.Rand, site string) episode {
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
		episode{{witnessCut}},
		episode{{witnessCut + oneWay}, {"cut " + peer + " " + site + oneWay}},
		episode{{linkCut}, {"heal", "hold bulk"}},
	), []string{"heal"})
}

func drawWitnessEpisode(random *rand.Rand) episode {
	return pickUniform(random, newKillEpisode(history.Witness), newPauseEpisode(history.Witness), newWipeEpisode(history.Witness),
		newRollbackEpisode(history.Witness), newUnmountEpisode(history.Witness))
}
