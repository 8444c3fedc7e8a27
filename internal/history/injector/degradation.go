package injector

import (
	"math/rand/v2"

	"serafin.example/store/internal/devcluster"
	"serafin.example/store/internal/history"
)

// drawDegradationEpisode slows node, which is in site, or cuts some of its routes.
func drawDegradationEpisode(random *rand.Rand, site, node string) episode {
	peer := history.GetPeerSite(site)
	delay := "slow " + node + " --delay " + pickUniform(random, "10ms", "50ms", "200ms", "700ms")
	bandwidth := "slow " + node + " --bandwidth-mbit " + pickUniform(random, "2", "20", "200")
	cpuShare := "slow " + node + " --cpu-share " + pickUniform(random, "0.02", "0.2", "0.5")
	linkCut, witnessCut := "cut "+node+" "+peer, "cut "+node+" "+history.Witness
	return append(pickUniform(random,
		episode{{delay}},
		episode{{bandwidth}},
		episode{{cpuShare}},
		episode{{delay, bandwidth, cpuShare}},
		episode{{delay}, {linkCut}},
		episode{{linkCut}},
		episode{{witnessCut}},
		episode{{linkCut, witnessCut}},
		episode{{linkCut + " " + devcluster.OneWayFlag}},
		episode{{"cut " + peer + " " + node + " " + devcluster.OneWayFlag}},
	), []string{"heal"})
}
