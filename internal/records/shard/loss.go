package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// maxLossCauseCount bounds the header, which every command writes.
const maxLossCauseCount = 4

// maxDeclarationScopeCount bounds LossReport.DeclarationScopes. For an older source, the report applies to every step.
const maxDeclarationScopeCount = 8

// IsPending reports whether the report awaits the operator's acknowledgement. r may be nil.
func (r *LossReport) IsPending() bool {
	return r.GetLostStepCount() > 0 || len(r.GetPossibleLossCauses()) > 0
}

// renewLossReport gives the report a new id, which is the same on all replicas.
func (h *Header) renewLossReport(cause string) *LossReport {
	if h.Loss == nil {
		h.Loss = &LossReport{}
	}
	h.Loss.Id = xxh3.HashStringSeed(cause, h.Loss.Id^h.LogHash^h.MirrorHash^h.IdEpoch) | 1
	h.Loss.Scope, h.Loss.DeclarationScopes = nil, nil
	return h.Loss
}

// addPossibleLoss records that the shard may lack acknowledged steps. cause is a short clause, such as
// "both groups were empty". It needs clusterversion.Recovery.
func (h *Header) addPossibleLoss(cause string) {
	h.renewLossReport(cause)
	h.addLossCause(cause)
}

// addLossCause keeps the report's id, so no merge takes a tentative step for a possibly acknowledged one.
func (h *Header) addLossCause(cause string) {
	h.Loss = cmp.Or(h.Loss, &LossReport{})
	if report := h.Loss; !slices.Contains(report.PossibleLossCauses, cause) && len(report.PossibleLossCauses) < maxLossCauseCount {
		report.PossibleLossCauses = append(report.PossibleLossCauses, strings.Clone(cause))
	}
}

func (h *Header) markSource(node uint32, isUnmerged bool) {
	h.UnmergedNodes = slices.DeleteFunc(h.UnmergedNodes, func(other uint32) bool { return other == node })
	if isUnmerged {
		h.UnmergedNodes = append(h.UnmergedNodes, node)
	}
}

// getLossToken is not 0, and changes with the loss report and with each request that acknowledges it or marks a source.
func (h *Header) getLossToken() uint64 {
	state := fmt.Sprint(h.LossRequestId, h.IdEpoch, h.Loss.GetId(), h.Loss.GetLostStepCount(), len(h.Loss.GetPossibleLossCauses()))
	return xxh3.HashString(state) | 1
}

// isConditional reports whether request applies only with the current loss token.
func (m *machine) isConditional(request *MergeRequest) bool {
	return request.LossRequestId != 0 && m.isVersionActive(clusterversion.CorrectedRules)
}

// admitLossRequest reports whether request may apply, and then makes its token obsolete.
func (m *machine) admitLossRequest(request *MergeRequest) bool {
	if !m.isConditional(request) {
		return true
	}
	isCurrent := request.LossToken == m.header.getLossToken()
	if isCurrent {
		m.header.LossRequestId = request.LossRequestId
	}
	return isCurrent
}

// ReportRemovedSources adds a cause of possible loss for each of removedNodes whose merge was unfinished.
// h must be nil or a copy of the replicated header.
func (h *Header) ReportRemovedSources(removedNodes []ids.NodeID) {
	for _, node := range h.GetUnmergedNodes() {
		if id := ids.NodeID(node); slices.Contains(removedNodes, id) {
			h.addLossCause("node " + id.String() + " was decommissioned before its quarantined replica was merged")
		}
	}
}

// addPeerGroupLoss is addPossibleLoss for steps that only the peer's group had. It precedes that group's replacement.
func (h *Header) addPeerGroupLoss(cause string, peerSources *crosssite.Sources) {
	scope, peerSite := h.Loss.GetScope(), uint32(ids.Site(h.Protocol.Site).GetPeer())
	if scope == nil || scope.Site != peerSite {
		scope = &LossScope{PreviousId: h.Loss.GetId(), Site: peerSite, LogPosition: h.Protocol.MirrorPosition}
	}
	h.addPossibleLoss(cause)
	// An earlier group may have restarted and held the lost grant, unless the peer's last group has retired itself.
	if peerSources.GetHasDefect() {
		h.Loss.Scope = scope
	}
}

// addDeclaredPeerLoss is addPeerGroupLoss for a peer that is declared destroyed. It needs clusterversion.FinalRules.
func (h *Header) addDeclaredPeerLoss(cause string) {
	scopes := h.Loss.BuildNextDeclarationScopes(ids.Site(h.Protocol.Site).GetPeer())
	h.addPeerGroupLoss(cause, nil)
	h.Loss.DeclarationScopes = scopes
}

// BuildNextDeclarationScopes returns the DeclarationScopes of the report that follows r when declaredSite is
// declared destroyed. It does not modify r, which may be nil.
func (r *LossReport) BuildNextDeclarationScopes(declaredSite ids.Site) []*LossScope {
	scopes := append(slices.Clone(r.GetDeclarationScopes()), &LossScope{PreviousId: r.GetId(), Site: uint32(declaredSite)})
	return scopes[max(0, len(scopes)-maxDeclarationScopeCount):]
}

// IsLimitedToDeclaredPeer reports whether each loss since the state of source is that of a group of source's peer site,
// which was declared destroyed. r may be nil.
func (r *LossReport) IsLimitedToDeclaredPeer(source *Header) bool {
	return source.Protocol != nil && slices.ContainsFunc(r.GetDeclarationScopes(), func(scope *LossScope) bool {
		return source.Protocol.Site != scope.Site && source.Loss.GetId() == scope.PreviousId
	})
}

// ConcernsSource reports whether the shard may have lost an acknowledged step that source holds. r may be nil.
//
// The loss of later groups does not concern a group that was itself replaced without loss.
func (r *LossReport) ConcernsSource(source *Header) bool {
	scope, state := r.GetScope(), source.Protocol
	isEarlierGroup := scope != nil && state != nil && state.Site == scope.Site && source.Loss.GetId() == scope.PreviousId &&
		state.LogPosition < scope.LogPosition && !crosssite.AreOfSameGroup(state.LogPosition, scope.LogPosition)
	return r.GetId() != 0 && r.Id != source.Loss.GetId() && !isEarlierGroup
}

// LossTotals sums the pending reports of a site's shards.
type LossTotals struct {
	LostStepCount int64 `json:"lost_steps"`
	// PossibleShardCount counts the shards that may lack further steps, for the distinct Causes.
	PossibleShardCount int      `json:"shards_with_possible_loss"`
	Causes             []string `json:"causes,omitempty"`
}

// AddReport takes the report of one shard, which may be nil.
func (t *LossTotals) AddReport(report *LossReport) {
	t.LostStepCount += report.GetLostStepCount()
	if causes := report.GetPossibleLossCauses(); len(causes) > 0 {
		t.PossibleShardCount, t.Causes = t.PossibleShardCount+1, slices.Compact(slices.Sorted(slices.Values(append(t.Causes, causes...))))
	}
}
