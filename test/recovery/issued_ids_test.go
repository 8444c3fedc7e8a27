package recovery

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/scenario"
)

// requireMissing waits until both sites answer 503 envelope_missing to every kind of request, and allows no final answer before.
func (f *fixture) requireMissing(envelopeIDs []string) {
	f.t.Helper()
	for _, id := range envelopeIDs {
		for _, site := range []string{"a", "b"} {
			for _, attempt := range []scenario.AttemptFunc{f.NewRead(id), f.newSignature(id, signerIDs[0]), f.NewPurge(id)} {
				f.WaitUntil("the envelope is reported as missing", func() error {
					answer := f.SendOnce(site, attempt)
					require.True(f.t, answer.IsRetryable(), "%s", answer)
					if !answer.IsEnvelopeMissing() {
						return errors.New(answer.String())
					}
					return nil
				})
			}
		}
	}
}

// createInIsolation returns envelopes of which neither site b nor the witness has heard, and leaves site a killed.
func (f *fixture) createInIsolation() []string {
	f.InjectFaults("cut a witness", "cut a b")
	envelopeIDs := f.createEnvelopes("a", 6)
	f.InjectFaults("kill a", "heal")
	return envelopeIDs
}

func TestEnvelopesOnUnmountedDisksAreMissingUntilTheDisksReturn(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createInIsolation()
	f.InjectFaults("unmount a", "start a")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireMissing(envelopeIDs)
	f.InjectFaults("remount a", "start a")
	f.signEnvelopes("b", envelopeIDs, signerIDs[1])
	f.requireRecovery()
}

func TestLostEnvelopesAreMissingUntilTheLossIsAcknowledged(t *testing.T) {
	f := startFixture(t)
	// The second fault shows that an acknowledgement does not cover later envelopes.
	for _, diskFault := range []string{"wipe a", "rollback a"} {
		f.InjectFaults("snapshot a")
		envelopeIDs := f.createInIsolation()
		f.InjectFaults(diskFault, "start a")
		f.requireCommand("site", "recover", "a", "--confirm-data-loss")
		f.WaitForRecovery()
		f.requireCommand("site", "acknowledge-loss", "b")
		f.requireMissing(envelopeIDs)
		f.requireCommand("site", "acknowledge-loss", "a")
		for _, site := range []string{"a", "b"} {
			require.Equal(t, http.StatusNotFound, f.WaitForAnswer(site, f.NewRead(envelopeIDs[0])).Status)
		}
	}
}
