package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// machineModel is a machine of two cores on which each backlog file takes a millisecond of CPU time.
type machineModel struct {
	throttle *Throttle
	now      time.Time
	times    CPUTimes
}

func newMachineModel() *machineModel {
	m := &machineModel{now: time.Unix(1e9, 0)}
	m.throttle = NewThrottle(2, func() CPUTimes { return m.times })
	return m
}

// drainFiles returns the files per second of a minute in which other work takes foreignCores.
func (m *machineModel) drainFiles(foreignCores float64, recordsPerMillisecond int) float64 {
	const batchSize, stepCount = 16, 60_000
	fileCount := 0
	for range stepCount {
		m.now = m.now.Add(time.Millisecond)
		busy := foreignCores
		if recordsPerMillisecond > 0 {
			m.throttle.ReserveRecords(m.now, recordsPerMillisecond)
		}
		if m.throttle.ReserveFiles(m.now, batchSize) == 0 {
			fileCount, busy = fileCount+batchSize, busy+batchSize
		}
		m.times.Busy, m.times.Idle = m.times.Busy+busy, m.times.Idle+2-busy
	}
	return float64(fileCount) / 60
}

func TestThrottleGivesFilesTheCPUTimeUpToItsLimit(t *testing.T) {
	require.InEpsilon(t, 1200, newMachineModel().drainFiles(0, 0), 0.15, "idle machine")
	require.InEpsilon(t, 500, newMachineModel().drainFiles(0.7, 0), 0.15, "live traffic")
	require.InEpsilon(t, 250, newMachineModel().drainFiles(2, 0), 0.05, "floor")
	require.InEpsilon(t, 250/yieldFactor, newMachineModel().drainFiles(2, 1), 0.1, "floor while records arrive")
}

func TestThrottleDelaysRecordsBeyondItsRate(t *testing.T) {
	m := newMachineModel()
	require.Zero(t, m.throttle.ReserveRecords(m.now, 40))
	require.Equal(t, 10*time.Millisecond, m.throttle.ReserveRecords(m.now, 1_000_000))
	require.Equal(t, maxRecordDelay, m.throttle.ReserveRecords(m.now, 40))
	require.Zero(t, m.throttle.ReserveRecords(m.now.Add(time.Second), 40))

	var absent *Throttle
	require.Zero(t, absent.ReserveRecords(m.now, 40)+absent.ReserveFiles(m.now, 40))
}

func TestShardPacerSendsFewerFragmentsAtItsFloor(t *testing.T) {
	const baseDelay = 30 * time.Millisecond
	p := NewSharedPacer(time.Now(), true).pacer
	p.UpdateBaseDelay(0, baseDelay)
	p.window = minWindow
	size, _ := p.ReserveFragment(time.Second, MaxFragmentSize)
	require.Equal(t, p.minFragmentSize, size)
	p.FinishFragment(time.Second+baseDelay, time.Second, size, true)
	size, delay := p.ReserveFragment(time.Second+baseDelay, MaxFragmentSize)
	require.Zero(t, size)
	require.Greater(t, delay, baseDelay)
}
