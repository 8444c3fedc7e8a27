package injector

import (
	"math/rand/v2"
	"slices"

	"serafin.example/store/internal/domain/placement"
)

// isLargeSite reports whether the shards of site have enough replicas to lose two.
func (i *Injector) isLargeSite(site string) bool {
	return placement.GetGroupSize(len(i.recorder.ListNodes(site))) == placement.LargeGroupSize
}

// failNodePair fails two nodes of site at once. It admits no other fault, because a third node may stop a shard.
func (s *schedule) failNodePair(random *rand.Rand, site string) error {
	return s.runUntilRecovered(func() error {
		if !s.isLargeSite(site) {
			return nil
		}
		phases := make(episode, 2)
		for _, node := range s.shuffleNodes(random, site)[:2] {
			for index, phase := range s.drawPowerLossOr(random, node, pickUniform(random, newKillEpisode(node), newPauseEpisode(node), newWipeEpisode(node))) {
				phases[index] = slices.Concat(phases[index], phase)
			}
		}
		return s.applyEpisode(random, phases)
	})
}
