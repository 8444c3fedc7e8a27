package recovery

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/testcluster"
)

// createLargeRecords creates envelopes with 45 KB of random metadata at site a. The requests are not recorded.
func (f *fixture) createLargeRecords(count int) {
	siteClient := f.NewSiteClient("a")
	var creates errgroup.Group
	creates.SetLimit(16)
	for range count {
		creates.Go(func() error {
			metadata, value := map[string]string{}, make([]byte, 750)
			for index := range 45 {
				_, _ = rand.Read(value) // It cannot fail.
				metadata[fmt.Sprint("field", index)] = base64.StdEncoding.EncodeToString(value)
			}
			_, err := siteClient.CreateEnvelope(f.t.Context(), client.CreateRequest{
				Parties: workload.NewParties(1), Documents: []client.File{client.NewFile("document", []byte("lease"))}, Metadata: metadata,
			})
			return err
		})
	}
	require.NoError(f.t, creates.Wait())
}

func TestQuarantineNeedsNoSpaceForASecondCopy(t *testing.T) {
	t.Parallel()
	const shardCount = 12
	for name, makeDiskOld := range map[string]func(*fixture){
		"returned disk": func(f *fixture) {
			f.restartInTurn("a3") // Its flush brings the DB to the threshold of a compaction.
			f.InjectFaults("stop a3", "unmount a3", "start a3")
			f.WaitUntilHealthy()
			f.InjectFaults("remount a3")
		},
		"restored site": func(f *fixture) {
			f.InjectFaults("stop a", "snapshot a", "start a")
			f.createEnvelopes("a", 200)
			f.InjectFaults("rollback a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			executable := testcluster.GetCopiedDiskExecutable(t, testcluster.SmallDiskReserveBytes+5<<20)
			launcher := testcluster.NewLauncher(t, testcluster.GetExecutable(t))
			f := startFixture(t, func(options *testcluster.Options) { options.Executable, options.ShardCount = launcher.Path, shardCount })
			f.createEnvelopes("a", 12)
			f.createLargeRecords(1200)
			makeDiskOld(f)
			launcher.SetExecutable(executable, "a3")
			f.InjectFaults("start a")
			f.WaitUntil("a3 has merged its replicas", func() error {
				log, err := os.ReadFile(filepath.Join(f.Directory, "logs", "a3.log"))
				require.NoError(t, err)
				require.False(t, strings.Contains(string(log), "no space left on device"), "a3 has filled its disk")
				if count := strings.Count(string(log), "merged a quarantined replica"); count < shardCount {
					return fmt.Errorf("%d are merged, and %d bytes are free", count, f.GetFreeBytes("a3"))
				}
				return nil
			})
			f.RemoveFiller("a3")
			f.WaitUntilHealthy()
			f.requireServed("a")
		})
	}
}
