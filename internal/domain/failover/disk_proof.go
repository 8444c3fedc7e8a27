package failover

import "serafin.example/store/internal/base/ids"

// A private envelope needs no grant, so only a quorum of its shard's voters knows of it. The other site's copy
// therefore never shows that a disk is dispensable. journal/former-voters.md gives the reasons for the rule below.

// DiskProof is what a node can show about the steps that it stored as a voter of a shard.
type DiskProof uint8

// The proofs, from the weakest to the strongest.
const (
	// ProofPending means that the node is down, or that its disk has not been compared yet.
	ProofPending DiskProof = iota
	// ProofOldCopy is ProofDiskLost for a restored machine that an observer's counter has convicted, possibly after its shard's cold start.
	ProofOldCopy
	// ProofDiskLost means that the node may have stored steps that neither its present disk nor the other site has.
	ProofDiskLost
	// ProofUnrefuted means that nothing shows a loss, but that the machine may be a restored copy, as after a power loss.
	ProofUnrefuted
	// ProofComplete means that the node's present disk or the other site has every step that the node stored.
	ProofComplete
)

// OperatorConfirmation is the statement that accompanies `serafin site recover`. Each value includes the lower ones.
type OperatorConfirmation uint8

// The values of OperatorConfirmation.
const (
	ConfirmsNothing OperatorConfirmation = iota
	// ConfirmsNewestDisks states that no node runs on a restored copy. It overrides no evidence of a loss.
	ConfirmsNewestDisks
	// ConfirmsDataLoss gives up the steps that no present copy has.
	ConfirmsDataLoss
)

// FormatCommand returns the command that recovers site with the confirmation c, in backquotes.
func (c OperatorConfirmation) FormatCommand(site ids.Site) string {
	flag := [...]string{ConfirmsNewestDisks: " --confirm-newest-disks", ConfirmsDataLoss: " --confirm-data-loss"}[c]
	return "`serafin site recover " + site.String() + flag + "`"
}

// DecideRequiredConfirmation returns what an operator must confirm before a shard may stop waiting for a set of voters.
// proofs has one element per voter, and any quorumSize of them may have acknowledged a step.
func DecideRequiredConfirmation(proofs []DiskProof, quorumSize int) OperatorConfirmation {
	var counts [ProofComplete + 1]int
	for _, proof := range proofs {
		counts[proof]++
	}
	switch {
	case counts[ProofPending]+counts[ProofOldCopy]+counts[ProofDiskLost] >= quorumSize:
		return ConfirmsDataLoss
	case counts[ProofPending] > 0 && len(proofs)-counts[ProofComplete] >= quorumSize:
		// The pending node may have the only evidence that the others are restored copies.
		return ConfirmsNewestDisks
	default:
		return ConfirmsNothing
	}
}

// VoterWait describes the former voters for which a shard waits. The zero value means that evidence covers them all.
type VoterWait struct {
	RequiredConfirmation OperatorConfirmation
	// Nodes are down, or may have lost steps with their disks.
	Nodes []ids.NodeID
	// ProvenNodes are those whose proofs have counted. Their quarantines may have steps that the shard lacks.
	ProvenNodes []ids.NodeID
}
