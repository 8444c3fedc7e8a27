package blob

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
)

const (
	coverageTimeout = 1200 * time.Millisecond
	// A refresh or a pass calls every node of a site, so the pause after it grows with the site.
	pausePerNode = 25 * time.Millisecond
)

// Coverage holds this node's checkpoints, and collects those of its site. coverage_rules.go has the rules.
type Coverage struct {
	service *Service
	// token starts at a random value and rises with each lost copy.
	token atomic.Uint64
	// view is the latest result of refreshView. Before the first, no group is covered.
	view atomic.Pointer[coverageView]
	// changed wakes runRefreshes.
	changed chan struct{}
	// copyLost wakes runAnnouncements.
	copyLost         chan struct{}
	gate             gateCoverage
	misplacedReports misplacedReportTable
	// uncoveredTime is the result of GetUncoveredTime.
	uncoveredTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// checkpoints holds the view from before each group's latest complete comparison, or nil.
	checkpoints checkpointTable
	// hadAbsentNode is set if a member of the peer site was down during that comparison.
	hadAbsentNode   [ids.FileGroupCount]bool
	misplacedGroups groupSet
	// uncopiedGroups is the result of selectUncopiedGroups for misplacedGroups.
	uncopiedGroups groupSet
	isRunning      bool
}

// checkpointTable is indexed by ids.FileGroup.
type checkpointTable [ids.FileGroupCount]*coverageView

func newCoverage(s *Service) *Coverage {
	c := &Coverage{service: s, changed: make(chan struct{}, 1), copyLost: make(chan struct{}, 1)}
	c.gate.service, c.gate.changeTimes = s, map[ids.NodeID]time.Time{}
	c.token.Store(rand.Uint64()>>1 + 1)
	c.view.Store(&coverageView{uncoveredCount: ids.FileGroupCount})
	c.gate.view.Store(c.view.Load())
	c.uncoveredTime.Store(&time.Time{})
	return c
}

// CountUncovered asks every live node of the site, and returns the number of file groups of which the
// site may lack acknowledged files. A file that the audit of references misses may be in any group.
func (c *Coverage) CountUncovered(ctx context.Context) int {
	reports := c.collectReachableReports(ctx)
	for _, report := range reports {
		if report.MayLackReferencedFiles {
			return ids.FileGroupCount
		}
	}
	return computeCoverage(reports, c.service.options.GetPlacement()).uncoveredCount
}

// IsCovered reports whether every file group was covered at this node's latest refresh.
func (c *Coverage) IsCovered() bool { return c.view.Load().uncoveredCount == 0 }

// GetUncoveredTime returns the time of the latest refresh that found an uncovered group, or the zero time.
func (c *Coverage) GetUncoveredTime() time.Time { return *c.uncoveredTime.Load() }

// GetToken returns a number that changes whenever this node may have lost a copy. It is 0 while the node does not know what it holds.
func (c *Coverage) GetToken() uint64 {
	if !c.service.options.Packs.ArePacksChecked() {
		return 0
	}
	return c.token.Load()
}

func (c *Coverage) recordLostCopy() {
	c.gate.recordToken(c.service.self, c.token.Add(1))
	syncutil.Notify(c.copyLost)
	syncutil.Notify(c.changed)
}

// recordCheckpoint takes the result of a complete comparison that began under view.
func (c *Coverage) recordCheckpoint(group ids.FileGroup, view *coverageView, hadAbsentNode bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkpoints[group], c.hadAbsentNode[group] = view, hadAbsentNode
}

func (c *Coverage) dropCheckpoint(group ids.FileGroup) { c.recordCheckpoint(group, nil, false) }

func (c *Coverage) getCheckpoint(group ids.FileGroup) *coverageView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkpoints[group]
}

func (c *Coverage) buildReport() *CoverageReport {
	mayLackFiles := c.service.options.MayLackReferencedFiles
	report := &CoverageReport{MayLackReferencedFiles: mayLackFiles != nil && mayLackFiles()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRunning {
		return report
	}
	report.StrayGroups, report.UncopiedGroups = new(c.misplacedGroups)[:], new(c.uncopiedGroups)[:]
	if report.Token = c.GetToken(); report.Token != 0 {
		report.Checkpoints = c.checkpoints.encodeCheckpoints(c.view.Load().tokens, c.service.options.GetPlacement())
		report.ExhaustiveCheckpoints = c.encodeExhaustiveCheckpointsLocked()
	}
	return report
}

// encodeCheckpoints first drops the checkpoints for which hasLostWriteQuorum holds.
func (t *checkpointTable) encodeCheckpoints(tokens tokenMap, files *placement.Files) (checkpoints []*SyncCheckpoint) {
	sets := map[*coverageView]*groupSet{}
	for group, view := range t {
		if view == nil || hasLostWriteQuorum(view, tokens, files, ids.FileGroup(group)) {
			t[group] = nil
			continue
		}
		if sets[view] == nil {
			sets[view] = new(groupSet)
			checkpoints = append(checkpoints, &SyncCheckpoint{Tokens: view.tokens, Groups: sets[view][:]})
		}
		sets[view].addGroup(ids.FileGroup(group))
	}
	return checkpoints
}

// serveReport also learns that the sender has started or lost a copy.
func (c *Coverage) serveReport(_ context.Context, from ids.NodeID, payload []byte) ([]byte, error) {
	if c.service.isPeer(from) {
		return encodeReportForPeerSite()
	}
	var request CoverageReport
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if c.gate.recordToken(from, request.Token) {
		syncutil.Notify(c.changed)
	}
	return c.buildReport().MarshalVT()
}

func (c *Coverage) collectReports(ctx context.Context) map[ids.NodeID]*CoverageReport {
	request, _ := (&CoverageReport{Token: c.buildReport().Token}).MarshalVT()
	return decodeReports(callLiveNodes(ctx, c.service.environment, c.service.options.GetSiteNodes(), methodGetCoverage, coverageTimeout, request))
}

func decodeReports(replies map[ids.NodeID][]byte) map[ids.NodeID]*CoverageReport {
	reports := map[ids.NodeID]*CoverageReport{}
	for node, reply := range replies {
		if report := new(CoverageReport); report.UnmarshalVT(reply) == nil {
			reports[node] = report
		}
	}
	return reports
}

// runRefreshes keeps the view current, and signals viewRefreshed after a refresh. It polls only while a comparison can change the view.
func (c *Coverage) runRefreshes(ctx context.Context, viewRefreshed chan struct{}) {
	s := c.service
	for reports := map[ids.NodeID]*CoverageReport(nil); ctx.Err() == nil; {
		reports = c.refreshView(ctx, reports)
		syncutil.Notify(viewRefreshed)
		isPolling := c.recordMisplacedGroups(ctx) != nil || reports[s.self].GetToken() == 0 || !c.IsCovered() && !s.options.IsPeerSiteGone()
		c.waitForWork(ctx, isPolling, c.changed, routineInterval)
	}
}

// waitForWork pauses, and then unless hasWork waits for a signal or for timeout.
func (c *Coverage) waitForWork(ctx context.Context, hasWork bool, signal <-chan struct{}, timeout time.Duration) {
	if clock.Sleep(ctx, pausePerNode*time.Duration(len(c.service.options.GetSiteNodes()))) != nil || hasWork {
		return
	}
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// refreshView returns the reports of the new view. A live node that is too slow keeps its report from
// previous, since uncovered groups would add checks to the requests of an overloaded site.
func (c *Coverage) refreshView(ctx context.Context, previous map[ids.NodeID]*CoverageReport) map[ids.NodeID]*CoverageReport {
	misplacedGroups := findMisplacedGroups(c.service.environment)
	uncopiedGroups := c.selectUncopiedGroups(misplacedGroups)
	c.mutex.Lock()
	c.misplacedGroups, c.uncopiedGroups, c.isRunning = misplacedGroups, uncopiedGroups, true
	c.mutex.Unlock()
	requestTime := time.Now()
	reports := c.collectReports(ctx)
	c.misplacedReports.recordReports(reports)
	for node, report := range previous {
		if reports[node] == nil && c.service.isUp(node) {
			reports[node] = report
		}
	}
	view := computeCoverage(reports, c.service.options.GetPlacement())
	if view.uncoveredCount > 0 {
		c.uncoveredTime.Store(new(time.Now()))
	}
	c.markReturnedNodes(view.tokens)
	c.view.Store(view)
	c.gate.setReports(reports, requestTime, func(node ids.NodeID) bool { return reports[node] != previous[node] })
	return reports
}

// callLiveNodes returns the replies of those of nodes that answer within timeout.
func callLiveNodes(ctx context.Context, e *environment, nodes []ids.NodeID, method transport.Method, timeout time.Duration, payload []byte) map[ids.NodeID][]byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return e.options.Transport.CallEach(ctx, nodes, e.isUp, method, payload)
}
