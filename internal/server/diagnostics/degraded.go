package diagnostics

import (
	"fmt"
	"strings"
)

func (s *Service) sampleHealth(sample *NodeSample) {
	sample.DegradedReason = s.options.Health.GetReason(s.self)
	sample.SiteNodeDegradedCount = len(s.options.Health.SelectDegraded(s.options.Members.GetNodeIDs(s.self.GetSite())))
}

// markDegradedNodes uses this node's verdicts, because a degraded node may not have answered in time.
// A node that awaits admission has none.
func (s *Service) markDegradedNodes(report *Report) {
	if s.options.Health == nil {
		return
	}
	for _, site := range report.Sites {
		for index, node := range site.Nodes {
			site.Nodes[index].DegradedReason = s.options.Health.GetReason(node.Name)
		}
	}
}

func (l *findingList) addDegradedFinding(site *SiteReport) {
	var descriptions []string
	for _, node := range site.Nodes {
		if node.DegradedReason != "" {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", node.Name, node.DegradedReason))
		}
	}
	if len(descriptions) > 0 {
		l.addFinding(SeverityWarning, "node_degraded", "Check the machine's routes and firewall rules, for disk_full its free space and inodes, for disk_slow or slow_sync its disk, and for slow_response or slow_transfer its CPU load and network link. The node returns by itself once it has recovered.",
			"Degraded at site %s: %s. Other nodes have taken over the work.", site.Site, strings.Join(descriptions, ", "))
	}
}
