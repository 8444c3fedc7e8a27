package recovery

import (
	"testing"
	"time"
)

func TestOneBadDiskNeedsNoOperator(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*fixture){
		"old": func(f *fixture) { f.InjectFaults("rollback a1") },
		"flipped": func(f *fixture) {
			f.InjectFaults("kill a1")
			f.damageDiskFiles("a1", "commit.log", flipBitAt(15))
		},
		"unmounted": func(f *fixture) { f.InjectFaults("stop a1", "unmount a1", "start a1", "remount a1") },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopes("a", 12)
			f.InjectFaults("snapshot a1")
			f.signEnvelopes("a", envelopeIDs, signerIDs...)
			injectFault(f)
			f.InjectFaults("start a1")
			f.probeEnvelopes(time.Second, envelopeIDs, "a1", "b")
			f.requireRecovery()
			f.requireCommand("site", "fence", "b")
			f.requireServed("a")
		})
	}
}
