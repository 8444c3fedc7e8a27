package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

func TestDepartingReplicaCountsAsVoterOnceItsSuccessorIsPromoted(t *testing.T) {
	group := newGroup(1, []ids.NodeID{1, 2, 3})
	initialVoters := convertToMembers(group.Replicas)
	group.moveReplica(0, 4)
	targetVoters := convertToMembers(group.Replicas)
	departing, successor := initialVoters[0], targetVoters[0]
	for name, test := range map[string]struct {
		self     multiraft.Member
		voters   []multiraft.Member
		expected bool
	}{
		"departing voter":                        {departing, initialVoters, false},
		"departing, removed after the promotion": {departing, targetVoters, false},
		"departing, removed before it":           {departing, initialVoters[1:], true},
		"departing, deleted under a newer map":   {departing, nil, false},
		"successor, not started":                 {successor, nil, true},
		"successor, learner":                     {successor, initialVoters, true},
		"successor, promoted":                    {successor, targetVoters, false},
	} {
		require.Equal(t, test.expected, isVoteMissing(group, test.self, test.voters), name)
	}
}
