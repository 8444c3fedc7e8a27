package virtual

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

const shortGracePeriod = 20 * time.Second

func useShortGracePeriod(options *testcluster.Options) {
	options.FileGracePeriod, options.GCInterval = shortGracePeriod, 5*time.Second
}

func checkNotFound(download *history.Operation) error {
	if download.Status != http.StatusNotFound {
		return fmt.Errorf("%s", download)
	}
	return nil
}

func TestRestoredDisksDoNotReviveAPurgedFile(t *testing.T) {
	for name, faults := range map[string]struct{ beforePurge, afterDelete []string }{
		"two data directories":               {nil, []string{"rollback a1", "rollback a2"}},
		"three data directories":             {nil, []string{"rollback a"}},
		"two machines":                       {nil, []string{"restore a1", "restore a2"}},
		"three machines":                     {nil, []string{"restore a"}},
		"data directory and a missed delete": {[]string{"stop a2"}, []string{"rollback a1"}},
		"machine and a missed delete":        {[]string{"stop a2"}, []string{"restore a1"}},
		"two remounted disks":                {[]string{"unmount a1", "unmount a2", "start a"}, []string{"remount a1", "remount a2"}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				purged, referenced := history.NewFile(scenario.SmallFileSize), history.NewFile(scenario.SmallFileSize)
				s.WaitForSuccess("a", s.NewCreate(referenced))
				envelopeID := s.WaitForSuccess("a", s.NewCreate(purged)).EnvelopeID
				s.WaitForSuccess("a", s.NewAction(envelopeID, client.StepVoid))
				s.WaitUntilHealthy()
				s.InjectFaults("snapshot a")
				s.InjectFaults(faults.beforePurge...)
				s.WaitForSuccess("a3", s.NewPurge(envelopeID))
				s.WaitUntil("both sites have deleted the file", func() error { return checkNotFound(s.SendOnce("a3", s.NewDownload(purged))) })

				s.InjectFaults(faults.afterDelete...)
				s.InjectFaults("start a")
				checkPurged := func() (err error) {
					for _, target := range []string{"a1", "a2", "a3", "b"} {
						download := s.SendOnce(target, s.NewDownload(purged))
						require.NotEqual(t, http.StatusOK, download.Status, "%s serves the purged file", target)
						err = errors.Join(err, checkNotFound(download))
					}
					return err
				}
				if slices.Contains(faults.afterDelete, "restore a") || slices.Contains(faults.afterDelete, "restore a2") {
					// Nothing shows that a quorum of restored machines has accepted no envelope in isolation.
					s.WaitUntil("site a is recovered", func() error {
						_ = checkPurged() // 503 is correct until the site is recovered.
						return recoverSiteA(t, s, false, true)
					})
				}
				for _, restart := range [][]string{nil, {"kill a", "start a"}} {
					s.InjectFaults(restart...)
					s.WaitForSuccess("a", func(target history.Target) *history.Operation {
						_ = checkPurged() // 503 is correct until the grace period has ended.
						return s.NewDownload(referenced)(target)
					})
					s.WaitUntilHealthy()
				}
				s.WaitUntil("the file is unknown again", checkPurged)
			}, useShortGracePeriod)
		})
	}
}

func TestRestoredSiteKeepsTheLastCopiesOfFiles(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		uploaded, referenced := history.NewFile(scenario.SmallFileSize), history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewCreate(referenced))
		s.WaitForSuccess("a", s.NewUpload(uploaded))
		s.WaitUntilHealthy()
		s.InjectFaults("snapshot a")
		s.ViewEnvelope("a", s.WaitForSuccess("a", s.NewCreate(referenced)).EnvelopeID)
		s.InjectFaults("rollback a", "start a")
		s.WaitUntilHealthy()
		s.WaitForSuccess("a", s.NewDownload(uploaded))

		s.InjectFaults("kill b")
		s.WaitForSuccess("a", s.NewDownload(referenced))
		require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, s.SendOnce("a", s.NewDownload(uploaded)).Status)

		s.InjectFaults("wipe b", "start b")
		s.WaitUntilHealthy()
		for _, site := range history.Sites {
			require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, s.SendOnce(site, s.NewDownload(uploaded)).Status, site)
		}
		s.WaitForSuccess("a", s.NewUpload(uploaded))
		s.WaitForSuccess("a", s.NewDownload(uploaded))
		s.InjectFaults("kill a")
		s.WaitForSuccess("b", s.NewDownload(referenced))
	})
}

// Until then, each download of the file asks the peer site or the shards.
func TestCleanupConfirmsRestoredCopiesOfReferencedFiles(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		time.Sleep(2 * shortGracePeriod) // The file leaves the queues of candidates.
		s.InjectFaults("snapshot a1")
		s.CreateEnvelope("a")
		s.InjectFaults("rollback a1", "start a1")
		s.WaitUntilHealthy()
		time.Sleep(2 * shortGracePeriod)
		s.InjectFaults("stop a1")
		require.NoError(t, s.Virtual.AccessDisks("a1", func(disk vfs.FS) error {
			clone, directory := vfs.NewMem(), virtualcluster.DataDirectory+"/files"
			_, err := vfs.Clone(disk, clone, directory, directory)
			require.NoError(t, err)
			packs, err := pack.Open(pack.Options{FS: clone, Directory: directory})
			require.NoError(t, err)
			_, lastKey := pack.GetBucketRange(ids.FileGroupCount-1, pack.BucketCount-1)
			copies, err := packs.ListCopies(ids.FileKey{}, lastKey, 100)
			require.NotEmpty(t, copies)
			for _, held := range copies {
				require.True(t, held.Origin.IsConfirmed(), "file %s has origin %d", held.Key.GetHash(), held.Origin)
			}
			return errors.Join(err, packs.Close())
		}))
	}, useShortGracePeriod)
}
