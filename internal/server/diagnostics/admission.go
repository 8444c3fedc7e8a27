package diagnostics

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/api"
)

// admissionCallTimeout is added to a report while a node is silent.
const admissionCallTimeout = 500 * time.Millisecond

const summaryNotAdmitted = "Running, but not admitted to site %s: %s."

// ServeAdmissionWait tells other nodes the result of getWait, which is empty once this node serves. It returns the
// status endpoint for the time until then, and needs only ShardCount, Transport, Liveness and Members of options.
func ServeAdmissionWait(options Options, getWait func() string) api.Route {
	s := &Service{options: options, self: options.Transport.GetSelf()}
	s.sampleOwnSite = func() *siteSample {
		return callAnyNode[siteSample](s, s.self.GetSite(), methodSampleSite, struct{}{}, nodeCallTimeout+wideAreaMargin)
	}
	options.Transport.MarkRecoveryMethod(methodGetAdmissionWait)
	handleMethod(s, methodGetAdmissionWait, transport.ScopeCluster, func(struct{}) (string, error) {
		firstLine, _, _ := strings.Cut(getWait(), "\n")
		return firstLine, nil
	})
	return s.getStatusRoute()
}

func (s *Service) getStatusRoute() api.Route {
	return api.Route{Pattern: StatusPath, Access: api.AccessOperator, Handlers: map[string]api.Handler{http.MethodGet: s.serveReport}}
}

// markWaitingNodes asks the nodes that count as down, as those do that await admission.
func (s *Service) markWaitingNodes(sites ...SiteReport) {
	ctx, cancel := context.WithTimeout(context.Background(), admissionCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, site := range sites {
		for index := range site.Nodes {
			if node := &site.Nodes[index]; !node.IsUp() {
				calls.Go(func() {
					if wait := callNode[string](ctx, s, node.Name, methodGetAdmissionWait, struct{}{}); wait != nil && *wait != "" {
						node.State, node.NotReadyReason = NodeNotAdmitted, *wait
					}
				})
			}
		}
	}
	calls.Wait()
}

// findWaitingNodes returns the nodes of site that await admission.
func (s *Service) findWaitingNodes(site ids.Site) []ids.NodeID {
	report := buildSiteReport(site, s.options.Members.GetRoster(site).Nodes, nil, nil, s.options.ShardCount)
	s.markWaitingNodes(report)
	return report.listWaitingNodes()
}

func (s *SiteReport) listWaitingNodes() []ids.NodeID { return s.listNodes(NodeNotAdmitted) }

func (s *SiteReport) listNodes(state NodeState) (names []ids.NodeID) {
	for _, node := range s.Nodes {
		if node.State == state {
			names = append(names, node.Name)
		}
	}
	return names
}

func (s *SiteReport) listAwaitedDisks() (names []ids.NodeID) {
	for _, node := range s.Nodes {
		names = append(names, node.AwaitedDisks...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *SiteReport) isWaitingForDisks() bool {
	return len(s.listWaitingNodes()) > 0 || len(s.listAwaitedDisks()) > 0
}

func (l *findingList) addAdmissionFindings(site *SiteReport, shardCount int) {
	severity, action := SeverityWarning, fmt.Sprintf(actionMissingDisks, site.Site)
	if site.Shards.Led < shardCount {
		severity = SeverityCritical
	}
	if names := site.listWaitingNodes(); len(names) > 0 {
		l.addFinding(severity, "node_not_admitted", action, summaryNotAdmitted, site.Site, formatNodeNames(names))
	}
	if names := site.listAwaitedDisks(); len(names) > 0 {
		l.addFinding(severity, "disks_missing", action, "Restarted replicas at site %s wait for the disks of %s.", site.Site, formatNodeNames(names))
	}
}

func formatNodeNames(nodes []ids.NodeID) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.String()
	}
	return strings.Join(names, ", ")
}
