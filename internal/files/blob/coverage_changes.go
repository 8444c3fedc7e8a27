package blob

import (
	"context"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// No node has one of these tokens.
const (
	// changedToken replaces that of an outdated report.
	changedToken = math.MaxUint64
	// returnedToken replaces 0 in a checkpoint once the node has answered again.
	returnedToken = math.MaxUint64 - 1
)

// gateCoverage is the coverage that steps rely on. A refresh takes seconds in a large site, so a failed
// node or a changed token voids checkpoints here as soon as this node learns of it, without any call.
type gateCoverage struct {
	service *Service
	view    atomic.Pointer[coverageView]

	mutex sync.Mutex
	// reports is from the latest refresh, and immutable.
	reports map[ids.NodeID]*CoverageReport
	// changeTimes holds the nodes whose report may be older than a change of their token.
	changeTimes map[ids.NodeID]time.Time
}

// setReports takes reports that were requested at requestTime or later. isFresh is false for those that an
// earlier refresh collected.
func (g *gateCoverage) setReports(reports map[ids.NodeID]*CoverageReport, requestTime time.Time, isFresh func(ids.NodeID) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.reports = reports
	maps.DeleteFunc(g.changeTimes, func(node ids.NodeID, changeTime time.Time) bool {
		return changeTime.Before(requestTime) && (reports[node] == nil || isFresh(node))
	})
	g.updateViewLocked()
}

// recordToken reports whether token differs from the node's report.
func (g *gateCoverage) recordToken(node ids.NodeID, token uint64) (isChanged bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if token == g.reports[node].GetToken() {
		return false
	}
	_, isKnown := g.changeTimes[node]
	if g.changeTimes[node] = time.Now(); !isKnown {
		g.updateViewLocked()
	}
	return true
}

func (g *gateCoverage) applyLiveness() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.updateViewLocked()
}

func (g *gateCoverage) updateViewLocked() {
	if g.reports == nil {
		return
	}
	reports := maps.Clone(g.reports)
	maps.DeleteFunc(reports, func(node ids.NodeID, _ *CoverageReport) bool { return !g.service.isUp(node) })
	for node := range g.changeTimes {
		reports[node] = &CoverageReport{Token: changedToken}
	}
	g.view.Store(computeCoverage(reports, g.service.options.GetPlacement()))
}

// runAnnouncements tells the site of lost copies, without the pause that precedes a refresh.
func (c *Coverage) runAnnouncements(ctx context.Context) {
	for clock.Sleep(ctx, pausePerNode) == nil {
		select {
		case <-c.copyLost:
			c.collectReports(ctx)
		case <-ctx.Done():
		}
	}
}

// markReturnedNodes keeps a node that was down during a comparison from counting as unchanged if it
// returns, stores files, and fails again before the next comparison.
func (c *Coverage) markReturnedNodes(tokens tokenMap) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkpoints.markReturnedNodes(tokens)
}

func (t *checkpointTable) markReturnedNodes(tokens tokenMap) {
	replacements := map[*coverageView]*coverageView{nil: nil}
	for group, view := range t {
		if _, isFound := replacements[view]; !isFound {
			replacements[view] = &coverageView{tokens: maps.Clone(view.tokens), files: view.files}
			for node, token := range tokens {
				if token != 0 && view.tokens[node] == 0 {
					replacements[view].tokens[node] = returnedToken
				}
			}
		}
		t[group] = replacements[view]
	}
}
