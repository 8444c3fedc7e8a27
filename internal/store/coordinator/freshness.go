package coordinator

import (
	"cmp"
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

// ConfirmState implements api.Options.ConfirmState.
func (c *Coordinator) ConfirmState(ctx context.Context) error {
	view := c.EnvelopeService.siteView
	if view.options.ConfirmState(ctx) == nil {
		return nil
	}
	return problem.MarkNotApplied(cmp.Or[error](view.checkNotFencedOrIsolated(),
		problem.Unavailablef(problem.ReasonNoQuorum, "node %s cannot confirm its site map and keys with most of site %s", view.options.Transport.GetSelf(), view.site)))
}

// confirmSingleSiteWrite follows the commit of a write that only this site has. It returns nil if the commit preceded every
// successful fence, and any replacement of the shard's group since minGeneration. Both let the peer site go on without the write.
func (v *siteView) confirmSingleSiteWrite(ctx context.Context, id ids.Shard, minGeneration uint64) error {
	switch err := v.options.ConfirmState(ctx); {
	case v.isFenced():
		return shard.NewFencedError(v.site, true)
	case err != nil:
		return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the write is stored, but node %s cannot confirm with most of site %s that the site is not fenced", v.options.Transport.GetSelf(), v.site)
	case v.options.SiteMap.GetMap().GetMinGeneration(id) != minGeneration:
		return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the group of shard %d at site %s was replaced during this request, which may still take effect", id, v.site)
	}
	return nil
}

func hasSingleSiteReceipt(result *shard.Result) bool {
	return result.Receipt != nil && !result.Receipt.IsTwoSite
}
