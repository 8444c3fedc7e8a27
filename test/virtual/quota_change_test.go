package virtual

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// One of the nodes meters the tenant.
func TestNewQuotaAppliesAtOnceBesideASlowNode(t *testing.T) {
	for slowNode, healthyNode := range map[string]string{"a1": "a2", "a2": "a3", "a3": "a1"} {
		t.Run(slowNode, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				id := s.WaitForSuccess("a", s.NewCreate(history.NewFile(5000))).EnvelopeID
				s.InjectFaults("slow " + slowNode + " 400ms")
				time.Sleep(5 * time.Second)
				for _, quotaBytes := range []int64{1000, 0, 1000, 0} {
					s.WaitForAnswer(healthyNode, s.NewCreate(history.NewFile(10)))
					updateTenant(t, s, client.TenantUpdate{QuotaBytes: &quotaBytes})
					require.True(t, s.SendOnce(healthyNode, s.NewUpload(history.NewFile(10))).IsSuccess())
					create := s.WaitForAnswer(healthyNode, s.NewCreate(history.NewFile(10)))
					require.Equal(t, quotaBytes > 0, create.Status == http.StatusForbidden, "%s", create)
					require.True(t, s.SendOnce(healthyNode, s.NewAction(id, client.StepView, history.NewFile(10))).IsSuccess())
				}
				s.InjectFaults("resume " + slowNode)
			}, scenario.WithoutCleanup, withOneShard)
		})
	}
}

func TestQuotaHoldsAfterARestartOfAWholeSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.WaitForSuccess("a", s.NewCreate(history.NewFile(5000)))
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
		s.InjectFaults("stop a", "delay a a 20ms") // A measurement then takes over 100 ms.
		var clients sync.WaitGroup
		for _, node := range []string{"a1", "a2", "a3"} {
			clients.Go(func() {
				for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
					if create := s.SendOnce(node, s.NewCreate(history.NewFile(10))); !assert.False(t, create.IsSuccess(), "%s", create) {
						return
					}
				}
			})
		}
		s.InjectFaults("start a")
		clients.Wait()
		require.Equal(t, http.StatusForbidden, s.WaitForAnswer("a", s.NewCreate(history.NewFile(10))).Status)
	}, scenario.WithoutCleanup)
}

func TestQuotaHoldsAtARebuiltSite(t *testing.T) {
	for name, startsInCut := range map[string]bool{"connected": false, "started in a cut": true} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.WaitForSuccess("a", s.NewCreate(history.NewFile(5000)))
				updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
				s.InjectFaults("wipe a")
				s.WaitForState("b", client.StateAlone)
				var clients sync.WaitGroup
				for _, node := range []string{"a1", "a2", "a3"} {
					clients.Go(func() {
						for startTime := time.Now(); time.Since(startTime) < 15*time.Second; time.Sleep(20 * time.Millisecond) {
							if create := s.SendOnce(node, s.NewCreate(history.NewFile(10))); !assert.False(t, create.IsSuccess(), "%s", create) {
								return
							}
						}
					})
				}
				if startsInCut {
					s.InjectFaults("cut a b", "start a")
					time.Sleep(3 * time.Second)
					s.InjectFaults("heal")
				} else {
					s.InjectFaults("start a")
				}
				clients.Wait()
				s.WaitForRecovery()
				require.Equal(t, http.StatusForbidden, s.WaitForAnswer("a", s.NewCreate(history.NewFile(10))).Status)
			}, scenario.WithoutCleanup)
		})
	}
}
