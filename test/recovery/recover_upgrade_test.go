package recovery

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"serafin.example/store/internal/base/clock"
)

func TestRecoveryAtTheInitialVersionNamesTheUpgrade(t *testing.T) {
	f := startPreviousRelease(t)
	f.launcher.SetExecutable(f.current, siteANodes...)
	f.restartInTurn(siteANodes...)
	f.WaitUntil("every wait names the upgrade", func() error {
		waits, err := f.GetOperator().RequestRecovery(t.Context(), "a")
		if text := strings.Join(waits, "\n"); err == nil && strings.Count(text, "finish the upgrade") != max(len(waits), 1) {
			return fmt.Errorf("the waits are %q", text)
		}
		return err
	})
}

// probeDuringRecovery repeats the recovery request of site a, requires a wait that names the upgrade, and runs probeEnvelopes.
func (f *fixture) probeDuringRecovery(envelopeIDs []string, sites ...string) {
	f.t.Helper()
	f.WaitUntil("a shard waits for the upgrade", func() error {
		waits, err := f.GetOperator().RequestRecovery(f.t.Context(), "a")
		if text := strings.Join(waits, "\n"); err == nil && !strings.Contains(text, "keeps its replicas at cluster version 1") {
			return fmt.Errorf("the waits are %q", text)
		}
		return err
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	go func() {
		for operator := f.GetOperator(); clock.Sleep(ctx, probeInterval) == nil; {
			_, _ = operator.RequestRecovery(ctx, "a") // A request outlasts many failed ones.
		}
	}()
	f.probeEnvelopes(5*time.Second, envelopeIDs, sites...)
}

func TestRecoveryAtTheInitialVersionKeepsTheOnlyCurrentReplica(t *testing.T) {
	f := startPreviousRelease(t)
	f.startsAtInitialVersion = true
	upgraded := []string{"witness", "a1", "a2", "a3", "b1", "b2"}
	f.launcher.SetExecutable(f.current, upgraded...)
	f.restartInTurn(upgraded...)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("wipe a1", "wipe a2", "start a1", "start a2", "start b")
	f.probeDuringRecovery(envelopeIDs, "a", "b")

	f.launcher.SetExecutable(f.current, "b3")
	f.InjectFaults("kill b3", "start b3")
	f.waitForCurrentVersion()
	f.requireCommand("site", "recover", "a")
	f.requireRecovery()
}
