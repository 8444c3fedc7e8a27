package sitemap

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"serafin.example/store/internal/domain/storeapi"
)

// Why the two sites never both fence themselves.
//
// A site commits a proposal, has the peer commit its consent, and then commits the fence only if the
// proposal still stands. A consent deletes the consenting site's own proposal, and a fenced site gives
// none. So if both were fenced, each consent would precede the proposal of the site that gave it. But
// each proposal precedes the consent that it asks for, which makes a cycle.
//
// The value that FenceProposal already has serves as the proposal, so that a proposal
// that commits late does not end a pendingFence. A deleted proposal therefore leaves a new random value.
//
// A pendingFence outlasts a consent that had begun before it. The peer's proposal precedes that consent, so the consent
// that the peer gave to the pendingFence has deleted it.

var (
	errFenced            = errors.New("the site is fenced")
	errProposalWithdrawn = errors.New("the proposal to fence the site was withdrawn")
	errNoAutomaticFence  = errors.New("the site has not fenced itself")
)

// FenceCause is the reason for which a site fences itself.
type FenceCause string

const (
	// CauseOperator lasts until an operator sets a mode.
	CauseOperator FenceCause = "an operator's command"
	// CauseLostQuorums also ends with EndAutomaticFence, or when an operator requests recovery.
	CauseLostQuorums FenceCause = "too many shards have no quorum"
	// CauseNoSpace also ends with EndAutomaticFence.
	CauseNoSpace FenceCause = "too many disks are full"
)

// FenceSelf fences this site, unless requestConsent fails. That function must return nil only once
// ConsentToPeerFence, called after it began, has succeeded at the peer site.
func (m *Manager) FenceSelf(ctx context.Context, cause FenceCause, requestConsent func(context.Context) error) error {
	if m.needsPendingFence() {
		record, err := m.fetchFenceBase(ctx)
		if err != nil {
			return err
		}
		if cause != CauseOperator && m.isFenced(record) {
			return errFenced
		}
		if err := requestConsent(ctx); err != nil {
			return err
		}
		return m.setPendingFence(ctx, record, cause)
	}
	proposal, err := m.setFenceProposal(ctx)
	if err != nil {
		return err
	}
	if err := requestConsent(ctx); err != nil {
		return err
	}
	return m.changeMode(ctx, "fence the site", func(successor *MapRecord) error {
		if successor.FenceProposal != proposal {
			return errProposalWithdrawn
		}
		if cause != CauseOperator && m.isFenced(successor) {
			return errFenced
		}
		successor.setFence(cause)
		return nil
	})
}

// RenewFence gives the fence of a site that is fenced already CauseOperator.
func (m *Manager) RenewFence(ctx context.Context) error {
	if m.needsPendingFence() {
		record, err := m.fetchFenceBase(ctx)
		if err != nil {
			return err
		}
		return m.setPendingFence(ctx, record, CauseOperator)
	}
	return m.SetSiteMode(ctx, storeapi.ModeFenced)
}

// ConsentToPeerFence fails if this site is fenced, and otherwise aborts a FenceSelf that is in progress here.
func (m *Manager) ConsentToPeerFence(ctx context.Context) error {
	return m.changeMode(ctx, "consent to the fence of the other site", func(successor *MapRecord) error {
		if m.isFenced(successor) {
			return errFenced
		}
		successor.replaceFenceProposal()
		return nil
	})
}

func (m *Manager) isFenced(record *MapRecord) bool {
	return record.Mode == string(storeapi.ModeFenced) || m.cache.getMap().pendingFence != nil
}

func (m *Manager) setFenceProposal(ctx context.Context) (proposal uint64, err error) {
	err = m.changeMap(ctx, "set the proposal to fence the site", func(successor *MapRecord) error {
		if m.isFenced(successor) {
			return errFenced
		}
		proposal = successor.FenceProposal
		return nil
	})
	return proposal, err
}

// EndAutomaticFence restores the mode that preceded a fence without CauseOperator. It fails if an
// operator has set a mode since.
func (m *Manager) EndAutomaticFence(ctx context.Context) error {
	return m.changeMode(ctx, "resume the site", func(successor *MapRecord) error {
		if !successor.hasAutomaticFence() || m.cache.getMap().pendingFence != nil {
			return errNoAutomaticFence
		}
		successor.restoreModeBeforeFence()
		return nil
	})
}

// HasAutomaticFence reports whether the site has fenced itself, and has committed that.
func (m *Map) HasAutomaticFence() bool {
	return m.record.hasAutomaticFence() && m.pendingFence == nil
}

func (r *MapRecord) hasAutomaticFence() bool {
	return r.ModeAfterSpaceFence != "" || r.IsFencedForQuorums
}

func (r *MapRecord) restoreModeBeforeFence() {
	r.setMode(cmp.Or(storeapi.SiteMode(r.ModeAfterSpaceFence), storeapi.ModeActive))
}

func (r *MapRecord) setMode(mode storeapi.SiteMode) {
	r.Mode, r.ModeAfterSpaceFence, r.IsFencedForQuorums = string(mode), "", false
	r.replaceFenceProposal()
}

func (r *MapRecord) replaceFenceProposal() {
	r.FenceProposal, r.FenceProposalVersion = rand.Uint64(), r.Version
}

func (r *MapRecord) setFence(cause FenceCause) {
	previousMode := r.Mode
	if r.setMode(storeapi.ModeFenced); cause != CauseOperator && previousMode != r.Mode {
		r.ModeAfterSpaceFence = previousMode
	}
	r.IsFencedForQuorums = cause == CauseLostQuorums
}
