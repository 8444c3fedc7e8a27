package sitemap

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

var errCommandExpired = problem.Unavailablef(problem.ReasonTimeout, "the request's deadline passed, or its connection closed, before the site map was changed")

// mapChange is the input of commitChange.
type mapChange struct {
	description string
	apply       func(successor *MapRecord) error
	// endsPendingFence is true if apply replaces MapRecord.FenceProposal.
	endsPendingFence bool
}

// changeMap is commitChange for a change that may commit at any later time.
func (m *Manager) changeMap(ctx context.Context, description string, apply func(successor *MapRecord) error) error {
	_, err := m.commitChange(ctx, mapChange{description: description, apply: apply})
	return err
}

// changeMode is runCommand for a change that replaces MapRecord.FenceProposal.
func (m *Manager) changeMode(ctx context.Context, description string, apply func(successor *MapRecord) error) error {
	return m.runCommand(ctx, mapChange{description: description, apply: apply, endsPendingFence: true})
}

// runCommand commits an unchanged map and then change, and delivers the result to a quorum of the site. A proposal cannot be withdrawn from a Raft log, so without
// a quorum only the unchanged map is left there. After an error without problem.ReasonOutcomeUnknown, change commits no more.
func (m *Manager) runCommand(ctx context.Context, change mapChange) error {
	// A refusal needs no quorum.
	checkChange := func(unchanged *MapRecord) error { return change.apply(proto.CloneOf(unchanged)) }
	if err := m.changeMap(ctx, change.description, checkChange); err != nil {
		return err
	}
	isProposed, err := m.commitChange(ctx, change)
	// A fence that commits without a reply withdraws its own proposal.
	if isProposed && (errors.Is(err, errProposalWithdrawn) || errors.Is(err, errCommandExpired) || errors.Is(err, errClosed) || err != nil && ctx.Err() != nil) {
		return problem.Unavailablef(problem.ReasonOutcomeUnknown,
			"the site map's quorum has not confirmed the request to %s, which can still take effect; repeat or reverse the command until that succeeds", change.description)
	}
	// The caller of a fence confirms it by a stricter rule.
	if current := m.cache.getMap(); err == nil && (!change.endsPendingFence || current.GetSiteMode() != storeapi.ModeFenced) {
		return m.deliverToQuorum(ctx, current)
	}
	return err
}

// commitChange applies change to the newest map until the result is committed, change fails or ctx ends.
// A change without effect is committed too, because the cached map may be obsolete.
func (m *Manager) commitChange(ctx context.Context, change mapChange) (isProposed bool, err error) {
	if !m.isAdmitted.Load() {
		return false, errNotAdmitted
	}
	for m.lifetime.Err() == nil {
		base := m.cache.getRecord()
		if err = nil; change.endsPendingFence {
			err = m.prepareModeChange(ctx, base)
		}
		if err == nil {
			successor := base.newSuccessor()
			if err := change.apply(successor); err != nil {
				return isProposed, err
			}
			// After this check, any later command takes the version of successor first.
			if commanddeadline.HasExpired(ctx) {
				return isProposed, errCommandExpired
			}
			if isProposed, err = true, m.commitMap(ctx, successor); err == nil {
				return true, nil
			}
		}
		if !waitForWake(ctx, nil, m.getRetryDelay()) {
			return isProposed, fmt.Errorf("%s: %w: %w", change.description, ctx.Err(), err)
		}
	}
	return isProposed, errClosed
}
