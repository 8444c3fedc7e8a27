package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func getFirstEnvelope(m *machine) *history {
	return m.histories.getHistory(ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey))
}

// A follower that lacks the step could otherwise be elected during an outage of the peer site.
func TestFollowerWithOtherInputsLacksNoAcknowledgedTwoSiteStep(t *testing.T) {
	group := newSitePair(t).groups[ids.SiteA]
	submitCreate(t, group, 0)
	follower := group.replicas[1]
	getFirstEnvelope(follower.machine).truncateSteps(0)
	group.defersConfirmations = true
	reply := group.startCall(decodeCall(encodeWriteCall(newLifecycleAppend(0, 1))))()
	require.Nil(t, reply, "the step is acknowledged before a quorum has echoed the digest")
	require.NotEqual(t, group.replicas[0].machine.getDigest(), follower.machine.getDigest())
}

func TestStateIsConfirmedBeforeEachShipment(t *testing.T) {
	for name, test := range map[string]struct {
		isNewLeader bool
		appends     []*Append
	}{
		"one step":                  {false, []*Append{newLifecycleAppend(0, 1)}},
		"create":                    {false, []*Append{newLifecycleAppend(1, 0)}},
		"two steps of one envelope": {false, []*Append{newLifecycleAppend(0, 1), newLifecycleAppend(0, 3)}},
		"request without a step":    {false, []*Append{newLifecycleAppend(0, 1), newLifecycleAppend(0, 1)}},
		"state of a new leader":     {true, []*Append{newLifecycleAppend(0, 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newSitePair(t)
			group, peerProtocol := pair.groups[ids.SiteA], pair.groups[ids.SiteB].replicas[0].machine.header.Protocol
			submitCreate(t, group, 0)
			mirrorPosition := peerProtocol.MirrorPosition
			group.defersConfirmations = true
			if test.isNewLeader {
				group.replicas[0].SetLeader(true)
			}
			getReply := group.startCall(decodeCall(encodeWriteCall(test.appends...)))
			require.Nil(t, getReply())
			require.Equal(t, mirrorPosition, peerProtocol.MirrorPosition)
			group.completeConfirmations()
			require.Greater(t, peerProtocol.MirrorPosition, mirrorPosition)
			for _, result := range getReply().Results {
				require.True(t, result.Receipt.GetIsTwoSite(), result)
			}
		})
	}
}
