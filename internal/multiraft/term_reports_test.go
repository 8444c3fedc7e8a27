package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func (c *cluster) collectTerms(nodes ...ids.NodeID) TermSet {
	terms := TermSet{}
	for _, node := range nodes {
		if report := inspectMachine(c, node, 0, func(m *listMachine) *TermReport { return m.group.ReportTerm() }); report != nil {
			terms.AddReports([]*TermReport{report})
		}
	}
	return terms
}

func TestTermsConfirmNoReplacedLeader(t *testing.T) {
	for name, replaceLeader := range map[string]func(*cluster){
		"election": func(c *cluster) {
			c.isolateNode(node1)
			c.setDown(node1, true)
		},
		"cold start": func(c *cluster) {
			c.stopNode(node2)
			c.stopNode(node3)
			c.isolateNode(node1)
			c.restartNode(node2)
			c.restartNode(node3)
			c.waiveMissingVoters(node2, node3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, 0)
			var claim *TermReport
			waitUntil(t, "a follower confirms the leader", func() bool {
				claim = inspectMachine(c, node1, 0, func(m *listMachine) *TermReport { return m.group.ClaimLeadership() })
				return c.collectTerms(node1, node2).ConfirmsClaim(claim)
			})
			require.False(t, c.collectTerms(node1).ConfirmsClaim(claim))
			replaceLeader(c)
			waitUntil(t, "another replica leads", func() bool { return c.isLeader(node2, 0) || c.isLeader(node3, 0) })
			terms := c.collectTerms(node2, node3)
			terms.AddReports([]*TermReport{claim})
			require.False(t, terms.ConfirmsClaim(claim))
		})
	}
}
