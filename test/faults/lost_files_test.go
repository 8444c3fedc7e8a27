package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

func (s *scenario) waitForLostFiles(site string, state client.SiteState, count int) {
	s.t.Helper()
	s.WaitForStatus(site, "is "+string(state), func(status client.SiteStatus) bool { return status.State == state && status.FilesLost == count })
}

func TestLostFileShowsInStatusUntilItIsUploadedAgain(t *testing.T) {
	s := startScenario(t)
	document := history.NewFile(smallFileSize)
	id := s.waitForSuccess("a", s.newCreate(document)).EnvelopeID
	s.damageCopies(document, corruptCopy, "a1", "a2", "a3", "b1", "b2", "b3")
	s.requireRefusals("a", s.newRead(id))
	s.waitForLostFiles("a", client.StateCatchingUp, 1)
	s.waitForSuccess("b", s.newUpload(document))
	for _, site := range history.Sites {
		s.waitForLostFiles(site, client.StateInSync, 0)
	}
}

func TestAcceptingALostFileEndsTheCatchUp(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	document := history.NewFile(smallFileSize)
	id := s.waitForSuccess("a", s.newCreate(document)).EnvelopeID
	s.damageCopies(document, corruptCopy, "a1", "a2", "a3")
	s.injectFaults("start b")
	s.waitForLostFiles("b", client.StateCatchingUp, 1)
	s.waitForLostFiles("a", client.StateCatchingUp, 1)
	for _, site := range history.Sites {
		hashes, err := s.GetOperator().AcceptLostFiles(t.Context(), site)
		require.NoError(t, err)
		require.Equal(t, []string{document.Hash.String()}, hashes)
	}
	for _, site := range history.Sites {
		s.waitForLostFiles(site, client.StateInSync, 0)
		s.requireUnavailable(site, id)
	}
	s.waitForSuccess("a", s.newUpload(document))
	s.finishScenario()
}
