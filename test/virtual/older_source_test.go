package virtual

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// startOlderFormerVoter returns envelopes of shard 0, which is on a1, a2 and a4. The group is seeded again, a4 has returned
// with their version 1, and only a2, which is down, has their version 2.
func startOlderFormerVoter(t *testing.T, s *scenario.Scenario) (envelopeIDs []string) {
	document := history.NewFile(scenario.SmallFileSize)
	s.WaitForSuccess("a", s.NewCreate(document))
	s.InjectFaults("cut a witness", "cut a b")
	time.Sleep(2 * time.Second) // Site a detaches.
	for _, create := range s.SendConcurrently("a3", 24, func(int) scenario.AttemptFunc { return s.NewCreate(document) }) {
		envelopeIDs = append(envelopeIDs, create.EnvelopeID)
	}
	time.Sleep(time.Second)
	s.InjectFaults("kill a4")
	viewEnvelopes(s, "a3", envelopeIDs)
	replaceMachines(t, s, "a1")
	s.InjectFaults("start a1")
	time.Sleep(5 * time.Second) // The site admits a1.
	s.InjectFaults("kill a2", "heal")
	time.Sleep(3 * time.Second)
	require.ErrorContains(t, recoverSiteA(t, s, false, false), "add --confirm-data-loss")
	time.Sleep(voterReplacementTime)
	envelopeIDs = slices.DeleteFunc(envelopeIDs, func(id string) bool { return s.SendOnce("a3", s.NewRead(id)).IsSuccess() })
	require.NotEmpty(t, envelopeIDs)
	s.InjectFaults("start a4")
	time.Sleep(voterReplacementTime)
	return envelopeIDs
}

func TestOlderReplicaRestoresNoPrivateEnvelopeWhileAFormerVoterIsAwaited(t *testing.T) {
	for name, isLossConfirmed := range map[string]bool{"the voter returns": false, "the loss is confirmed": true} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				envelopeIDs := startOlderFormerVoter(t, s)
				for _, site := range []string{"a3", "b"} {
					s.RequireUnavailable(site, envelopeIDs...)
				}
				require.Contains(t, s.Recorder.FindDoubt(t.Context(), "a"), "nodes [a1 a2] or `serafin site recover a --confirm-data-loss`")
				viewEnvelopes(s, "b", createOpenEnvelopes(s, "a3", "b"))

				expectedVersion := 2
				if isLossConfirmed {
					expectedVersion = 1
					require.NoError(t, recoverSiteA(t, s, false, true))
				} else {
					s.InjectFaults("start a2")
				}
				for _, id := range envelopeIDs {
					for _, site := range []string{"a3", "b"} {
						require.Equal(t, expectedVersion, s.WaitForSuccess(site, s.NewRead(id)).Result.Version, "envelope %s at %s", id, site)
					}
				}
				waitForCompleteList(t, s)
				require.Equal(t, isLossConfirmed, hasLossFinding(t, s))
			}, useSpareNodes, func(options *testcluster.Options) { options.ShardCount = 2 })
		})
	}
}
