package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

var (
	floodAccount = Account{ids.Tenant{1}, ClassDownload}
	signerTenant = ids.Tenant{2}
)

const (
	floodFileSize      = 400 << 10
	floodRequestRate   = 1000
	guaranteedFileRate = float64(32<<20) / floodFileSize
	fastStep, slowStep = 40 * time.Millisecond, time.Second
)

type throttleSimulation struct {
	throttleRule
	now time.Time
}

func newThrottleSimulation() *throttleSimulation {
	return &throttleSimulation{newThrottleRule(), time.Unix(1000, 0)}
}

// runFlood offers floodRequestRate downloads per second for 20 s, beside 100 steps per second of stepTenant. It returns the admitted rate.
func (s *throttleSimulation) runFlood(t *testing.T, stepTenant ids.Tenant, stepLatency time.Duration) (admittedRate float64) {
	const secondCount = 20
	for index := range secondCount * floodRequestRate {
		s.now = s.now.Add(time.Second / floodRequestRate)
		delay, isRefused := s.chargeCost(s.now, floodAccount, floodFileSize, true)
		if require.LessOrEqual(t, delay, maxThrottleWait); !isRefused {
			admittedRate++
		}
		if index%10 == 0 {
			s.recordStep(s.now, stepTenant, stepLatency)
		}
	}
	return admittedRate / secondCount
}

func TestFloodIsThrottledOnlyWhileAnotherTenantIsSlow(t *testing.T) {
	s := newThrottleSimulation()
	require.EqualValues(t, floodRequestRate, s.runFlood(t, signerTenant, fastStep))
	require.EqualValues(t, floodRequestRate, s.runFlood(t, floodAccount.Tenant, slowStep), "the tenant's own steps are slow")
	require.InEpsilon(t, guaranteedFileRate, s.runFlood(t, signerTenant, slowStep), 0.1)
	s.runFlood(t, signerTenant, fastStep)
	require.EqualValues(t, floodRequestRate, s.runFlood(t, signerTenant, fastStep), "the steps are fast again")
	s.runFlood(t, signerTenant, slowStep)
	require.Greater(t, s.runFlood(t, floodAccount.Tenant, slowStep), 0.8*floodRequestRate, "the other tenant has left")
	s.removeIdleTenants(s.now.Add(2 * floodExpiry))
	require.Empty(t, s.tenants)
}

func TestFilesAndEventsOfSigningNeverWaitBesideAFlood(t *testing.T) {
	s, largeTenant := newThrottleSimulation(), ids.Tenant{3}
	s.runFlood(t, signerTenant, slowStep)
	for range 10_000 {
		s.now = s.now.Add(100 * time.Microsecond)
		for class, cost := range map[Class]int64{ClassUpload: floodFileSize, ClassDownload: 2 * floodFileSize, ClassBulk: RowCost} {
			delay, isRefused := s.chargeCost(s.now, Account{largeTenant, class}, cost, true)
			require.False(t, isRefused)
			require.Zero(t, delay)
		}
		s.recordStep(s.now, largeTenant, slowStep)
	}
	require.NotZero(t, s.rateFactor)
}
