package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/multiraft"
)

func TestOneUnconfirmedClaimDiscardsTheReferencesOfItsNode(t *testing.T) {
	for followerTerm, expectedShards := range map[uint64][]uint32{5: {0, 1}, 6: nil} {
		reply := &NodeReferences{IsReferenced: []bool{true}}
		for group := range uint64(2) {
			reply.Claims = append(reply.Claims, &multiraft.TermReport{Group: group, Term: 5, RaftId: 1, Voters: []uint64{1, 2, 3}})
		}
		terms := multiraft.TermSet{}
		terms.AddReports(reply.Claims)
		terms.AddReports([]*multiraft.TermReport{{Group: 0, Term: 5, RaftId: 2}, {Group: 1, Term: followerTerm, RaftId: 2}})
		terms.AddReports([]*multiraft.TermReport{{Group: 1, Term: 5, RaftId: 4}}) // A learner does not count.
		reply.resolveClaims(terms)
		require.Equal(t, expectedShards, reply.Shards)
		require.Equal(t, expectedShards != nil, reply.IsReferenced[0])
	}
}
