package faults

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func (s *fixture) waitForLostFiles(site string, state client.SiteState, count int) {
	s.t.Helper()
	s.WaitForStatus(site, "is "+string(state), func(status client.SiteStatus) bool { return status.State == state && status.FilesLost == count })
}

func TestLostFileShowsInStatusUntilItIsUploadedAgain(t *testing.T) {
	s := startScenario(t)
	document := history.NewFile(scenario.SmallFileSize)
	id := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
	s.DamageCopies(document, scenario.CorruptCopy, "a1", "a2", "a3", "b1", "b2", "b3")
	s.RequireRefusals("a", s.NewRead(id), s.NewSessionRead(id, 1))
	s.waitForLostFiles("a", client.StateCatchingUp, 1)
	s.WaitForSuccess("b", s.NewUpload(document))
	for _, site := range history.Sites {
		s.waitForLostFiles(site, client.StateInSync, 0)
	}
}

func TestReceiptOmitsARecordWhoseFileMustBeFetched(t *testing.T) {
	s := startScenario(t, scenario.WithoutCleanup)
	document := history.NewFile(scenario.SmallFileSize)
	id, api := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID, s.NewSiteClient("a")
	s.InjectFaults("kill b")
	s.ViewEnvelope("a", id)
	s.DamageCopies(document, scenario.CorruptCopy, "a1", "a2", "a3")
	receipt, err := api.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepView, PartyID: "p1", IncludesRecord: true})
	require.NoError(t, err)
	require.Nil(t, receipt.Record)
}

func TestAcceptingALostFileEndsTheCatchUp(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	document := history.NewFile(scenario.SmallFileSize)
	id := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
	s.DamageCopies(document, scenario.CorruptCopy, "a1", "a2", "a3")
	s.InjectFaults("start b")
	s.waitForLostFiles("b", client.StateCatchingUp, 1)
	s.waitForLostFiles("a", client.StateCatchingUp, 1)
	for _, site := range history.Sites {
		hashes, err := s.GetOperator().AcceptLostFiles(t.Context(), site)
		require.NoError(t, err)
		require.Equal(t, []string{document.Hash.String()}, hashes)
	}
	for _, site := range history.Sites {
		s.waitForLostFiles(site, client.StateInSync, 0)
		s.RequireUnavailable(site, id)
	}
	s.WaitForSuccess("a", s.NewUpload(document))
	s.FinishScenario()
}

func TestLostFilesOfASiteThatStartedEmptyNeedItsDeclaration(t *testing.T) {
	s := startScenario(t, func(options *testcluster.Options) { options.ShardCount = 1 })
	id, otherID := s.CreateEnvelope("a"), s.CreateEnvelope("a")
	s.killIdleSiteB()
	s.WaitForSuccess("a", s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize)))
	s.startIdleSiteBWithoutFiles()
	// Empty nodes are admitted only if site b has mirrored the end of their site's grant.
	s.waitForReportOnSiteA("site a is attached", func(site diagnostics.SiteReport) bool { return site.Shards.Led == 1 && site.Shards.Detached == 0 })
	s.ViewEnvelope("a", otherID)
	s.WaitForStatus("b", "has every record", func(status client.SiteStatus) bool {
		return status.State == client.StateCatchingUp && status.RecordsOwed == 0
	})

	lostSteps := s.destroySiteA(func() {
		s.InjectFaults("start a")
		s.WaitForStatus("b", "has lost files", func(status client.SiteStatus) bool { return status.FilesLost > 0 })
		_, err := s.GetOperator().AcceptLostFiles(t.Context(), "b")
		require.ErrorContains(t, err, "serafin site declare-destroyed a")
	})
	require.True(t, slices.ContainsFunc(lostSteps, func(step client.LostStep) bool { return step.EnvelopeID == id && step.Version == 2 }), lostSteps)
	require.Equal(t, 1, s.WaitForSuccess("b", s.NewRead(id)).Result.Version)
	s.FinishScenario()
}

func TestDeclarationAcceptsNoLostFileThatAnEnvelopeStillLists(t *testing.T) {
	s := &fixture{scenario.Start(t, func(options *testcluster.Options) { options.ShardCount = 1 }), t}
	document := history.NewFile(scenario.SmallFileSize)
	id := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
	s.DamageCopies(document, scenario.CorruptCopy, "a1", "a2", "a3", "b1", "b2", "b3")
	s.RequireRefusals("b", s.NewRead(id))
	s.WaitForStatus("b", "reports the loss", func(status client.SiteStatus) bool { return status.FilesLost == 1 })
	s.InjectFaults("wipe a")
	s.WaitUntil("site b has declared site a destroyed", func() error {
		_, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
		return err
	})
	hashes, err := s.GetOperator().AcceptLostFiles(t.Context(), "b")
	require.NoError(t, err)
	require.Equal(t, []string{document.Hash.String()}, hashes, "the declaration has accepted the lost file")
}
