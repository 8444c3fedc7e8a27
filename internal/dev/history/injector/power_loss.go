package injector

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
)

const (
	// One in episodesPerPowerLoss episodes of a node or the witness is a power loss.
	episodesPerPowerLoss = 6
	// The gaps of a staggered boot add up to at most maxBootDuration. In one of bootsPerLongGap, one gap is
	// longBootGap instead, in which a site that lacks too many machines fences itself.
	maxBootDuration, longBootGap, bootsPerLongGap = 12 * time.Second, 40 * time.Second, 4
)

// invalidateAnchor gives the anchor file of the process of dataDirectory a new inode. The process treats that like
// a new boot id: its disk may lack its last writes.
func (i *Injector) invalidateAnchor(dataDirectory string) error {
	path := filepath.Join(i.directory, "config", filepath.Base(dataDirectory), config.AnchorFileName)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := copyPath(path, path+snapshotSuffix); err != nil {
		return err
	}
	return os.Rename(path+snapshotSuffix, path)
}

// drawPowerLossOr returns a power loss of target, or else phases. Without LosesPower it draws no number.
func (s *schedule) drawPowerLossOr(random *rand.Rand, target string, phases episode) episode {
	if s.LosesPower && random.IntN(episodesPerPowerLoss) == 0 {
		return newPowerLossEpisode(target)
	}
	return phases
}

// InjectStaggeredBoot cuts the power of site, and starts its nodes one by one. Once ctx has ended, it starts the rest at once.
func (i *Injector) InjectStaggeredBoot(ctx context.Context, random *rand.Rand, site string) error {
	commandContext, nodes := context.WithoutCancel(ctx), i.shuffleNodes(random, site)
	if err := i.ApplyCommands(commandContext, "power-off "+site); err != nil {
		return err
	}
	i.splitSiteFault(site)
	longGapIndex := random.IntN(bootsPerLongGap * len(nodes))
	for index, node := range nodes {
		gap := drawDuration(random, 0, maxBootDuration/time.Duration(len(nodes)))
		if index == longGapIndex {
			gap = longBootGap
		}
		history.Sleep(ctx, gap)
		if err := i.ApplyCommands(commandContext, "start "+node); err != nil {
			return err
		}
	}
	return nil
}

// powerOffSite cuts the power of site, or of the whole cluster. Half of the cuts end in a staggered boot.
func (s *schedule) powerOffSite(random *rand.Rand, site string) error {
	if random.IntN(2) == 0 {
		return s.InjectStaggeredBoot(s.loadContext, random, site)
	}
	peer := history.GetPeerSite(site)
	return s.applyEpisode(random, pickUniform(random,
		episode{{"power-off " + site}, {"start " + site}},
		episode{{"power-off witness", "kill " + site, "power-off " + peer, "power-off " + site}, {"start witness", "start " + site, "start " + peer}},
	))
}
