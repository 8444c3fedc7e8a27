package virtual

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func startAttempt(s *scenario.Scenario, site string, attempt scenario.AttemptFunc) <-chan *history.Operation {
	result := make(chan *history.Operation, 1)
	go func() { result <- s.SendOnce(site, attempt) }()
	return result
}

func requireVersion(t *testing.T, expectedVersion int, operation *history.Operation) (duration time.Duration) {
	t.Helper()
	require.True(t, operation.Result != nil && operation.Result.Version == expectedVersion, "%s; expected version %d", operation, expectedVersion)
	return operation.End - operation.Start
}

func TestSessionReadShowsOnlyFinalStepsAndWaitsOnlyForItsVersion(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		for _, site := range history.Sites {
			require.Less(t, requireVersion(t, 1, s.SendOnce(site, s.NewSessionRead(id, 1))), 5*time.Millisecond)
		}
		view := startAttempt(s, "a", s.NewAction(id, client.StepView))
		time.Sleep(linkRoundTrip / 3)
		require.Less(t, requireVersion(t, 1, s.SendOnce("a", s.NewSessionRead(id, 1))), linkRoundTrip/3)
		require.Greater(t, requireVersion(t, 2, s.SendOnce("a", s.NewSessionRead(id, 2))), linkRoundTrip/3)
		requireVersion(t, 2, <-view)

		reads := []<-chan *history.Operation{startAttempt(s, "a", s.NewSessionRead(id, 3)), startAttempt(s, "b", s.NewSessionRead(id, 3))}
		time.Sleep(time.Second)
		s.ViewEnvelope("b", id)
		for _, read := range reads {
			requireVersion(t, 3, <-read)
		}
		require.Contains(t, s.SendOnce("b", s.NewSessionRead(id, 4)).Detail, "version_unavailable")

		s.InjectFaults("kill witness", "cut a b")
		for _, site := range history.Sites {
			s.RequireRefusals(site, s.NewAction(id, client.StepView), s.NewSessionRead(id, 4), s.NewRead(id))
			requireVersion(t, 3, s.SendOnce(site, s.NewSessionRead(id, 3)))
		}
		requireRightAnswers(t, s)
	}, withOneShard)
}

func TestSessionReadWaitsForATentativePurge(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.WaitForSuccess("a", s.NewAction(id, client.StepVoid))
		s.ApplyFaults("delay a b 100ms")
		purge := startAttempt(s, "a", s.NewPurge(id))
		for s.SendOnce("b", s.NewSessionRead(id, 2)).Status != http.StatusGone {
			time.Sleep(time.Millisecond)
		}
		require.Empty(t, purge, "site a has yet to receive the confirmation")
		require.Equal(t, http.StatusGone, s.SendOnce("a", s.NewSessionRead(id, 2)).Status)
		require.True(t, (<-purge).IsSuccess())
		requireRightAnswers(t, s)
	}, withOneShard)
}

func TestSessionReadIsRefusedDuringARecovery(t *testing.T) {
	for name, faults := range map[string]struct{ beforeCreate, afterCreate []string }{
		"unconfirmed shard": {nil, []string{"kill witness", "kill b", "power-off a", "start a"}},
		"seeding shard":     {nil, []string{"cut a b", "wipe a", "start a"}},
		"doubted envelope":  {[]string{"cut a witness", "cut a b"}, []string{"power-off a", "heal", "start a"}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.InjectFaults(faults.beforeCreate...)
				time.Sleep(scenario.RefusalDuration)
				id := s.CreateEnvelope("a")
				s.InjectFaults(faults.afterCreate...)
				for range 3 {
					s.RequireRefusals("a", s.NewSessionRead(id, 1))
				}
				require.Equal(t, http.StatusServiceUnavailable, s.SendOnce("a", s.NewSessionRead(id, 1)).Status)
			}, withOneShard)
		})
	}
}

func TestSessionReadWaitsForFilesThatItsSiteLacks(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill b")
		s.WaitForState("a", client.StateAlone)
		id := s.CreateEnvelope("a")
		s.InjectFaults("hold bulk", "start b")
		s.WaitForStatus("b", "owes only files", func(status client.SiteStatus) bool { return status.FilesOwed > 0 && status.RecordsOwed == 0 })
		s.RequireRefusals("b", s.NewSessionRead(id, 1))
		s.InjectFaults("heal")
		requireVersion(t, 1, s.WaitForSuccess("b", s.NewSessionRead(id, 1)))
	}, withOneShard)
}

// The record grows past the size up to which the leader sends it with the receipt, and past one page.
func TestReceiptHasTheRecordWithoutASecondRoundTrip(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id, metadata := s.CreateEnvelope("a"), map[string]string{}
		for index := range 50 {
			metadata[strconv.Itoa(index)] = strings.Repeat("x", 1000)
		}
		clients := []*client.Client{s.NewSiteClient("a"), s.NewSiteClient("b")}
		for index := range 24 {
			api, view := clients[index%2], client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: metadata}
			_, err := api.ApplyAction(t.Context(), id, view)
			require.NoError(t, err)
			view.IdempotencyKey, view.IncludesRecord, view.Metadata = strconv.Itoa(index), true, nil
			for _, isRepeat := range []bool{false, true} {
				limit := 2 * linkRoundTrip
				if isAtHome := index%2 == 0; isAtHome && !isRepeat {
					limit += outsideRoundTime
				}
				time.Sleep(linkRoundTrip)
				startTime := time.Now()
				receipt, err := api.ApplyAction(t.Context(), id, view)
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), limit)
				require.NotNil(t, receipt.Record)
				require.Equal(t, 2*index+3, receipt.Record.Version)
				require.NoError(t, receipt.Record.Verify(nil))
			}
		}
		// A tentative step must not enter the later pages.
		view := startAttempt(s, "a", s.NewAction(id, client.StepView))
		time.Sleep(linkRoundTrip / 3)
		requireVersion(t, 49, s.SendOnce("a", s.NewSessionRead(id, 1)))
		requireVersion(t, 50, <-view)
	}, withOneShard)
}
