package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

// signWhileAlone kills site b, and returns envelopes that site a has completed since.
func (f *fixture) signWhileAlone() []string {
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill b")
	envelopeIDs = append(envelopeIDs, f.createEnvelopes("a", 12)...)
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	return envelopeIDs
}

func TestUnmountedDisksLoseNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][]string{{"a2", "a3"}, {"a1", "a2", "a3"}} {
		for _, peerFault := range []string{"kill b", "start b"} {
			t.Run(strings.Join(nodes, ",")+","+peerFault, func(t *testing.T) {
				f := startFixture(t)
				envelopeIDs := f.signWhileAlone()
				f.InjectFaults("stop a")
				for _, node := range nodes {
					f.InjectFaults("unmount " + node)
				}
				f.InjectFaults("start a", peerFault)
				f.probeEnvelopes(4*time.Second, envelopeIDs, "a", "b")
				for _, node := range nodes {
					f.InjectFaults("remount "+node, "start "+node)
					f.probeEnvelopes(2*time.Second, envelopeIDs, "a", "b")
				}
				f.requireServed("a")
				f.InjectFaults("start b")
				f.requireRecovery()
			})
		}
	}
}

func TestDisksReturnAfterTheSiteWasSeededAgain(t *testing.T) {
	t.Parallel()
	for _, batches := range [][][]string{{{"a1"}, {"a2"}, {"a3"}}, {{"a1", "a2"}, {"a3"}}, {{"a"}}} {
		t.Run(strings.Join(batches[0], ","), func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopes("a", 12)
			f.InjectFaults("stop a", "unmount a", "start a")
			f.WaitForRecovery()
			f.signEnvelopes("a", envelopeIDs, signerIDs...)
			for _, batch := range batches {
				for _, target := range batch {
					f.InjectFaults("remount " + target)
				}
				f.InjectFaults("start a")
				f.probeEnvelopes(2*time.Second, envelopeIDs, "a", "b")
				f.WaitForRecovery()
			}
			f.requireRecovery()
		})
	}
}

func TestLastReplicaSurvivesTwoWipedDisks(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.signWhileAlone()
	f.InjectFaults("wipe a2", "wipe a3", "start a", "start b")
	f.probeEnvelopes(6*time.Second, envelopeIDs, "a", "b")
	require.Contains(t, f.requireCommand("site", "recover", "a", "--confirm-data-loss"), "has recovered")
	f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
	f.requireRecovery()
	f.requireCommand("site", "recover", "a")
	f.requireRecovery()
}

func TestOldDiskWaitsForTheLateVoter(t *testing.T) {
	t.Parallel()
	for _, peerFault := range []string{"kill b", "heal", "cut a b"} {
		t.Run(peerFault, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopes("a", 12)
			f.InjectFaults(peerFault, "kill a3")
			f.signEnvelopes("a", envelopeIDs, signerIDs[0])
			f.InjectFaults("snapshot a1")
			f.signEnvelopes("a", envelopeIDs, signerIDs[1])
			f.InjectFaults("kill a", "rollback a1", "start a1", "start a3")
			f.probeEnvelopes(4*time.Second, envelopeIDs, "a")
			f.InjectFaults("start a2")
			f.probeEnvelopes(time.Second, envelopeIDs, "a")
			f.requireServed("a")
			f.InjectFaults("heal", "start b")
			f.requireRecovery()
		})
	}
}

func TestSiteRestartsUnaidedWithOneMachineDead(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.StartLoad()
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("kill a", "start a1", "start a2")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.createEnvelopes("a", 12)
	f.InjectFaults("start a3")
	f.requireRecovery()
}

func TestSiteCountersProveARestartBesideADeadMachine(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 5 })
	envelopeIDs := f.createEnvelopes("a", 24)
	f.InjectFaults("kill b", "kill a3")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("kill a1", "start a1")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("start a", "start b")
	f.requireRecovery()
}
