package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/transport"
)

const (
	// declarationTimeout bounds the walk over the owed lists of one node's shards.
	declarationTimeout = 10 * time.Minute
	// Further rounds reach the shards whose leader was changing.
	maxDeclarationRounds  = 12
	declarationRoundDelay = 250 * time.Millisecond
)

// SiteController drains, fences and resumes this site, and gives up on a destroyed peer or on lost files.
type SiteController struct {
	*siteView
	status  *StatusAggregator
	records *fileRecords
}

func newSiteController(view *siteView, status *StatusAggregator, records *fileRecords) *SiteController {
	c := &SiteController{view, status, records}
	c.options.Transport.MarkOperatorMethod(methodDeclareDestroyed)
	c.handleInBackground(methodDeclareDestroyed, transport.ScopeSite, c.serveDeclaration)
	c.handleInBackground(methodAcceptLostFiles, transport.ScopeSite, c.serveLossAcceptance)
	c.handleInBackground(methodConsentToFence, transport.ScopeCluster, c.serveFenceConsent)
	c.handleInBackground(methodDeliverMap, transport.ScopeSite, c.serveMapDelivery)
	c.handleInBackground(methodGetBackupTime, transport.ScopeCluster, c.serveBackupTime)
	return c
}

// SetSiteMode implements storeapi.Store.
func (c *SiteController) SetSiteMode(ctx context.Context, mode storeapi.SiteMode) error {
	if mode == storeapi.ModeFenced {
		return c.fenceAllNodes(ctx)
	}
	if mode == storeapi.ModeDraining && !c.isDraining() && !c.isFenced() {
		if err := c.checkPeerBeforeDrain(); err != nil {
			return err
		}
	}
	return c.options.SiteMap.SetSiteMode(ctx, mode)
}

// checkPeerBeforeDrain passes if the peer does not answer, because this site then keeps its homes and its traffic.
// Two concurrent drains can both pass: each then reports a takeover obstacle.
func (c *SiteController) checkPeerBeforeDrain() error {
	peer := c.status.fetchPeerSummary()
	if peer.isDraining() {
		return problem.Errorf(problem.InvalidTransition, "site %[1]s is draining, so it cannot take over; run 'serafin site resume %[1]s' first", c.site.GetPeer())
	}
	if obstacle := cmp.Or(peer.findServiceObstacle(c.options.ShardCount), findDoubtObstacle(c.status.collectSiteSummary(false), peer)); obstacle != "" {
		return problem.Errorf(problem.InvalidTransition, "%s: site %s %s", storeapi.DetailDrainPostponed, c.site.GetPeer(), obstacle)
	}
	return nil
}

// declaration is one node's reply to methodDeclareDestroyed.
type declaration struct {
	Shards    []ids.Shard         `json:"shards"`
	Refused   []ids.Shard         `json:"refused"`
	LostSteps []storeapi.LostStep `json:"lost_steps"`
	Problem   *problem.Error      `json:"problem"`
}

func (c *SiteController) serveDeclaration([]byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), declarationTimeout)
	defer cancel()
	shards, refused, lostSteps, err := c.options.Shards.DeclarePeerDestroyed(ctx)
	refusal, _ := errors.AsType[*problem.Error](err)
	return json.Marshal(declaration{shards, refused, lostSteps, refusal})
}

// DeclarePeerDestroyed implements storeapi.Store.
func (c *SiteController) DeclarePeerDestroyed(ctx context.Context) (storeapi.DeclarationReport, error) {
	// The site's own verdict on the peer would not do, because it needs a majority of admitted nodes.
	isPeerSilent, err := c.checkPeerStopped(ctx)
	if err != nil {
		return storeapi.DeclarationReport{}, err
	}
	tally := declarationTally{
		shardCount: c.options.ShardCount, peerSite: c.options.Transport.GetSelf().GetSite().GetPeer(), isPeerSilent: isPeerSilent,
	}
	for roundCount := 1; ; roundCount++ {
		if err := tally.addRound(c.runDeclarationRound(ctx)); err != nil {
			return storeapi.DeclarationReport{}, err
		}
		if tally.isDecided() || roundCount == maxDeclarationRounds || clock.Sleep(ctx, declarationRoundDelay) != nil {
			break
		}
	}
	report, err := tally.getReport()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return storeapi.DeclarationReport{}, err
	}
	if isPeerSilent {
		c.options.Shards.DeferDeclaration(ctx)
	}
	c.acceptUnlistedLosses(ctx)
	return report, nil
}

func (c *SiteController) runDeclarationRound(ctx context.Context) [][]byte {
	replies := make(chan [][]byte)
	go func() { replies <- c.callSiteNodes(ctx, methodDeclareDestroyed, nil) }()
	for {
		watchdog.ReportProgress(ctx)
		select {
		case <-time.After(time.Second):
		case collected := <-replies:
			return collected
		}
	}
}
