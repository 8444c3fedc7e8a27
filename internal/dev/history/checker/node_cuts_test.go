package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestNodeCutSeparatesSitesOnlyIfMostNodesAreUnreachable(t *testing.T) {
	for name, test := range map[string]struct {
		target, peer, killedNode  string
		nodeCount                 int
		isSequential, isViolation bool
	}{
		"cut to the node":         {"a", "b1", "b2", 3, false, false},
		"cut from the node":       {"b1", "a", "b2", 3, false, false},
		"two of four nodes":       {"a", "b1", "b2", 4, false, true},
		"same node":               {"a", "b1", "b1", 3, false, true},
		"one node per site":       {"a", "b1", "a2", 3, false, true},
		"cut from the witness":    {"b1", history.Witness, "b2", 3, false, true},
		"cut from one node":       {"a1", "b1", "b2", 3, false, true},
		"kill that follows a cut": {"a", "b1", "b2", 3, true, true},
	} {
		build := func(b *builder, _ *operation) {
			b.readStatus("a", client.StateInSync)
			status := b.readStatus("b", client.StateInSync)
			status.NodesUp, status.NodesTotal = test.nodeCount, test.nodeCount
			killNode := func() {
				b.runDuringFault(history.Fault{Kind: history.Kill, Target: test.killedNode}, func() {
					b.viewEnvelope("a").Durability = client.SingleSite
					b.readStatus("a", client.StateAlone)
					setError(b.readEnvelope("a"), client.CodeUnavailable)
				})
			}
			cut := history.Fault{Kind: history.Cut, Target: test.target, Peer: test.peer, IsOneWay: true}
			if test.isSequential {
				b.runDuringFault(cut, func() {})
				killNode()
			} else {
				b.runDuringFault(cut, killNode)
			}
		}
		for _, checkName := range []string{"single_site_needs_outage", "single_site_ends", "status_follows_faults", "signing_continues"} {
			require.Equal(t, test.isViolation, hasViolation(t, checkName, build), "%s: %s", name, checkName)
		}
	}
}

func TestHandoffIsAuthorizedIfMostNodesAreSilentTowardsTheWitness(t *testing.T) {
	for name, current := range map[string]struct {
		cutNode, cutPeer string
		nodeCount        int
		isAuthorized     bool
	}{
		"two of three":          {"a2", history.Witness, 3, true},
		"two of five":           {"a2", history.Witness, 5, false},
		"one node":              {"a3", history.Witness, 3, false},
		"witness still reached": {"a2", "b", 3, false},
	} {
		violations := findViolations(t, historyCase{build: func(b *builder, _ *operation) {
			status := b.readStatus("a", client.StateInSync)
			status.NodesUp, status.NodesTotal = current.nodeCount, current.nodeCount
			b.runDuringFault(history.Fault{Kind: history.Kill, Target: "a3"}, func() {
				b.runDuringFault(history.Fault{Kind: history.Cut, Target: current.cutNode, Peer: current.cutPeer}, func() { b.viewEnvelope("b") })
			})
			b.readEnvelope("b")
		}})
		require.Equal(t, current.isAuthorized, len(violations) == 0, "%s: %v", name, violations)
	}
}
