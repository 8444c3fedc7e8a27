package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/net/transport"
)

const (
	// consentNodeCount nodes are asked at once, since one may be down or have an obsolete site map.
	consentNodeCount = 3
	// operatorConsentTimeout leaves time to ask the witness within the API's limit of 4 s.
	operatorConsentTimeout = 2 * time.Second
)

var (
	// The text of errSiteFenced is part of the wire format.
	errSiteFenced = errors.New("the site is fenced")
	errNoConsent  = errors.New("no node of the peer site has consented")

	errPeerModeUnknown = errors.New("neither the other site nor the witness answers, so that site may be fenced too; restore a route, or stop this site's nodes instead")
	errPeerNotServing  = errors.New("the other site cannot serve every shard and file group")
	errPeerSilent      = errors.New("the witness does not hear most nodes of the other site")
)

// fenceForOperator fences this site unless its peer is fenced or cannot serve every shard and file group. If the peer does not answer, the witness
// must hear all but one of its nodes, which must reach each other: the witness forgets the fence of a site that has stopped, and two dead nodes can break a quorum. It fails if neither answers.
func (c *SiteController) fenceForOperator(ctx context.Context) error {
	peerSummaries := make(chan *Summary, 1)
	go func() { peerSummaries <- c.status.fetchPeerSummary() }()
	var obstacle string
	err := c.options.SiteMap.FenceSelf(ctx, sitemap.CauseOperator, func(ctx context.Context) error {
		consentContext, cancel := context.WithTimeout(ctx, operatorConsentTimeout)
		defer cancel()
		err := c.requestFenceConsent(consentContext)
		if errors.Is(err, errSiteFenced) {
			return err
		}
		// A peer whose site map lacks a quorum cannot consent, but still sends its summary.
		if obstacle = (<-peerSummaries).findServiceObstacle(c.options.ShardCount); obstacle != "" {
			return errPeerNotServing
		}
		if err == nil {
			return nil
		}
		switch peer, err := witness.QueryPresence(ctx, c.options.Transport, witness.FenceClaimed); {
		case err != nil:
			return errPeerModeUnknown
		case peer.IsFenced:
			return errSiteFenced
		case len(peer.HeardNodes)-int(peer.SeparatedCount) >= len(c.options.GetPeerNodes())-1:
			return nil
		case len(peer.HeardNodes) >= len(c.options.GetPeerNodes())-1:
			obstacle = fmt.Sprintf("does not answer, and may lack quorums: %d of its %d nodes each miss two or more of the others", peer.SeparatedCount, len(c.options.GetPeerNodes()))
			return errPeerNotServing
		case peer.IsSettled && 2*len(peer.HeardNodes) >= len(c.options.GetPeerNodes()):
			obstacle = fmt.Sprintf("does not answer, and may lack quorums: the witness hears only %d of its %d nodes", len(peer.HeardNodes), len(c.options.GetPeerNodes()))
			return errPeerNotServing
		case peer.IsSettled:
			return errPeerSilent
		default:
			return errPeerModeUnknown
		}
	})
	refusal, isProblem := errors.AsType[*problem.Error](err)
	switch peer := c.site.GetPeer(); {
	case isProblem && refusal.Reason == problem.ReasonOutcomeUnknown:
		return err
	case errors.Is(err, errSiteFenced):
		return problem.Errorf(problem.InvalidTransition, "site %s is fenced, so no site would serve; run 'serafin site resume %s' first", peer, peer)
	case errors.Is(err, errPeerNotServing):
		return problem.Errorf(problem.InvalidTransition, "site %s %s. It cannot replace site %s, whose nodes you can stop instead", peer, obstacle, c.site)
	case errors.Is(err, errPeerSilent):
		return problem.Errorf(problem.InvalidTransition,
			"site %s answers neither this site nor the witness, and may be fenced, so no site would serve; start it first, or stop this site's nodes instead", peer)
	case err != nil:
		return problem.Unavailablef(problem.ReasonNoQuorum, "the fence of site %s was not committed: %v", c.site, err)
	}
	return nil
}

// requestFenceConsent returns nil, errSiteFenced or errNoConsent.
func (c *SiteController) requestFenceConsent(ctx context.Context) error {
	nodes := c.selectLiveNodes(c.options.GetPeerNodes())
	if len(nodes) < consentNodeCount {
		nodes = slices.Clone(c.options.GetPeerNodes()) // The nodes of a fenced site count as down.
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:min(len(nodes), consentNodeCount)]
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			_, err := c.options.Transport.Call(ctx, node, transport.ChannelControl, methodConsentToFence)
			results <- err
		}()
	}
	refusal := errNoConsent
	for range nodes {
		err := <-results
		if err == nil {
			return nil
		}
		if remote, isRemote := errors.AsType[*transport.RemoteError](err); isRemote && remote.Message == errSiteFenced.Error() {
			refusal = errSiteFenced
		}
	}
	return refusal
}

func (c *SiteController) serveFenceConsent([]byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fenceCommitTimeout)
	defer cancel()
	err := c.options.SiteMap.ConsentToPeerFence(ctx)
	if err != nil && c.isFenced() {
		return nil, errSiteFenced
	}
	return nil, err
}
