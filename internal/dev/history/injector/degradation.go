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
