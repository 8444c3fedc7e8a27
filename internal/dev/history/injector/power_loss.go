package injector

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
)

// One in episodesPerPowerLoss episodes of a node or the witness is a power loss.
const episodesPerPowerLoss = 6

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

// powerOffSite cuts the power of site, or of the whole cluster.
func (s *schedule) powerOffSite(random *rand.Rand, site string) error {
	peer := history.GetPeerSite(site)
	return s.applyEpisode(random, pickUniform(random,
		episode{{"power-off " + site}, {"start " + site}},
		episode{{"power-off witness", "kill " + site, "power-off " + peer, "power-off " + site}, {"start witness", "start " + site, "start " + peer}},
	))
}
