package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
)

var allNodeNames = []string{"a1", "a2", "a3", "b1", "b2", "b3"}

// newCreateByHash names document without carrying it.
func (f *fixture) newCreateByHash(document history.File) scenario.AttemptFunc {
	request := f.Recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files = workload.NewParties(len(signerIDs)), []history.File{document}
	return f.NewWrite("", request)
}

// requireEveryShardConfirms creates enough envelopes to reach each shard.
func (f *fixture) requireEveryShardConfirms(site string) {
	f.t.Helper()
	const createCount = 100
	for _, create := range f.SendConcurrently(site, createCount, func(int) scenario.AttemptFunc { return f.NewCreate(history.NewFile(100)) }) {
		require.Equal(f.t, client.TwoSite, create.Durability)
	}
}

// requireRetryable sends each of attempts once to each site, in order.
func (f *fixture) requireRetryable(attempts ...scenario.AttemptFunc) {
	f.t.Helper()
	for _, attempt := range attempts {
		for _, site := range history.Sites {
			operation := f.SendOnce(site, attempt)
			require.True(f.t, operation.IsRetryable(), "%s", operation)
		}
	}
}

// waitUntilAttached returns once site a confirms steps through the logs of all its shards again.
func (f *fixture) waitUntilAttached() {
	f.t.Helper()
	f.WaitUntil("no shard of site a is detached", func() error {
		// The exit status only says that the cluster is not healthy.
		output, _ := f.runCommand("status", "--json")
		var report diagnostics.Report
		if err := json.NewDecoder(strings.NewReader(output)).Decode(&report); err != nil {
			return err
		}
		if shards := report.Sites[0].Shards; shards.Led < report.ShardCount || shards.Detached > 0 {
			return fmt.Errorf("the shards are %+v", shards)
		}
		return nil
	})
}

func TestLostFileBlocksNoLog(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("kill b")
	f.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver == status.ShardsTotal })
	document := history.NewFile(scenario.SmallFileSize)
	id := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.DamageCopies(document, scenario.CorruptCopy, allNodeNames[:3]...)
	f.InjectFaults("start b")
	f.WaitForStatus("b", "has missed the file", func(status client.SiteStatus) bool { return status.FilesLost == 1 })
	f.waitUntilAttached()
	for range 2 {
		f.requireRetryable(f.NewAction(id, client.StepView))
		f.requireEveryShardConfirms("a")
		for _, site := range history.Sites {
			f.WaitUntil("site "+site+" accepts the loss", func() error {
				_, err := f.runCommand("site", "accept-lost-files", site)
				return err
			})
		}
	}
	f.WaitForSuccess("b", f.NewUpload(document))
	f.signEnvelopes("a", []string{id}, signerIDs...)
	f.requireRecovery()
}

// If the home has checked the file within the last second, the peer's gate is the first to find the damage.
func TestGatePassesALostFileWithoutConfirmingIt(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("kill b")
	document := history.NewFile(scenario.SmallFileSize)
	f.WaitForSuccess("a", f.NewUpload(document))
	f.InjectFaults("hold bulk", "start b")
	f.waitUntilAttached()
	f.DamageCopies(document, scenario.CorruptCopy, allNodeNames[:3]...)
	create := f.newCreateByHash(document)
	require.NotEqual(t, client.TwoSite, f.SendOnce("a", create).Durability)
	f.InjectFaults("heal")
	f.requireEveryShardConfirms("a")
	f.requireRetryable(create, f.NewDownload(document))

	f.WaitForSuccess("a", f.NewUpload(document))
	require.Equal(t, client.TwoSite, f.WaitForSuccess("a", create).Durability)
	f.requireRecovery()
}

func TestReferencedFileWithoutACopyIsUnavailable(t *testing.T) {
	f := startFixture(t)
	document := history.NewFile(scenario.SmallFileSize)
	id := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	earlierView := f.NewAction(id, client.StepView)
	f.WaitForSuccess("a", earlierView)
	f.DamageCopies(document, scenario.CorruptCopy, allNodeNames...)
	attempts := []scenario.AttemptFunc{f.NewDownload(document), f.newSignature(id, signerIDs[0]), earlierView, f.newCreateByHash(document), f.NewRead(id)}
	f.requireRetryable(attempts...)
	require.Equal(t, http.StatusNotFound, f.WaitForAnswer("a", f.NewDownload(history.NewFile(100))).Status)

	// Only site b remembers the loss, and no pack or index shows that the file ever existed.
	f.InjectFaults("stop a", "stop b")
	f.removeFileStores("a")
	f.removeFileStores("b")
	f.damageDiskFiles("a", "lost-files", flipBitAt(3))
	f.InjectFaults("start b")
	f.WaitUntilRepaired("b")
	f.InjectFaults("start a")
	f.WaitUntilRepaired("a")
	f.requireRetryable(attempts[1:]...)
	f.requireRetryable(attempts[0])

	f.WaitForSuccess("b", f.NewUpload(document))
	for _, attempt := range attempts {
		f.WaitForSuccess("a", attempt)
	}
	f.requireRecovery()
}

func TestSealVerifiesTheBytesOfEveryFile(t *testing.T) {
	f := startFixture(t)
	document := history.NewFile(scenario.SmallFileSize)
	id := f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	f.signEnvelopes("a", []string{id}, signerIDs[0])
	f.DamageCopies(document, scenario.CorruptCopy, allNodeNames...)
	lastSignature := f.newSignature(id, signerIDs[1])
	f.requireRetryable(lastSignature)

	f.WaitForSuccess("a", f.NewUpload(document))
	require.Equal(t, client.StatusCompleted, f.WaitForSuccess("a", lastSignature).Result.Status)
	f.requireRecovery()
}
