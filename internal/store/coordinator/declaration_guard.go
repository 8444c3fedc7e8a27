package coordinator

import (
	"context"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/net/transport"
)

const (
	// peerSilenceTimeout covers the time in which the witness finds a site silent, also after its own start.
	peerSilenceTimeout   = 3 * time.Second
	presencePollInterval = 100 * time.Millisecond
)

// checkPeerStopped refuses to give up on a site that may only be cut off from this one. If the site answers
// this node, each shard decides by whether its peer group is empty.
func (c *SiteController) checkPeerStopped(ctx context.Context) (isSilent bool, err error) {
	if c.status.fetchPeerSummary() != nil {
		return false, nil
	}
	return true, CheckPeerSilent(ctx, c.options.Transport)
}

// CheckPeerSilent fails unless the witness hears no node of the peer site.
func CheckPeerSilent(ctx context.Context, network *transport.Transport) error {
	for deadline := time.Now().Add(peerSilenceTimeout); ; {
		watchdog.ReportProgress(ctx)
		presence, err := witness.QueryPresence(ctx, network, witness.FenceUnchanged)
		if err == nil {
			err = checkSiteSilent(network.GetSelf().GetSite().GetPeer(), presence)
		}
		if err == nil || time.Now().After(deadline) || clock.Sleep(ctx, presencePollInterval) != nil {
			return err
		}
	}
}

func checkSiteSilent(site ids.Site, presence *witness.Presence) error {
	switch {
	case len(presence.HeardNodes) > 0:
		return problem.Errorf(problem.InvalidTransition, "the witness still hears %d nodes of site %s, such as %s, so it cannot be declared destroyed; restore the link, or stop those nodes",
			len(presence.HeardNodes), site, ids.NodeID(presence.HeardNodes[0]))
	case presence.IsFenced:
		return problem.Errorf(problem.InvalidTransition, "site %s is fenced but still runs, so it cannot be declared destroyed; resume it, or stop its nodes", site)
	case !presence.IsSettled:
		return problem.Unavailablef(problem.ReasonStarting, "the witness has just started or reconnected, and may not have heard site %s yet", site)
	}
	return nil
}
