package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// A caller that asks every node needs no ReadIndex per group. Each node reports the terms of its replicas, and the caller
// counts them as a leader would count the answers to its heartbeats. See journal/site-surveys.md.

func (g *Group) publishLeader(leader uint64) {
	g.publishedLeader.Store(uint32(getNode(leader)))
	if leader == raft.None {
		g.publishedTerm.Store(0)
	} else {
		g.publishedTerm.Store(g.term)
	}
}

// ReportTerm returns nil unless the replica is verified and knows a leader.
func (g *Group) ReportTerm() *TermReport {
	term := g.publishedTerm.Load()
	if term == 0 || !g.IsVerified() || g.GetQuarantineReason() != "" {
		return nil
	}
	return &TermReport{Group: uint64(g.id), Generation: g.generation, Term: term, RaftId: g.self.getRaftID()}
}

// ClaimLeadership returns nil where ConfirmLeadership could not succeed. It must be called on the group's goroutine.
func (g *Group) ClaimLeadership() *TermReport {
	claim := g.ReportTerm()
	if claim == nil || !g.canLead() {
		return nil
	}
	claim.Voters = slices.Clone(g.log.applied.Voters)
	return claim
}

type termKey struct{ group, generation, term, raftID uint64 }

// TermSet holds the results of ReportTerm from several nodes.
type TermSet map[termKey]bool

// AddReports adds the reports of one node.
func (s TermSet) AddReports(reports []*TermReport) {
	for _, report := range reports {
		s[termKey{report.Group, report.Generation, report.Term, report.RaftId}] = true
	}
}

// ConfirmsClaim reports whether the group had no later leader when the first of the reports was made. claim may be nil.
func (s TermSet) ConfirmsClaim(claim *TermReport) bool {
	supporterCount := 0
	for _, voter := range claim.GetVoters() {
		if s[termKey{claim.Group, claim.Generation, claim.Term, voter}] {
			supporterCount++
		}
	}
	return 2*supporterCount > len(claim.GetVoters())
}
