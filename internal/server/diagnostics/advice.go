package diagnostics

import (
	"fmt"

	"serafin.example/store/internal/domain/storeapi"
)

const summaryHiddenByFence = "Site %s is fenced, so it does not contact site %s."

// describeQuorumRecovery returns the action for a site with shards that have no leader.
func describeQuorumRecovery(site *SiteReport) string {
	if site.isWaitingForDisks() || site.NodesUp == len(site.Nodes) {
		return fmt.Sprintf(actionMissingDisks, site.Site)
	}
	return fmt.Sprintf(actionRestoreQuorum, site.Site)
}

// describeSiteRecovery returns the action for a site that peer cannot use. Only for a site that may really be
// gone does it mention a declaration of its destruction.
func describeSiteRecovery(site, peer *SiteReport) string {
	switch {
	case site.isWaitingForDisks():
		return fmt.Sprintf(actionMissingDisks, site.Site)
	case site.Mode == storeapi.ModeFenced:
		return fmt.Sprintf(actionResumeSite, site.Site)
	case site.State != StateUnreachable:
		return fmt.Sprintf("Resolve the other findings on site %s, or restore the link.", site.Site)
	case peer.Mode == storeapi.ModeFenced || peer.State == StateUnreachable:
		return fmt.Sprintf(actionAskSite, site.Site)
	default:
		return fmt.Sprintf(actionRestoreSite, site.Site)
	}
}
