package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/service"
)

// declarationTimeout bounds the walk over the owed lists of one node's shards.
const declarationTimeout = 10 * time.Minute

// SetSiteMode implements service.Store.
func (c *Coordinator) SetSiteMode(ctx context.Context, mode service.SiteMode) error {
	if mode == service.ModeFenced && !c.isFenced() {
		return c.fenceForOperator(ctx)
	}
	return c.options.SiteMap.SetSiteMode(ctx, mode)
}

// declaration is one node's reply to methodDeclareDestroyed.
type declaration struct {
	Shards    []ids.Shard        `json:"shards"`
	Refused   []ids.Shard        `json:"refused"`
	LostSteps []service.LostStep `json:"lost_steps"`
	Problem   *problem.Error     `json:"problem"`
}

func (c *Coordinator) serveDeclaration([]byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), declarationTimeout)
	defer cancel()
	shards, refused, lostSteps, err := c.options.Shards.DeclarePeerDestroyed(ctx)
	refusal, _ := errors.AsType[*problem.Error](err)
	return json.Marshal(declaration{shards, refused, lostSteps, refusal})
}

// DeclarePeerDestroyed implements service.Store.
func (c *Coordinator) DeclarePeerDestroyed(ctx context.Context) ([]service.LostStep, error) {
	// The site's own verdict on the peer would not do, because it needs a majority of admitted nodes.
	isPeerSilent, err := c.checkPeerStopped(ctx)
	if err != nil {
		return nil, err
	}
	replies := make(chan [][]byte)
	go func() { replies <- c.callSiteNodes(ctx, methodDeclareDestroyed, nil) }()
	for {
		select {
		case <-time.After(time.Second):
			progress.Report(ctx)
		case collected := <-replies:
			canDefer := isPeerSilent && c.options.Transport.GetClusterVersion().IsActive(clusterversion.Recovery)
			lostSteps, err := c.mergeDeclarations(collected, canDefer)
			if err == nil && canDefer {
				c.options.Shards.DeferDeclaration(ctx)
			}
			if err == nil {
				// The steps that listed these files are gone. After a failure the status still shows them.
				_, _ = c.AcceptLostFiles(ctx)
			}
			return lostSteps, err
		}
	}
}

// mergeDeclarations accepts shards without a leader if canDefer is set.
func (c *Coordinator) mergeDeclarations(replies [][]byte, canDefer bool) ([]service.LostStep, error) {
	lostSteps, isCompleted := []service.LostStep{}, map[ids.Shard]bool{}
	var refusal *problem.Error
	var refused []ids.Shard
	for _, reply := range replies {
		var declared declaration
		if err := json.Unmarshal(reply, &declared); err != nil {
			return nil, err
		}
		lostSteps = append(lostSteps, declared.LostSteps...)
		refused = append(refused, declared.Refused...)
		for _, id := range declared.Shards {
			isCompleted[id] = true
		}
		if declared.Problem != nil {
			refusal = declared.Problem
		}
	}
	if len(isCompleted) > 0 {
		// The site's new nodes are running, and the shards that they have already seeded have nothing to give up.
		for _, id := range refused {
			isCompleted[id] = true
		}
	}
	switch {
	case len(isCompleted) == c.options.ShardCount, canDefer && refusal == nil && len(replies) > 0:
		return lostSteps, nil
	case len(isCompleted) == 0 && len(lostSteps) == 0 && refusal != nil:
		return nil, refusal
	default:
		return nil, problem.Unavailablef(problem.ReasonNoQuorum,
			"%d of %d shards completed the declaration; repeat it. The %d steps lost so far are listed in the nodes' logs",
			len(isCompleted), c.options.ShardCount, len(lostSteps))
	}
}
