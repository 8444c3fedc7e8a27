package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

var seedingPattern = regexp.MustCompile(`seeding the shard from the peer site.*shard\W+(\d+)`)

// countSeededShards returns the number of shards whose seeding a node of site has logged.
func (f *fixture) countSeededShards(site string) int {
	isSeeded := map[string]bool{}
	for _, node := range f.Recorder.ListNodes(site) {
		content, err := os.ReadFile(filepath.Join(f.Directory, "logs", node.Name+".log"))
		require.NoError(f.t, err)
		for _, match := range seedingPattern.FindAllSubmatch(content, -1) {
			isSeeded[string(match[1])] = true
		}
	}
	return len(isSeeded)
}

// killMergingNode kills a1 while it merges the only copy of the signatures on the returned envelopes.
func (f *fixture) killMergingNode() (envelopeIDs []string) {
	shardCount := f.WaitForStatus("a", "answers", func(client.SiteStatus) bool { return true }).ShardsTotal
	envelopeIDs = f.signWhileAlone()
	f.InjectFaults("wipe a2", "wipe a3", "start a", "start b")
	f.WaitUntil("all shards are being seeded", func() error {
		_, err := f.GetOperator().RequestRecoveryWithDataLoss(f.t.Context(), "a")
		if count := f.countSeededShards("a"); err == nil && count < shardCount {
			return fmt.Errorf("%d of %d are", count, shardCount)
		}
		return err
	})
	f.InjectFaults("kill a1")
	return envelopeIDs
}

func TestHoldOutlastsARestartOfTheMergingNode(t *testing.T) {
	f := startFixture(t)
	f.probeEnvelopes(6*time.Second, f.killMergingNode(), "a2", "b")
	f.InjectFaults("start a1")
	f.requireRecovery()
}

func TestRecoveryGivesUpOnADeadMergingNode(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.killMergingNode()
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForStatusText("a lost group had the witness's grant")
	// The hold must end without an acknowledgement.
	for _, id := range envelopeIDs {
		f.WaitUntil("envelope "+id+" is served or reported as missing", func() error {
			if answer := f.SendOnce("a2", f.NewRead(id)); answer.IsRetryable() && !answer.IsEnvelopeMissing() {
				return fmt.Errorf("the answer is %s", answer)
			}
			return nil
		})
	}
	f.requireCommand("site", "acknowledge-loss", "a")
	for _, id := range envelopeIDs {
		f.WaitForAnswer("a2", f.NewRead(id))
	}
}
