package recovery

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The restarted nodes cannot rule out that a2 has the only copy, so the rebuilt site waits until a2 is given up.
func TestRebuildWithALostFileFinishesOnceTheDeadNodeIsGivenUp(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ReplaceAfter = 3 * time.Second })
	document := history.NewFile(scenario.SmallFileSize)
	f.WaitForSuccess("a", f.NewCreate(document))
	f.DamageCopies(document, scenario.CorruptCopy, allNodeNames...)
	acceptLoss := func() {
		for _, site := range history.Sites {
			f.WaitForStatus(site, "is in sync without the file", func(status client.SiteStatus) bool {
				for _, acceptingSite := range history.Sites {
					_, _ = f.runCommand("site", "accept-lost-files", acceptingSite) // The next poll repeats it.
				}
				return status.State == client.StateInSync && status.FilesLost == 0
			})
		}
	}
	f.WaitForStatus("a", "has missed the file", func(status client.SiteStatus) bool {
		f.SendOnce("a", f.NewDownload(document))
		return status.FilesLost == 1
	})
	acceptLoss()
	f.InjectFaults("kill a", "start a1", "start a3")
	f.WaitForSuccess("a", f.NewCreate(history.NewFile(scenario.SmallFileSize))) // A repeated attempt stores no further file.
	acceptLoss()
	f.InjectFaults("wipe b", "start b")
	f.WaitForStatus("b", "lacks only the lost file", func(status client.SiteStatus) bool {
		return status.ShardsUnavailable == 0 && status.FilesStored == 1 && status.State == client.StateCatchingUp
	})
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, _ := f.runCommand("status") // The assertions cover a failure of the command.
		output = strings.Join(strings.Fields(output), " ")
		assert.Regexp(collect, `Site b waits for files.* down at site a: a2\.`, output)
		assert.Regexp(collect, "'serafin node decommission --confirm-data-loss NODE'.*permanently loses", output)
	}, testcluster.Timeout, 200*time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	_, err := devcluster.AddNode(ctx, f.Directory, "a", "rack=r2")
	require.NoError(t, err)
	output, err := exec.CommandContext(ctx, testcluster.GetExecutable(t), "node", "decommission", "--dir", f.Directory, "--confirm-data-loss", "a2").CombinedOutput()
	require.NoError(t, err, "%s", output)
	acceptLoss()
}
