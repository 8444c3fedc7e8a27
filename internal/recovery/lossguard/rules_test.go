package lossguard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
)

// newSurvey takes one letter per voter of shard 0: i is intact, q intact in quarantine, o old, p intact but of the
// previous group, h intact with a hold for the last node, e empty, and s silent.
func newSurvey(disks string) siteSurvey {
	var survey siteSurvey
	var voters []multiraft.Member
	for index := range disks {
		node := ids.NodeID(index + 1)
		survey.nodes, voters = append(survey.nodes, node), append(voters, multiraft.Member{Node: node})
	}
	var copies []Copy
	for index, disk := range disks {
		added := Copy{Member: voters[index], Voters: voters, GroupNumber: 2, DetachNumber: 1, IsIntact: disk != 'o', IsQuarantined: disk == 'q'}
		switch disk {
		case 's':
			survey.silentNodes = append(survey.silentNodes, survey.nodes[index])
			continue
		case 'e':
			continue
		case 'p':
			added.GroupNumber--
		case 'h':
			added.SourceNodes = survey.nodes[len(disks)-1:]
		}
		copies = append(copies, added)
	}
	survey.shards = map[ids.Shard]ShardDisks{0: {Copies: copies}}
	return survey
}

func TestRecoveryNeedsConfirmationUnlessACopyHasAllSteps(t *testing.T) {
	closed, open := []failover.Mirror{{Closed: 1}}, []failover.Mirror{{}}
	for name, test := range map[string]struct {
		own, peer                 string
		mirrors                   []failover.Mirror
		granted, lostDetachNumber uint64
		expectedLacking           []ids.NodeID
		expectedRequired          []ids.NodeID
	}{
		"power loss":                  {own: "iii", granted: 1, expectedRequired: []ids.NodeID{1, 2, 3}},
		"one dead node":               {own: "iis", granted: 1, expectedRequired: []ids.NodeID{1, 2}},
		"two of five lost":            {own: "iiieo", granted: 1, expectedRequired: []ids.NodeID{1, 2, 3}},
		"one of two lost":             {own: "ie", granted: 1, expectedRequired: []ids.NodeID{1}},
		"intact quarantine":           {own: "iqe", granted: 1, expectedRequired: []ids.NodeID{1}},
		"old and dead node":           {own: "ios", peer: "iii", mirrors: open, granted: 1, expectedLacking: []ids.NodeID{2, 3}},
		"three of five lost":          {own: "iieeo", granted: 1, expectedLacking: []ids.NodeID{3, 4, 5}},
		"copy of a replaced group":    {own: "ipe", granted: 1, expectedLacking: []ids.NodeID{2, 3}},
		"unmounted under a grant":     {own: "eee", peer: "iii", mirrors: open, granted: 1, expectedLacking: []ids.NodeID{1, 2, 3}},
		"forgotten grant":             {own: "iii", peer: "iii", mirrors: closed, granted: 2, expectedLacking: []ids.NodeID{1, 2, 3}},
		"peer has all steps":          {own: "eos", peer: "iis", mirrors: closed, granted: 1},
		"peer is old too":             {own: "eee", peer: "ioo", mirrors: closed, granted: 1, expectedLacking: []ids.NodeID{1, 2, 3}},
		"anchor shows a detachment":   {own: "eee", peer: "iii", mirrors: closed, granted: 1, lostDetachNumber: 2, expectedLacking: []ids.NodeID{1, 2, 3}},
		"declared destroyed":          {own: "eee", mirrors: []failover.Mirror{{IsDeclaredDestroyed: true}}, granted: 1},
		"dead node with a quarantine": {own: "hhs", peer: "iii", mirrors: closed, granted: 1, expectedLacking: []ids.NodeID{3}},
	} {
		e := evidence{site: ids.SiteA, own: newSurvey(test.own), peer: newSurvey(test.peer), mirrors: failover.CoverageEvidence{
			Grants:  map[ids.Shard]*failover.GrantState{0: {Granted: [2]uint64{test.granted}, Trust: failover.TrustDisk}},
			Mirrors: map[ids.Shard][]failover.Mirror{0: test.mirrors},
		}}
		e.own.shards[0] = ShardDisks{e.own.shards[0].Copies, test.lostDetachNumber}
		result := e.assessShards([]ids.Shard{0})
		require.Equal(t, test.expectedLacking != nil, len(result.endangeredShards) > 0, name)
		require.Equal(t, test.expectedLacking, sortNodes(result.lackingNodes), name)
		require.Equal(t, test.expectedRequired, sortNodes(result.requiredNodes), name)
	}
}
