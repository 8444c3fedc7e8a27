package injector

import (
	"math/rand/v2"

	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
)

// drawDegradationEpisode cuts some routes of node, which is in site.
func drawDegradationEpisode(random *rand.Rand, site, node string) episode {
	peer := history.GetPeerSite(site)
	linkCut, witnessCut := "cut "+node+" "+peer, "cut "+node+" "+history.Witness
	return append(pickUniform(random,
		episode{{linkCut}},
		episode{{witnessCut}},
		episode{{linkCut, witnessCut}},
		episode{{linkCut + " " + devcluster.OneWayFlag}},
		episode{{"cut " + peer + " " + node + " " + devcluster.OneWayFlag}},
	), []string{"heal"})
}

// slowNode keeps every round trip below the second of silence after which a node counts as down, so no check excuses it.
func (s *schedule) slowNode(random *rand.Rand) error {
	node := pickUniform(random, s.recorder.ListNodes(pickUniform(random, history.Sites...))...).Name
	flags := pickUniform(random,
		"--delay "+pickUniform(random, "10ms", "50ms", "100ms"),
		"--bandwidth-mbit "+pickUniform(random, "50", "200"),
		"--cpu-share 0.2 --cpu-period "+pickUniform(random, "100ms", "500ms"))
	return s.applyShared(random, episode{{"slow " + node + " " + flags}, {"heal"}})
}
