package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/test/scenario"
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
	s.RequireRefusals("a", s.NewRead(id))
	s.waitForLostFiles("a", client.StateCatchingUp, 1)
	s.WaitForSuccess("b", s.NewUpload(document))
	for _, site := range history.Sites {
		s.waitForLostFiles(site, client.StateInSync, 0)
	}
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
