package recovery

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// witnessSettleTime exceeds the time after which a restarted witness calls a silent site gone.
const witnessSettleTime = 5 * time.Second

// requireRefusedCommand is runCommand for a command that must fail with a message that contains expected.
func (f *fixture) requireRefusedCommand(expected string, arguments ...string) {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	require.Error(f.t, err, output)
	require.Contains(f.t, output, expected)
}

func (f *fixture) waitForWitness(site string, isReachable bool) {
	f.t.Helper()
	f.WaitForStatus(site, "has the expected witness_reachable", func(status client.SiteStatus) bool { return status.WitnessReachable == isReachable })
}

// restoreWitnessUnobserved returns envelopes that site a, now killed, has completed under a grant of which neither
// site b nor the witness's disk knows.
func (f *fixture) restoreWitnessUnobserved() []string {
	envelopeIDs := f.createEnvelopes("a", 6)
	f.InjectFaults("cut b witness")
	f.waitForWitness("b", false)
	f.InjectFaults("snapshot witness", "cut a b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("kill a", "rollback witness", "start witness", "heal")
	f.waitForWitness("b", true)
	return envelopeIDs
}

func TestRestoredWitnessGrantsNothingToOneSite(t *testing.T) {
	f := startFixture(t)
	f.probeEnvelopes(witnessSettleTime, f.restoreWitnessUnobserved(), "b")
	f.InjectFaults("start a")
	f.requireRecovery()
}

func TestConfirmedWitnessHandsOffAllShardsAtOnce(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill witness", "kill a", "start witness")
	f.waitForWitness("b", true)
	time.Sleep(witnessSettleTime)
	f.RequireUnavailable("b", envelopeIDs[0])
	f.requireCommand("witness", "confirm-disk")
	f.WaitForStatus("b", "has taken over its idle shards", func(status client.SiteStatus) bool { return status.ShardsTakenOver > 0 })
	f.signEnvelopes("b", envelopeIDs, signerIDs[0])
	f.InjectFaults("wipe witness", "start witness")
	f.signEnvelopes("b", envelopeIDs, signerIDs[1])
	f.InjectFaults("start a")
	f.requireRecovery()
}

func TestBadLedgerCannotBeConfirmed(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*fixture){
		"old":     func(f *fixture) { f.InjectFaults("rollback witness") },
		"deleted": func(f *fixture) { f.damageDiskFiles("witness", "ledger", os.Remove) },
		"flipped": func(f *fixture) { f.damageDiskFiles("witness", "ledger", flipBitAt(70)) },
		"truncated": func(f *fixture) {
			f.damageDiskFiles("witness", "ledger", func(path string) error { return os.Truncate(path, 70) })
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs, grantedID := f.createEnvelopes("a", 6), f.CreateEnvelope("b")
			f.InjectFaults("snapshot witness", "cut a b")
			f.signEnvelopes("a", envelopeIDs, signerIDs...)
			f.ViewEnvelope("b", grantedID) // The grant carries a counter that the snapshot lacks.
			f.InjectFaults("kill a", "kill witness")
			injectFault(f)
			f.InjectFaults("start witness", "heal")
			f.requireRefusedCommand("once both sites have answered", "witness", "confirm-disk")
			f.probeEnvelopes(time.Second, envelopeIDs, "b")
			f.InjectFaults("start a")
			f.requireRecovery()
		})
	}
}
