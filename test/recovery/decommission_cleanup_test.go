package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The grace period is shorter than the delay between the handoff of a misplaced file and its deletion.
func TestDecommissionEndsIfCleanupDeletesTheHandedOffFiles(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) {
		options.NodesPerSite, options.ReplaceAfter = 4, 3*time.Second
		options.FileGracePeriod, options.GCInterval = time.Second, 300*time.Millisecond
	})
	envelopeIDs := f.createEnvelopes("a", 24)
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill a4")
	f.SendConcurrently("a", len(envelopeIDs), func(index int) scenario.AttemptFunc { return f.NewPurge(envelopeIDs[index]) })
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	f.WaitUntil("a4 is in no file group", func() error {
		if site, err := nodeClient.ListNodes(t.Context(), ids.SiteA); err != nil || site.FindNode(ids.NewNodeID(ids.SiteA, 4)).FileGroupCount > 0 {
			return errors.Join(err, errors.New("a4 may be in a file group"))
		}
		return nil
	})

	f.InjectFaults("start a4")
	f.WaitForSuccess("a4", f.NewUpload(history.NewFile(scenario.SmallFileSize)))
	f.removeHolder(func(admin.DecommissionProgress) {})
}
