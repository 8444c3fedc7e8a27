package blob

// Cleanup deletes a file while one node of its list is silent. That node brings its copy back, and repair spreads it, because it
// may as well be the last copy of a referenced file. So a copy alone does not show that a file exists. Two confirmed copies do,
// and so do an upload inside the grace period and a reference. Each copy that a site makes for itself records what was known then.

import (
	"time"

	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

// graceState says whether the upload time of a copy is inside the grace period.
type graceState uint8

const (
	graceRunning graceState = iota
	// graceUnknown means that the period has ended only if the node's downtime counts.
	graceUnknown
	graceEnded
	// graceUnmeasured is graceUnknown for a copy that may prove more once its node has the agreed time.
	graceUnmeasured
)

// getGraceState takes the age of a copy by the store's clock, and an upper bound of its real age.
func getGraceState(minAge, maxAge, gracePeriod time.Duration) graceState {
	switch {
	case minAge >= gracePeriod:
		return graceEnded
	case maxAge >= gracePeriod:
		return graceUnknown
	default:
		return graceRunning
	}
}

// copyDescription is a holder's answer to modeExistence.
type copyDescription struct {
	origin pack.Origin
	grace  graceState
}

// recentUpload describes a copy that cleanup cannot have deleted.
var recentUpload = copyDescription{pack.OriginUpload, graceRunning}

// answerFirstDescription and the answers below it encode a copyDescription.
const answerFirstDescription answer = -16

// Each origin has graceStateCount codes. Those with graceUnmeasured follow, and release 0.3 takes them for unconfirmed copies.
const (
	graceStateCount     = answer(graceUnmeasured)
	firstUnmeasuredCode = answer(pack.OriginDeleted+1) * graceStateCount
	// pendingProofOffset is added to the code while a proof of the file is pending. It needs cluster version 6.
	pendingProofOffset answer = 64
)

func hasPendingProof(value answer) bool { return value <= answerFirstDescription-pendingProofOffset }

func (d copyDescription) encodeAnswer() answer {
	if d.grace == graceUnmeasured {
		return answerFirstDescription - firstUnmeasuredCode - answer(d.origin)
	}
	return answerFirstDescription - answer(d.origin)*graceStateCount - answer(d.grace)
}

func decodeDescription(value answer) (description copyDescription, isDescription bool) {
	code := answerFirstDescription - value
	if hasPendingProof(value) {
		code -= pendingProofOffset
	}
	if code >= firstUnmeasuredCode {
		return copyDescription{pack.Origin(code - firstUnmeasuredCode), graceUnmeasured}, true
	}
	return copyDescription{pack.Origin(code / graceStateCount), graceState(code % graceStateCount)}, code >= 0
}

// existence is what the copies at one site show about a file, whatever references it. Its values are sent between the sites.
type existence answer

const (
	// existenceProven needs no further question.
	existenceProven existence = 0
	// existenceAbsent and existenceUnknown mean that no copy was found. In the second case a silent node may hold an upload.
	existenceAbsent  = existence(answerAbsent)
	existenceUnknown = existence(answerUnknown)
	// existenceDeleted means that there are copies, but none of a write quorum or of a recent upload.
	existenceDeleted existence = -5
	// existenceUncertain means that the copies depend on a silent node, or on an age that is not known.
	existenceUncertain existence = -6
)

func (e existence) isRuledOut() bool { return e == existenceAbsent || e == existenceDeleted }

func (e existence) hasUnprovenCopy() bool { return e == existenceDeleted || e == existenceUncertain }

// getCopyOrigin returns the origin of a further copy at the site.
func (e existence) getCopyOrigin() pack.Origin {
	switch {
	case e == existenceProven:
		return pack.OriginConfirmed
	case e.isRuledOut():
		return pack.OriginDeleted
	default:
		return pack.OriginUncertain
	}
}

// copyEvidence accumulates the descriptions of one file's copies.
type copyEvidence struct {
	hasCopy, hasRecentUpload, mayHaveRecentUpload, hasUnmeasuredCopy, hasPendingProof bool
	// hasMisplacedCopy means that the file's write quorum may have been on nodes that have left its list.
	hasMisplacedCopy, hasSilentMisplacedHolder bool
	weakestOrigin                              pack.Origin
}

// addCopy returns the answer as which the copy counts in a quorum.
func (e *copyEvidence) addCopy(held copyDescription, isProofPending bool) answer {
	e.hasPendingProof = e.hasPendingProof || isProofPending
	e.hasCopy, e.weakestOrigin = true, max(e.weakestOrigin, held.origin)
	if held.origin == pack.OriginDeleted {
		return answerAbsent
	}
	// The time of any other origin is that of the copying, which is only an upper bound of the upload time.
	e.hasRecentUpload = e.hasRecentUpload || held == recentUpload
	e.mayHaveRecentUpload = e.mayHaveRecentUpload || held.grace != graceEnded
	e.hasUnmeasuredCopy = e.hasUnmeasuredCopy || held.grace == graceUnmeasured
	if held.origin.IsConfirmed() {
		return 0
	}
	return answerMissing
}

// getServedExistence is getExistence for the answer to a client, which must not be overturned by the write of a pending proof.
func (c *answerCounts) getServedExistence() existence {
	found := c.getExistence()
	if found.isRuledOut() && c.evidence.hasPendingProof {
		return existenceUncertain
	}
	return found
}

// getExistence takes the answers to modeExistence.
func (c *answerCounts) getExistence() existence {
	quorum, evidence := placement.GetFileWriteQuorum(c.listLength), c.evidence
	switch {
	case c.isDurable() || evidence.hasRecentUpload:
		return existenceProven
	case !evidence.hasCopy && c.isAbsent() && !evidence.hasSilentMisplacedHolder:
		return existenceAbsent
	case !evidence.hasCopy:
		return existenceUnknown
	case evidence.hasSilentMisplacedHolder || evidence.hasUnmeasuredCopy:
		return existenceUncertain
	case c.listLength-c.absentCount < quorum && !evidence.hasMisplacedCopy:
		return existenceDeleted
	case evidence.mayHaveRecentUpload:
		return existenceUncertain
	case c.holderCount+c.lackingCount == c.listLength:
		return existenceDeleted
	case (c.holderCount == 0 || evidence.weakestOrigin == pack.OriginDeleted) && c.listLength-c.absentCount-c.holderCount < quorum:
		// The silent node cannot have the second copy of an upload that followed the delete.
		return existenceDeleted
	default:
		return existenceUncertain
	}
}
