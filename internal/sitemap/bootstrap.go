package sitemap

import (
	"context"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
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
