package sitemap

import (
	"context"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// partialBootstrapDelay lets the nodes that an operator starts together all take part in the bootstrap.
const partialBootstrapDelay = 5 * time.Second

// refreshRoster must succeed before a bootstrap. A configuration directory lists only the nodes that existed when it
// was issued, and its bootstrap marker may be a copy. Nodes that were added later may be running the site.
func (m *Manager) refreshRoster(ctx context.Context) error {
	site := m.self.GetSite()
	peerNodes := m.options.Members.GetNodeIDs(site.GetPeer())
	responders := m.options.Recovery.FetchRosters(ctx, append(slices.Clip(peerNodes), ids.Witness))
	_, hasWitnessAnswered := m.options.Recovery.FindPreviousRun()
	hasWitness, peerCount := hasWitnessAnswered && slices.Contains(responders, ids.Witness), countNodesIn(peerNodes, responders)
	// Either the witness or the peer site may have been down while the site grew. Without
	// a marker, checkDisksAreDispensable has already shown that the peer site is current.
	isConfirmed := 2*peerCount >= len(peerNodes) && (hasWitness || !m.options.Recovery.HasBootstrapMarker())
	if isConfirmed || len(responders) > 0 && m.IsRecoveryRequested() {
		return nil
	}
	return fmt.Errorf("a bootstrap needs the current members of site %s from the witness and from half of nodes %v, but only %v answered; start them, or at least one and run `serafin site recover %s`",
		site, peerNodes, responders, site)
}

// updateBootstrapRank follows a failed attempt in an empty site. If the ballot leader lacks a reply from the witness
// or a node of the peer site, it takes the last rank, so that each node tries in turn over its own routes.
func (a *admission) updateBootstrapRank(ctx context.Context, replies survey) {
	isLeader := replies.findBallotLeader() == a.self
	if a.cache.getRecord() != nil || time.Since(a.startTime) < partialBootstrapDelay || !isLeader && a.bootstrapRank.Load() <= initialBootstrapRank {
		return
	}
	processes := append(slices.Clip(a.options.Members.GetNodeIDs(a.self.GetSite().GetPeer())), ids.Witness)
	if len(a.options.Recovery.FetchRosters(ctx, processes)) == len(processes) {
		a.bootstrapRank.Store(initialBootstrapRank)
	} else if isLeader {
		a.bootstrapRank.Store(replies.getHighestBootstrapRank() + 1)
	}
}

// hasValidBootstrapMarker is false for a marker that was installed again after the node's first admission.
func (m *Manager) hasValidBootstrapMarker() bool {
	hasRunBefore, _ := m.options.Recovery.FindPreviousRun()
	return m.options.Recovery.HasBootstrapMarker() && !hasRunBefore
}

// needsDeclaration reports whether only a minority of silent nodes prevents a bootstrap.
func (a *admission) needsDeclaration(replies survey) bool {
	return !replies.isComplete() && replies.allowsBallot(true) && time.Since(a.startTime) >= partialBootstrapDelay
}

func (m *Manager) listShards() []ids.Shard {
	shards := make([]ids.Shard, m.options.ShardCount)
	for index := range shards {
		shards[index] = ids.Shard(index)
	}
	return shards
}

func (m *Manager) describeMissingReplies(replies survey) string {
	description := fmt.Sprintf("requires all %d nodes, and %d replied", replies.nodeCount, len(replies.states))
	missingNodes := slices.DeleteFunc(slices.Clone(m.getSurveyedNodes()), func(node ids.NodeID) bool { return replies.states[node] != nil })
	if len(missingNodes) == 0 {
		return description
	}
	return fmt.Sprintf("%s; start nodes %v, or run `serafin site recover %s` if they are lost", description, missingNodes, m.self.GetSite())
}
