package health

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
)

func listNodes(site ids.Site, count int) (nodes []ids.NodeID) {
	for index := range count {
		nodes = append(nodes, ids.NewNodeID(site, uint16(index+1)))
	}
	return nodes
}

func newBallot(voter ids.NodeID, reason nodehealth.Reason) ballot {
	return ballot{Voter: voter, Vote: vote{Reason: reason}}
}

func TestComputeVerdicts(t *testing.T) {
	const cut = nodehealth.ReasonPeerUnreachable
	type verdicts = map[ids.NodeID]nodehealth.Reason
	for name, test := range map[string]struct {
		nodeCount int
		ballots   []ballot
		expected  verdicts
	}{
		"one vote":             {3, []ballot{newBallot(2, cut)}, verdicts{2: cut}},
		"voter is no member":   {3, []ballot{newBallot(9, cut)}, verdicts{}},
		"withdrawn or unknown": {3, []ballot{newBallot(1, ""), newBallot(2, "unknown")}, verdicts{}},
		"earliest first":       {3, []ballot{{Voter: 1, Vote: vote{Reason: cut, StartTime: 1}}, newBallot(2, cut)}, verdicts{2: cut}},
		"routes of half":       {4, []ballot{newBallot(1, cut), newBallot(2, cut), newBallot(3, cut)}, verdicts{1: cut, 2: cut}},
		"witness last":         {3, []ballot{newBallot(1, nodehealth.ReasonWitnessUnreachable), newBallot(2, cut)}, verdicts{2: cut}},
	} {
		members := listNodes(ids.SiteA, test.nodeCount)
		require.Equal(t, test.expected, computeVerdicts(members, test.ballots), name)
		slices.Reverse(test.ballots)
		require.Equal(t, test.expected, computeVerdicts(members, test.ballots), name)
	}
}

func FuzzBallotsDegradeOnlyAMinority(f *testing.F) {
	f.Add(`[{"voter":"a1","vote":{"reason":"peer_unreachable"}},{"voter":"a2","vote":{"reason":"site_unreachable"}}]`)
	f.Fuzz(func(t *testing.T, text string) {
		var ballots []ballot
		if json.Unmarshal([]byte(text), &ballots) == nil {
			require.LessOrEqual(t, len(computeVerdicts(listNodes(ids.SiteA, 3), ballots)), 1)
		}
	})
}

func TestVoteBackoffDoublesAndIsForgotten(t *testing.T) {
	var backoff voteBackoff
	require.Equal(t, minVoteDuration, backoff.startVote(time.Hour))
	backoff.endVote(time.Hour)
	require.Equal(t, 2*minVoteDuration, backoff.startVote(time.Hour))
	for range 10 {
		require.LessOrEqual(t, backoff.startVote(time.Hour), maxVoteDuration)
	}
	require.Equal(t, minVoteDuration, backoff.startVote(time.Hour+2*voteMemory))
}
