package sitemap

// A full leader blocks its shard at both sites once half of its reserve is used, and is not degraded if half of its site already is.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
)

const (
	spaceSurveyInterval = time.Second
	spaceSurveyTimeout  = 500 * time.Millisecond
)

// spaceSurvey is immutable.
type spaceSurvey struct {
	endTime time.Time
	// isSpaceLow has an entry for each full node that has answered.
	isSpaceLow map[ids.NodeID]bool
}

func (m *Manager) listFullNodes() []ids.NodeID {
	if m.options.Health == nil {
		return nil
	}
	return m.options.Health.GetFullNodes(m.self.GetSite()).Nodes
}

// refreshSpaceSurvey asks the full nodes if this is one of several. A leader with space needs no survey, because it prefers itself to them.
func (m *Manager) refreshSpaceSurvey(ctx context.Context) {
	fullNodes := m.listFullNodes()
	if len(fullNodes) < 2 || !slices.Contains(fullNodes, m.self) {
		m.spaceSurvey.Store(nil)
	} else if previous := m.spaceSurvey.Load(); previous == nil || time.Since(previous.endTime) >= spaceSurveyInterval {
		ctx, cancel := context.WithTimeout(ctx, spaceSurveyTimeout)
		defer cancel()
		isSpaceLow := m.collectReports(ctx, fullNodes, false).isSpaceLow
		m.spaceSurvey.Store(&spaceSurvey{time.Now(), isSpaceLow})
	}
}

// preferLeaderWithSpace lets choose return a full node only if it finds no other, and one that is low on space only as the last resort.
func (m *Manager) preferLeaderWithSpace(choose func(isExcluded func(ids.NodeID) bool) ids.NodeID) ids.NodeID {
	fullNodes := m.listFullNodes()
	if node := choose(func(node ids.NodeID) bool { return m.isExcludedLeader(node) || slices.Contains(fullNodes, node) }); node != 0 {
		return node
	}
	preferred, survey := choose(m.isExcludedLeader), m.spaceSurvey.Load()
	if survey == nil || m.isHandingOver.Load() || preferred != 0 && !survey.isSpaceLow[preferred] {
		return preferred
	}
	return cmp.Or(choose(func(node ids.NodeID) bool {
		isLow, hasAnswered := survey.isSpaceLow[node]
		return isLow || !hasAnswered || m.isExcludedLeader(node) && m.options.Health.GetReason(node) != nodehealth.ReasonDiskFull
	}), preferred)
}
