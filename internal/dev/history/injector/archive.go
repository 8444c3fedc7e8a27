package injector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
)

// One in bundlesPerDamage bundles is damaged in an episode.
const bundlesPerDamage = 10

// failArchive hides the archive of one site, or damages some of its bundles and waits for their repair.
func (s *schedule) failArchive(random *rand.Rand) error {
	site, isDamage := pickUniform(random, history.Sites...), random.IntN(2) == 0
	directory := (&devcluster.Options{Directory: s.directory}).GetArchiveDirectory(site)
	return s.runShared(func() error {
		if isDamage {
			// A site that owes the files of a damaged bundle would not seed a wiped peer.
			s.siteMutex.lockShared()
			defer s.siteMutex.unlockShared()
		}
		s.recorder.AddFault(history.Fault{Kind: history.ArchiveFailure, Detail: site, Interval: history.Interval{Start: s.recorder.GetTime(), End: history.Forever}})
		defer s.endFaults("", history.ArchiveFailure)
		if isDamage {
			return s.damageBundles(rand.New(rand.NewPCG(random.Uint64(), 0)), site, directory)
		}
		if err := os.Rename(directory, directory+unmountedSuffix); err != nil {
			return err
		}
		s.waitDuringFault(random)
		return os.Rename(directory+unmountedSuffix, directory)
	})
}

func (s *schedule) damageBundles(random *rand.Rand, site, directory string) error {
	for _, path := range listFiles(directory) {
		if _, err := bundle.ParseName(filepath.Base(path)); err != nil || random.IntN(bundlesPerDamage) != 0 {
			continue
		}
		path = filepath.Join(directory, path)
		offset, err := drawOffset(random, path)
		if err == nil {
			err = pickUniform(random, FlipBit, os.Truncate, func(path string, _ int64) error { return os.Remove(path) })(path, offset)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := retryProcedure(s.procedureContext, "the repair of the archive of site "+site, func() error { return s.scrubArchive(s.procedureContext, site) }); err != nil {
		s.recorder.AddRecoveryError(err)
	}
	return nil
}

// scrubArchive fails unless all bundles of site are intact.
func (i *Injector) scrubArchive(ctx context.Context, site string) error {
	cluster, err := clusterfile.Read(filepath.Join(i.directory, clusterfile.Name))
	if err != nil {
		return err
	}
	operator, err := admin.NewArchiveOperator(cluster, site, nil, io.Discard)
	if err != nil {
		return err
	}
	status, err := operator.AuditArchive(ctx, true)
	if err == nil && status.DamagedCount > 0 {
		return fmt.Errorf("%d bundles await their repair: %s", status.DamagedCount, status.Error)
	}
	return err
}
