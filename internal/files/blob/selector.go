package blob

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// NodeSelector chooses the nodes that a transfer uses, at this site and at the peer site.
type NodeSelector struct {
	*environment
	peerReplicas *peerReplicaCache
	// warmUpSize is the largest size of the crossingCount files that this node has sent to the peer site.
	warmUpSize, crossingCount atomic.Int64
}

// orderNodes puts healthy replicas before healthy substitutes, and this node first among the
// replicas. Other nodes start at different replicas, which spreads the reads of a popular file.
// Degraded nodes follow the substitutes.
func (s *NodeSelector) orderNodes(list []ids.NodeID) (order nodeOrder) {
	replicas := placement.GetReplicas(list)
	firstIndex := slices.Index(replicas, s.self)
	if firstIndex < 0 {
		firstIndex = int(s.self.GetNumber())
	}
	for index, node := range list[:min(len(list), len(order.nodes))] {
		if index < len(replicas) {
			node = replicas[(firstIndex+index)%len(replicas)]
		}
		position := order.length
		switch s.options.Health.GetState(node) {
		case nodehealth.Healthy:
			position = order.preferredCount
			order.preferredCount++
			order.healthyCount++
			order.upCount++
		case nodehealth.Degraded:
			position = order.healthyCount
			order.healthyCount++
			order.upCount++
		case nodehealth.Suspect:
			position = order.upCount
			order.upCount++
		}
		copy(order.nodes[position+1:], order.nodes[position:order.length])
		order.nodes[position] = node
		order.length++
	}
	return order
}

// isPreferred reports whether node answers and is not degraded.
func (s *NodeSelector) isPreferred(node ids.NodeID) bool {
	return s.options.Health.GetState(node) == nodehealth.Healthy
}

// getPartnerAt returns the peer node offset positions after this node's own partner.
func (e *environment) getPartnerAt(partners []ids.NodeID, offset int) ids.NodeID {
	return partners[(placement.FindPartnerIndex(e.self, e.options.GetSiteNodes(), partners)+offset)%len(partners)]
}

// selectPartner returns the first preferred partner that is not excluded, or else the first other one.
// It starts at the peer node with this node's number, so that partners are spread evenly.
func (s *NodeSelector) selectPartner(excluded []ids.NodeID) (ids.NodeID, error) {
	if s.options.IsPeerSiteGone() {
		return 0, ErrPeerGone
	}
	if s.isCutFromPeerSite() {
		return 0, errCutFromPeerSite
	}
	var fallback ids.NodeID
	partners := s.options.GetPeerNodes()
	for offset := range partners {
		node := s.getPartnerAt(partners, offset)
		switch {
		case slices.Contains(excluded, node):
		case s.isPreferred(node):
			return s.replaceLatePartner(node, excluded), nil
		case fallback == 0 || s.options.Health.GetState(node) < s.options.Health.GetState(fallback):
			fallback = node
		}
	}
	if fallback == 0 {
		return 0, errors.New("no node of the peer site is configured")
	}
	return fallback, nil
}

// sparePartnerCount nodes share the files of a late partner, so that none gets twice its share.
const sparePartnerCount = 2

// listSparePartners returns the usable nodes among those that follow partner. It warms up their connections,
// and omits a node until then, since a handshake or slow start takes longer than most late files.
func (s *NodeSelector) listSparePartners(partner ids.NodeID) (spares []ids.NodeID) {
	partners := s.options.GetPeerNodes()
	for offset := 1; offset <= min(sparePartnerCount, len(partners)-1); offset++ {
		node := partners[(slices.Index(partners, partner)+offset)%len(partners)]
		if !s.isPreferred(node) || s.options.Health.IsLatePartner(node) {
			continue
		}
		s.options.Transport.PrepareConnection(node, transport.ChannelBulk)
		if s.links.WarmUpConnection(node, s.warmUpSize.Load()) {
			spares = append(spares, node)
		}
	}
	return spares
}

// warmUpInterval is the number of crossings after which the spare partners are prepared. Their padding is then within hedgeShare.
const warmUpInterval = 64

// recordCrossing takes the number of bytes of a file that leaves for partner.
func (s *NodeSelector) recordCrossing(partner ids.NodeID, byteCount int64) {
	if byteCount <= MaxSimultaneousSize {
		return
	}
	s.warmUpSize.Store(max(s.warmUpSize.Load(), byteCount))
	if s.crossingCount.Add(1)%warmUpInterval == 0 {
		s.listSparePartners(partner)
	}
}

func (s *NodeSelector) avoidPartner(partner ids.NodeID, lateness time.Duration) {
	s.options.Health.RecordLatePartner(partner, lateness)
	s.listSparePartners(partner)
}

// replaceLatePartner returns partner, unless it is late and a spare one is not.
func (s *NodeSelector) replaceLatePartner(partner ids.NodeID, excluded []ids.NodeID) ids.NodeID {
	if !s.options.Health.IsLatePartner(partner) {
		return partner
	}
	spares := slices.DeleteFunc(s.listSparePartners(partner), func(node ids.NodeID) bool { return slices.Contains(excluded, node) })
	if len(spares) == 0 {
		return partner
	}
	return spares[rand.IntN(len(spares))]
}

// tryPartners runs attempt with one partner after another until it succeeds. Silent partners are tried
// again until peerSilenceTimeout, by when the peer site has either recovered or is gone.
func (s *NodeSelector) tryPartners(ctx context.Context, attempt func(ids.NodeID) error) (failure error) {
	var tried []ids.NodeID
	for startTime := time.Now(); ; {
		partner, err := s.selectPartner(tried)
		if err != nil {
			failure = err
			break
		}
		if failure = attempt(partner); failure == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if tried = append(tried, partner); len(tried) >= min(maxPartnerAttempts, len(s.options.GetPeerNodes())) {
			if !errors.Is(failure, transfer.ErrUnresponsive) || time.Since(startTime) > peerSilenceTimeout {
				break
			}
			tried = nil
			_ = clock.Sleep(ctx, transfer.CheckInterval)
		}
	}
	return newUnavailableError(problem.ReasonPeerUnreachable, "the other site did not complete a file transfer", failure)
}
