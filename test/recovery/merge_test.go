package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// waitForFindings waits until `serafin status` has exactly the findings with expectedCodes.
func (f *fixture) waitForFindings(expectedCodes ...string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprint("the findings are ", expectedCodes), func() error {
		var report diagnostics.Report
		require.NoError(f.t, json.Unmarshal([]byte(f.requireCommand("status", "--json")), &report))
		var codes []string
		for _, finding := range report.Findings {
			codes = append(codes, finding.Code)
		}
		if slices.Sort(codes); !slices.Equal(slices.Compact(codes), expectedCodes) {
			return fmt.Errorf("they are %+v", report.Findings)
		}
		return nil
	})
}

func (f *fixture) declareDestroyed(site string) {
	f.WaitUntil("site "+site+" is declared destroyed", func() error {
		if output, err := f.runCommand("site", "declare-destroyed", site, "--confirm-data-loss"); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// grantBothSites runs orderAtA while site a has the witness's grant, and then orderAtB while site b has another,
// because the operator has wrongly confirmed an old disk in a new witness machine. Site a is paused afterwards.
func (f *fixture) grantBothSites(orderAtA, orderAtB func()) {
	f.InjectFaults("cut b witness", "snapshot witness", "cut a b")
	f.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver == status.ShardsTotal })
	orderAtA()
	f.InjectFaults("pause a", "kill witness", "rollback witness")
	f.damageAnchors("witness", os.Remove)
	f.InjectFaults("start witness", "heal")
	f.WaitUntil("site b has taken over", func() error {
		output, _ := f.runCommand("witness", "confirm-disk", "--confirm-newest-disks", "--url", f.File.GetURLs("b")[0])
		if status := f.WaitForStatus("b", "answers", func(client.SiteStatus) bool { return true }); status.ShardsTakenOver == 0 {
			return fmt.Errorf("confirm-disk printed %q", output)
		}
		return nil
	})
	orderAtB()
}

func (f *fixture) waitUntilForked(site string, attempts ...scenario.AttemptFunc) {
	f.t.Helper()
	for _, attempt := range attempts {
		f.WaitUntil("site "+site+" reports the fork", func() error {
			if answer := f.SendOnce(site, attempt); answer.Status != http.StatusServiceUnavailable || !strings.Contains(answer.Detail, "forked") {
				return fmt.Errorf("the answer is %s", answer)
			}
			return nil
		})
	}
}

// requireBranches requires that the export of a fork has exactly the records that end with the steps of receipts.
func (f *fixture) requireBranches(site, envelopeID string, receipts ...*history.Operation) {
	f.t.Helper()
	var fork merge.Fork
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCommand("fork", "export", envelopeID, "--url", f.File.GetURLs(site)[0])), &fork))
	var expected, exported []client.Hash
	for _, receipt := range receipts {
		expected = append(expected, receipt.Result.StepHash)
	}
	for _, branch := range fork.Branches {
		var record struct{ Steps []struct{ Hash client.Hash } }
		require.NoError(f.t, json.Unmarshal(branch.Record, &record))
		exported = append(exported, record.Steps[len(record.Steps)-1].Hash)
	}
	require.ElementsMatch(f.t, expected, exported)
}

func (f *fixture) resolveFork(envelopeID string, chosen *history.Operation, sites ...string) {
	f.t.Helper()
	f.requireCommand("fork", "resolve", envelopeID, chosen.Result.StepHash.String())
	for _, site := range sites {
		require.Equal(f.t, chosen.Result.StepHash, f.WaitForSuccess(site, f.NewRead(envelopeID)).Result.StepHash)
	}
}

func TestForkIsKeptAtBothSitesUntilResolved(t *testing.T) {
	f := startFixture(t)
	create := f.NewCreate(history.NewFile(scenario.SmallFileSize))
	envelopeIDs, otherID := []string{f.WaitForSuccess("a", create).EnvelopeID, f.CreateEnvelope("b")}, f.CreateEnvelope("a")
	images, signatures, seals := map[string]history.File{}, map[string][]scenario.AttemptFunc{}, map[string][]*history.Operation{}
	completeEnvelopes := func(site string) {
		images[site] = history.NewFile(scenario.SmallFileSize)
		for _, id := range envelopeIDs {
			signature := f.NewAction(id, client.StepSign, images[site])
			f.WaitForSuccess(site, signature)
			signatures[site], seals[site] = append(signatures[site], signature), append(seals[site], f.WaitForSuccess(site, f.newSignature(id, "p2")))
		}
	}
	f.grantBothSites(func() { completeEnvelopes("a") }, func() { completeEnvelopes("b") })
	f.InjectFaults("resume a")
	f.waitForFindings("envelopes_forked")

	f.InjectFaults("wipe b", "start b")
	f.WaitForRecovery()
	for _, site := range history.Sites {
		f.waitUntilForked(site, create)
		for index, id := range envelopeIDs {
			f.waitUntilForked(site, f.NewRead(id), f.NewSessionRead(id, 1), f.NewPurge(id), signatures["a"][index], signatures["b"][index])
			f.requireBranches(site, id, seals["a"][index], seals["b"][index])
			require.Contains(t, f.requireCommand("fork", "list"), id)
		}
		f.ViewEnvelope(site, otherID)
	}
	listed, _ := f.runCommand("list", "--tenant", testcluster.Tenant)
	require.Contains(t, listed, otherID)
	require.NotContains(t, listed, envelopeIDs[0])

	output, err := f.runCommand("fork", "resolve", envelopeIDs[0], strings.Repeat("0", 64))
	require.Error(t, err)
	require.Contains(t, output, "no branch")
	for index, chosenSite := range []string{"b", "a"} {
		f.resolveFork(envelopeIDs[index], seals[chosenSite][index], history.Sites...)
		for _, site := range history.Sites {
			require.Equal(t, 2, f.WaitForSuccess(site, signatures[chosenSite][index]).Result.Version)
			f.WaitForSuccess(site, f.NewDownload(images[chosenSite]))
		}
	}
	f.WaitForSuccess("b", f.NewPurge(envelopeIDs[0]))
	f.waitForFindings()
}

// createInOneShard returns the ids of count new envelopes of site a that share a shard.
func (f *fixture) createInOneShard(count int) []string {
	shardCount, byShard := f.WaitForStatus("a", "answers", func(client.SiteStatus) bool { return true }).ShardsTotal, map[ids.Shard][]string{}
	for {
		id, err := ids.ParseEnvelopeID(f.CreateEnvelope("a"))
		require.NoError(f.t, err)
		shard := id.GetShard(shardCount)
		if byShard[shard] = append(byShard[shard], id.String()); len(byShard[shard]) == count {
			return byShard[shard]
		}
	}
}

// appendLargeViews adds 3 MB to the log of an envelope's shard.
func (f *fixture) appendLargeViews(site, envelopeID string) {
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: map[string]string{}}
	for index := range 50 {
		view.Metadata[strconv.Itoa(index)] = strings.Repeat("x", 1000)
	}
	sender, err := f.NewClient().PreferSite(site)
	require.NoError(f.t, err)
	for range 60 {
		_, err := sender.ApplyAction(f.t.Context(), envelopeID, view)
		require.NoError(f.t, err)
	}
}

func TestExpressCopyDoesNotReplaceFinalSteps(t *testing.T) {
	f := startFixture(t, scenario.WithBandwidthMbit(1))
	envelopeIDs := f.createInOneShard(3)
	id := envelopeIDs[2]
	signatures := []scenario.AttemptFunc{f.newSignature(id, "p1"), f.newSignature(id, "p1")}
	signBehindBacklog := func(siteIndex int) {
		f.ViewEnvelope(history.Sites[siteIndex], envelopeIDs[siteIndex])
		f.appendLargeViews(history.Sites[siteIndex], envelopeIDs[siteIndex])
		f.WaitForSuccess(history.Sites[siteIndex], signatures[siteIndex])
	}
	f.grantBothSites(func() { signBehindBacklog(0) }, func() { signBehindBacklog(1) })
	f.InjectFaults("resume a")
	receipts := make([]*history.Operation, len(signatures))
	for index, site := range history.Sites {
		f.WaitUntil("an express copy has made the signature two_site", func() error {
			if receipts[index] = f.SendOnce(site, signatures[index]); receipts[index].Durability != client.TwoSite {
				return fmt.Errorf("the answer is %s", receipts[index])
			}
			return nil
		})
	}

	f.InjectFaults("wipe b")
	f.declareDestroyed("b")
	f.RequireRefusals("a", f.NewRead(id), signatures[1])
	f.requireBranches("a", id, receipts...)
	f.resolveFork(id, receipts[0], "a")
}

func TestReturningDiskRestoresStepsThatNoOtherCopyHas(t *testing.T) {
	f := startFixture(t)
	envelopeIDs, upload := append(f.createEnvelopes("a", 20), f.createEnvelopes("b", 20)...), history.NewFile(scenario.SmallFileSize)
	f.InjectFaults("kill b")
	create := f.NewCreate(history.NewFile(scenario.SmallFileSize))
	created := f.WaitForSuccess("a", create)
	f.signEnvelopes("a", append(envelopeIDs, created.EnvelopeID), signerIDs...)
	f.WaitForSuccess("a", f.NewUpload(upload))
	f.InjectFaults("kill a", "unmount a1", "wipe a2", "wipe a3", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForFindings("steps_lost")

	f.InjectFaults("kill a1", "remount a1", "start a1")
	f.WaitUntilRepaired("a")
	f.waitForFindings("steps_lost")
	for _, site := range history.Sites {
		require.Equal(t, created.EnvelopeID, f.WaitForSuccess(site, create).EnvelopeID)
		f.requireCommand("site", "acknowledge-loss", site)
	}
	f.waitForFindings()
	f.requireRecovery()
	require.Empty(t, f.findDiskFiles("a1", "quarantine/*/*"))
	f.InjectFaults("kill a")
	f.WaitForSuccess("b", f.NewDownload(upload))
	f.requireServed("b")
}

func TestOneDiskRestoresBothOriginsAndPurges(t *testing.T) {
	f := startFixture(t)
	f.StartLoad()
	purgedIDs := append(f.createEnvelopes("a", 4), f.createEnvelopes("b", 4)...)
	f.signEnvelopes("a", purgedIDs, signerIDs...)
	f.SendConcurrently("a", len(purgedIDs), func(index int) scenario.AttemptFunc { return f.NewPurge(purgedIDs[index]) })
	f.WaitForActions(client.TwoSite, "a", "b")
	f.StopLoad()
	f.WaitForRecovery()
	f.InjectFaults("kill a", "wipe b", "wipe a2", "wipe a3", "start a")
	f.declareDestroyed("b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireServed("a")
	f.InjectFaults("start b")
	f.requireRecovery()
	for _, id := range purgedIDs {
		require.Equal(t, http.StatusGone, f.WaitForAnswer("b", f.NewRead(id)).Status)
	}
}

func TestStepsInFlightAtFailuresDoNotFork(t *testing.T) {
	f := startFixture(t)
	f.StartLoad()
	f.WaitForActions(client.TwoSite, "a", "b")
	f.InjectFaults("snapshot b2", "kill b")
	f.WaitForActions(client.SingleSite, "a")
	f.StopLoad()
	f.WaitUntilRepaired("a")
	f.InjectFaults("kill a", "wipe a2", "wipe a3", "start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.WaitForRecovery()
	f.InjectFaults("wipe b", "start b")
	f.WaitForRecovery()
	f.InjectFaults("rollback b2", "start b2")
	f.WaitForRecovery()
	require.Contains(t, f.requireCommand("fork", "list"), "No envelope is forked")
	f.requireRecovery()
}

func TestDamagedReplicasAreKeptWhileLossIsUnacknowledged(t *testing.T) {
	const gracePeriod = time.Second
	f := startFixture(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = gracePeriod, gracePeriod/4
	})
	envelopeIDs := f.createEnvelopes("a", 20)
	f.InjectFaults("kill a1")
	f.damageDiskFiles("a1", "commit.log", os.Remove)
	f.InjectFaults("start a1")
	f.WaitForRecovery()
	f.waitForFindings()
	require.Empty(t, f.findDiskFiles("a1", "quarantine/*/*"))

	// Without a3, every commit needs the disk of a1, which alone remains.
	f.InjectFaults("kill b", "stop a3")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill a", "wipe a2", "wipe a3")
	f.damageDiskFiles("a1", "records/MANIFEST-*", os.Remove)
	f.InjectFaults("start a", "start b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.waitForFindings("quarantine_damaged", "steps_lost")
	f.requireRefusedCommand("--confirm-data-loss", "site", "acknowledge-loss", "a")
	f.waitForFindings("quarantine_damaged", "steps_lost")
	f.requireRecovery()
	unreferenced := history.NewFile(scenario.SmallFileSize)
	f.WaitForSuccess("b", f.NewUpload(unreferenced))
	time.Sleep(3 * gracePeriod)
	f.WaitForSuccess("b", f.NewDownload(unreferenced))
	for _, site := range history.Sites {
		f.requireCommand("site", "acknowledge-loss", site, "--confirm-data-loss")
	}
	f.WaitUntil("cleanup has deleted the unreferenced file", func() error {
		if answer := f.SendOnce("b", f.NewDownload(unreferenced)); answer.Status != http.StatusNotFound {
			return fmt.Errorf("the answer is %s", answer)
		}
		return nil
	})
	f.waitForFindings()
	require.Empty(t, f.findDiskFiles("a1", "quarantine/*/*"))
}
