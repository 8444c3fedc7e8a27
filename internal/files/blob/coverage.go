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

// Coverage holds this node's certificates, and collects those of its site. coverage_rules.go has the rules.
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
	// hasStoreLoss is the field of this node's CoverageReport.
	hasStoreLoss atomic.Bool

	mutex sync.Mutex
	// certificates holds the view from before each group's latest complete comparison, or nil.
	certificates certificateTable
	// exhaustiveCertificates is described in exhaustive_coverage.go.
	exhaustiveCertificates certificateTable
	// sourceGaps describes the comparison behind each of certificates.
	sourceGaps      [ids.FileGroupCount]sourceGap
	misplacedGroups groupSet
	// uncopiedGroups is the result of selectUncopiedGroups for misplacedGroups.
	uncopiedGroups groupSet
	isRunning      bool
}

// certificateTable is indexed by ids.FileGroup.
type certificateTable [ids.FileGroupCount]*coverageView

func newCoverage(s *Service) *Coverage {
	c := &Coverage{service: s, changed: make(chan struct{}, 1), copyLost: make(chan struct{}, 1)}
	c.gate.service, c.gate.changeTimes = s, map[ids.NodeID]time.Time{}
	c.token.Store(rand.Uint64()>>1 + 1)
	c.view.Store(&coverageView{uncoveredCount: ids.FileGroupCount})
	c.gate.view.Store(c.view.Load())
	return c
}

// CountUncovered asks every live node of the site, and returns the number of file groups of which the
// site may lack acknowledged files. The uncopied files of a failed node may be in any group.
func (c *Coverage) CountUncovered(ctx context.Context) int {
	if len(c.listUncopiedNodes()) > 0 {
		return ids.FileGroupCount
	}
	reports := c.collectReachableReports(ctx)
	for _, report := range reports {
		if report.NeedsAbsentNodes {
			return ids.FileGroupCount
		}
	}
	return computeCoverage(reports, c.service.options.GetPlacement()).uncoveredCount
}

func (c *Coverage) listUncopiedNodes() []ids.NodeID {
	if listNodes := c.service.options.ListUncopiedNodes; listNodes != nil {
		return listNodes()
	}
	return nil
}

// CountUncompared is CountUncovered for the files that the peer site holds.
func (c *Coverage) CountUncompared(ctx context.Context) int {
	return computeCoverage(c.collectReachableReports(ctx), c.service.options.GetPlacement()).uncoveredCount
}

func (c *Coverage) recordLostCopy() {
	c.gate.recordToken(c.service.self, c.token.Add(1))
	syncutil.Notify(c.copyLost)
	syncutil.Notify(c.changed)
}

func (c *Coverage) setCertificate(group ids.FileGroup, view *coverageView) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.certificates[group] = view
}

func (c *Coverage) getCertificate(group ids.FileGroup) *coverageView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.certificates[group]
}

func (c *Coverage) buildReport() *CoverageReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := &CoverageReport{HasStoreLoss: c.hasStoreLoss.Load()}
	if c.isRunning {
		report.StrayGroups, report.UncopiedGroups = new(c.misplacedGroups)[:], new(c.uncopiedGroups)[:]
	}
	if !c.isRunning || !c.service.options.Packs.ArePacksChecked() {
		return report
	}
	report.Token = c.token.Load()
	view, files := c.view.Load(), c.service.options.GetPlacement()
	report.Certificates = c.certificates.encodeCertificates(view.tokens, files)
	report.ExhaustiveCertificates = c.exhaustiveCertificates.encodeCertificates(view.tokens, files)
	c.exhaustiveCertificates.addMembers(report.ExhaustiveCertificates)
	report.NeedsAbsentNodes = report.NeedsAbsentNodes || c.needsAbsentPeerNodesLocked(view, report.HasStoreLoss)
	return report
}

// encodeCertificates first drops the certificates for which hasLostWriteQuorum holds.
func (t *certificateTable) encodeCertificates(tokens tokenMap, files *placement.Files) (certificates []*Certificate) {
	sets := map[*coverageView]*groupSet{}
	for group, view := range t {
		if view == nil || hasLostWriteQuorum(view, tokens, files, ids.FileGroup(group)) {
			t[group] = nil
			continue
		}
		if sets[view] == nil {
			sets[view] = new(groupSet)
			certificates = append(certificates, &Certificate{Tokens: view.tokens, Groups: sets[view][:]})
		}
		sets[view].addGroup(ids.FileGroup(group))
	}
	return certificates
}

// serveReport also learns that the sender has started or lost a copy.
func (c *Coverage) serveReport(ctx context.Context, from ids.NodeID, payload []byte) ([]byte, error) {
	if c.service.isPeer(from) {
		return c.serveFileTokens(ctx)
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

// runRefreshes keeps the view current, and signals each of subscribers after a refresh. It polls only while a comparison can change the view.
func (c *Coverage) runRefreshes(ctx context.Context, subscribers ...chan struct{}) {
	s := c.service
	for reports := map[ids.NodeID]*CoverageReport(nil); ctx.Err() == nil; {
		reports = c.refreshView(ctx, reports)
		for _, subscriber := range subscribers {
			syncutil.Notify(subscriber)
		}
		isPolling := c.recordMisplacedGroups(ctx) != nil || reports[s.self].GetToken() == 0 || c.lacksCertificates() && !s.options.IsPeerSiteGone()
		c.waitForWork(ctx, isPolling, c.changed, routineInterval)
	}
}

func (c *Coverage) lacksCertificates() bool {
	view := c.view.Load()
	return view.uncoveredCount > 0 || !view.isExhaustive()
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
	view.requestTime = requestTime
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
