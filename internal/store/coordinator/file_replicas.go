package coordinator

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// ListFileReplicas implements storeapi.Store.
func (s *EnvelopeService) ListFileReplicas(context.Context) ([][]ids.NodeID, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return nil, err
	}
	groups := s.options.SiteMap.GetMap().GetFilePlacement().Groups
	replicas := make([][]ids.NodeID, len(groups))
	for index := range groups {
		replicas[index] = placement.GetReplicas(groups[index].Nodes)
	}
	return replicas, nil
}
