package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/records/crosssite"
)

// destroyHomeWithOwedFiles sets create and key to an envelope whose files only home held. Then away takes over.
func (w *scriptedWorld) destroyHomeWithOwedFiles(t *testing.T) {
	w.away.stopSite()
	w.away.files.holdEndTime = w.now + time.Hour
	w.advanceTime(2 * operationTimeout)
	replicatedKey := w.key
	w.create = w.workload.newCreate(false)
	w.key = w.requireReceipt(t, w.home, w.create).GetEnvelopeKey(w.create.key)
	w.away.startSite()
	w.home.waitForProtocol("attach", func(s *crosssite.State) bool { return !s.IsDetached })
	w.advanceTime(2 * operationTimeout)
	require.NotZero(t, w.away.getView().header.Owed.GetRecordCount())
	w.home.loseGroup(time.Hour, true)
	w.advanceTime(2 * operationTimeout)
	w.requireReceipt(t, w.away, w.workload.newView(replicatedKey))
}

// suspendDeclaration starts a declaration at away, and returns after its lookup has found the owed files absent.
func (w *scriptedWorld) suspendDeclaration() (completeLookup func(error)) {
	w.away.files.interceptLookup = func(complete func(error)) { completeLookup, w.away.files.interceptLookup = complete, nil }
	w.away.declarePeerDestroyed()
	w.waitUntil("lookup", recoveryTimeout, func() string { return describeIf(completeLookup == nil, "the lookup has not started") })
	return completeLookup
}

func (w *scriptedWorld) uploadOwedFiles() {
	for _, file := range w.create.staged {
		w.away.files.uploadFile(file, w.away.files.epoch)
	}
}

func TestDeclarationRemovesNoStepThatTheSurvivorAcknowledges(t *testing.T) {
	for name, newWrite := range map[string]func(scriptedWorld) write{
		"signature":       func(w scriptedWorld) write { return w.newSign(0) },
		"repeated create": func(w scriptedWorld) write { return w.create },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				w.destroyHomeWithOwedFiles(t)
				completeLookup := w.suspendDeclaration()
				// The end of a concurrent declaration must not release the envelope.
				w.suspendDeclaration()(errors.New("no quorum"))
				w.uploadOwedFiles()
				sent := w.workload.sendWrite(w.away, newWrite(w))
				w.advanceTime(operationTimeout / 2)
				completeLookup(nil)
				receipt := w.awaitResult(sent).Receipt
				w.waitUntil("cut-back", recoveryTimeout, func() string {
					return describeIf(w.away.getView().header.Owed.GetRecordCount() > 0, "away owes files")
				})
				if receipt != nil {
					steps := w.away.getView().envelopes[receipt.GetEnvelopeKey(newWrite(w).key)].steps
					require.Len(t, steps, int(receipt.Version))
					require.Equal(t, receipt.StepHash, steps[receipt.Version-1].Step.Hash)
				}
			})
		})
	}
}

func TestDeclarationParksOnlyWritesToItsPageUntilItsLookupFails(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		replicatedKey := w.key
		w.destroyHomeWithOwedFiles(t)
		completeLookup := w.suspendDeclaration()
		w.requireReceipt(t, w.away, w.workload.newView(replicatedKey))
		w.uploadOwedFiles()
		completeLookup(errors.New("no quorum"))
		w.requireReceipt(t, w.away, w.newSign(0))
	})
}
