package envelope

import (
	"math"
	"slices"
	"strings"
)

// partyStatus is the status of a party in the public API.
type partyStatus string

const (
	partyWaiting  partyStatus = "waiting"
	partyPending  partyStatus = "pending"
	partySigned   partyStatus = "signed"
	partyApproved partyStatus = "approved"
	partyDeclined partyStatus = "declined"
	partyCopied   partyStatus = "copied"
)

// partyRoute is the part of a Party that routing depends on.
type partyRoute struct {
	id        string
	role      Role
	order     uint32
	emailTerm Term
}

// partySet is a bit set of party indexes.
type partySet [(MaxPartyCount + 63) / 64]uint64

func (s *partySet) addIndex(index int)      { s[index/64] |= 1 << (index % 64) }
func (s *partySet) hasIndex(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

// routing tracks which parties have acted and whose turn it is. A copy is independent of the
// original, because the elements of parties never change.
type routing struct {
	parties []partyRoute
	// finished holds the parties that have signed or approved.
	finished, declined partySet
	// unfinishedCount is the number of signers and approvers outside finished, and currentOrder is
	// their lowest order.
	unfinishedCount int
	currentOrder    uint32
	// formerAddresses has one element per reassignment.
	formerAddresses *formerAddress
}

func newRouting(create *Request) routing {
	parties := create.Parties
	r := routing{parties: make([]partyRoute, len(parties))}
	for index, party := range parties {
		// The id may point into a larger buffer, which the routing must not retain.
		r.parties[index] = partyRoute{id: strings.Clone(party.Id), role: party.Role, order: party.Order, emailTerm: getEmailTerm(party.Email)}
	}
	r.applyImport(create.Import)
	r.updateTurn()
	return r
}

// findParty returns the index of the party with the given id, or -1.
func (r *routing) findParty(id string) int {
	return slices.IndexFunc(r.parties, func(party partyRoute) bool { return party.id == id })
}

// applyAction records the effect of an action, and returns false if that requires an unknown party.
func (r *routing) applyAction(request *Request) bool {
	if !request.Type.requiresTurn() && request.Type != StepType_STEP_TYPE_REASSIGN {
		return true
	}
	index := r.findParty(request.PartyId)
	switch {
	case index < 0:
		return false
	case request.Type == StepType_STEP_TYPE_REASSIGN:
		r.parties, r.formerAddresses = slices.Clone(r.parties), &formerAddress{r.parties[index].emailTerm, r.formerAddresses}
		r.parties[index].emailTerm = getEmailTerm(request.Email)
	case request.Type == StepType_STEP_TYPE_DECLINE:
		r.declined.addIndex(index)
	default:
		r.finished.addIndex(index)
		r.updateTurn()
	}
	return true
}

func (r *routing) updateTurn() {
	r.unfinishedCount, r.currentOrder = 0, math.MaxUint32
	for index, party := range r.parties {
		if party.role != Role_ROLE_CC && !r.finished.hasIndex(index) {
			r.unfinishedCount++
			r.currentOrder = min(r.currentOrder, party.order)
		}
	}
}

// getPartyStatus returns the status of a party. No party of a terminal envelope is pending.
func (r *routing) getPartyStatus(index int, envelopeStatus Status) partyStatus {
	party := r.parties[index]
	switch {
	case party.role == Role_ROLE_CC:
		return partyCopied
	case r.declined.hasIndex(index):
		return partyDeclined
	case r.finished.hasIndex(index) && party.role == Role_ROLE_SIGNER:
		return partySigned
	case r.finished.hasIndex(index):
		return partyApproved
	case envelopeStatus == Status_STATUS_SENT && party.order == r.currentOrder:
		return partyPending
	default:
		return partyWaiting
	}
}

func (r *routing) isPending(index int, envelopeStatus Status) bool {
	return r.getPartyStatus(index, envelopeStatus) == partyPending
}

func (r *routing) listPartyStatuses(envelopeStatus Status) []string {
	statuses := make([]string, len(r.parties))
	for index := range statuses {
		statuses[index] = string(r.getPartyStatus(index, envelopeStatus))
	}
	return statuses
}

// requiresParty reports whether a step of this type names a party.
func (t StepType) requiresParty() bool {
	return t.requiresTurn() || t == StepType_STEP_TYPE_VIEW || t == StepType_STEP_TYPE_REASSIGN
}

// requiresTurn reports whether only a pending party can take a step of this type.
func (t StepType) requiresTurn() bool {
	return t == StepType_STEP_TYPE_SIGN || t == StepType_STEP_TYPE_APPROVE || t == StepType_STEP_TYPE_DECLINE
}

// permitsAction reports whether a party with this role can take a step of a type that requires its turn.
func (r Role) permitsAction(stepType StepType) bool {
	switch stepType {
	case StepType_STEP_TYPE_SIGN:
		return r == Role_ROLE_SIGNER
	case StepType_STEP_TYPE_APPROVE:
		return r == Role_ROLE_APPROVER
	default:
		return r != Role_ROLE_CC
	}
}
