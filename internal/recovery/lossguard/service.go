package lossguard

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/net/transport"
)

// methodListCopies takes a Query and returns a ShardDisks by shard, both in JSON.
const methodListCopies = transport.MethodLossGuardListCopies

// surveyTimeout bounds the wait for a node that does not answer.
const surveyTimeout = 2 * time.Second

const adviceDataLoss = "If the disks are lost, add --confirm-data-loss (confirm_data_loss=true); the envelopes of the lost steps can then be signed and sealed again"

// Query selects the replicas that a node describes.
type Query struct {
	Shards []ids.Shard `json:"shards"`
	// ReplaysLog includes the logged commands that the stored state lacks, which can take seconds.
	ReplaysLog bool `json:"replays_log"`
}

// Options holds what a node has before its site has admitted it.
type Options struct {
	Transport  *transport.Transport
	ShardCount int
	GetNodes   func(ids.Site) []ids.NodeID
	Disk       Disk
	// CollectEvidence is coverage.CollectEvidence.
	CollectEvidence func(ctx context.Context, network *transport.Transport, peerNodes []ids.NodeID, shards []ids.Shard) failover.CoverageEvidence
}

// Service is safe for concurrent use.
type Service struct{ options Options }

// New answers the queries of both sites from then on.
func New(options Options) *Service {
	options.Transport.MarkRecoveryMethod(methodListCopies)
	options.Transport.Handle(methodListCopies, transport.ScopeCluster, func(request *transport.Request) {
		var query Query
		if err := json.Unmarshal(request.Payload, &query); err != nil {
			request.Fail(fmt.Errorf("decode the query for replicas: %w", err))
			return
		}
		go func() { request.Answer(json.Marshal(options.Disk.describeShards(query))) }()
	})
	return &Service{options}
}

// CheckRecovery fails with problem.InvalidTransition if a recovery of this site may give up acknowledged steps.
// Otherwise its result holds for as long as the disks of requiredNodes are present and not found to be old.
func (s *Service) CheckRecovery(ctx context.Context) (requiredNodes []ids.NodeID, err error) {
	network, shards := s.options.Transport, make([]ids.Shard, s.options.ShardCount)
	for index := range shards {
		shards[index] = ids.Shard(index)
	}
	// The stored states settle most shards, without the peer site.
	e := evidence{site: network.GetSelf().GetSite()}
	var queries sync.WaitGroup
	queries.Go(func() { e.own = s.surveySite(ctx, e.site, Query{Shards: shards}) })
	queries.Go(func() { e.mirrors = s.options.CollectEvidence(ctx, network, nil, shards) })
	queries.Wait()
	first := e.assessShards(shards)
	if shards = first.endangeredShards; len(shards) == 0 {
		return sortNodes(first.requiredNodes), nil
	}
	watchdog.ReportProgress(ctx)
	queries.Go(func() { e.own = s.surveySite(ctx, e.site, Query{Shards: shards, ReplaysLog: true}) })
	queries.Go(func() { e.peer = s.surveySite(ctx, e.site.GetPeer(), Query{Shards: shards}) })
	queries.Go(func() {
		e.mirrors = s.options.CollectEvidence(ctx, network, s.options.GetNodes(e.site.GetPeer()), shards)
	})
	queries.Wait()
	second := e.assessShards(shards)
	if len(second.endangeredShards) > 0 {
		return nil, e.newRefusal(second)
	}
	maps.Copy(first.requiredNodes, second.requiredNodes)
	return sortNodes(first.requiredNodes), nil
}

// surveySite counts a node of an older release as silent.
func (s *Service) surveySite(ctx context.Context, site ids.Site, query Query) siteSurvey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	payload, _ := json.Marshal(query) // It cannot fail for a Query.
	survey := siteSurvey{nodes: s.options.GetNodes(site), shards: map[ids.Shard]ShardDisks{}}
	replies := s.options.Transport.CallEach(ctx, survey.nodes, func(ids.NodeID) bool { return true }, methodListCopies, payload)
	for _, node := range survey.nodes {
		var shards map[ids.Shard]ShardDisks
		if json.Unmarshal(replies[node], &shards) != nil {
			survey.silentNodes = append(survey.silentNodes, node)
			continue
		}
		for id, disks := range shards {
			known := survey.shards[id]
			survey.shards[id] = ShardDisks{append(known.Copies, disks.Copies...), max(known.LostDetachNumber, disks.LostDetachNumber)}
		}
	}
	return survey
}

func (e evidence) newRefusal(result assessment) error {
	nodes := sortNodes(result.lackingNodes)
	silentNodes := intersectNodes(nodes, e.own.silentNodes)
	var causes []string
	if nodes = slices.DeleteFunc(nodes, func(node ids.NodeID) bool { return slices.Contains(silentNodes, node) }); len(nodes) > 0 {
		causes = append(causes, fmt.Sprintf("nodes %v run on empty, old or damaged disks", nodes))
	}
	if len(silentNodes) > 0 {
		causes = append(causes, fmt.Sprintf("nodes %v do not answer", silentNodes))
	}
	return problem.Errorf(problem.InvalidTransition,
		"%d shards, such as shard %d, may have acknowledged steps that no present copy has: %s. Start those nodes on their newest disks, and start site %s and the witness. "+adviceDataLoss,
		len(result.endangeredShards), result.endangeredShards[0], strings.Join(causes, ", and "), e.site.GetPeer())
}

// CheckWaits fails with problem.InvalidTransition if one of a recovery's waits names the command for site with a higher confirmation than given.
// The shards enforce the confirmation themselves, so this only spares the operator a timeout.
func CheckWaits(site ids.Site, waits []string, given failover.OperatorConfirmation) error {
	advice := map[failover.OperatorConfirmation]string{
		failover.ConfirmsDataLoss: adviceDataLoss,
		failover.ConfirmsNewestDisks: "If every node runs on the disk on which it last ran, as after a power loss, add --confirm-newest-disks (confirm_newest_disks=true). " +
			"If machines were restored from snapshots and their newest disks are lost, add --confirm-data-loss (confirm_data_loss=true)",
	}
	for required := failover.ConfirmsDataLoss; required > given; required-- {
		if index := slices.IndexFunc(waits, func(wait string) bool { return strings.Contains(wait, required.FormatCommand(site)) }); index >= 0 {
			return problem.Errorf(problem.InvalidTransition, "%s. Nothing was given up. %s", waits[index], advice[required])
		}
	}
	return nil
}
