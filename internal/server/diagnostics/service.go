package diagnostics

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/recovery/merge"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/store/audit"
	"serafin.example/store/internal/store/erasure"
	"serafin.example/store/internal/store/shardhost"
)

// StatusPath returns a Report.
const StatusPath = "/v1/admin/status"

const (
	methodSampleNode       = transport.MethodDiagnosticsSampleNode
	methodSampleSite       = transport.MethodDiagnosticsSampleSite
	methodDiagnoseReplica  = transport.MethodDiagnosticsDiagnoseReplica
	methodDiagnoseSite     = transport.MethodDiagnosticsDiagnoseSite
	methodGetAdmissionWait = transport.MethodDiagnosticsGetAdmissionWait
	methodRelayNodeCall    = transport.MethodDiagnosticsRelayNodeCall
)

const (
	nodeCallTimeout = 1200 * time.Millisecond
	// downNodeCallTimeout applies to a node that counts as down, which one late heartbeat can cause.
	downNodeCallTimeout = 400 * time.Millisecond
	// wideAreaMargin is added to the time that a node of the peer site needs to ask its own site.
	wideAreaMargin = 800 * time.Millisecond
	// hedgeDelay is the wait before another node of the peer site is asked as well.
	hedgeDelay = 500 * time.Millisecond
)

// Options configures a Service.
type Options struct {
	ShardCount    int
	FS            vfs.FS
	DataDirectory string
	Transport     *transport.Transport
	Liveness      *liveness.Monitor
	Health        *nodehealth.NodeHealth
	Members       *membership.Directory
	SiteMap       *sitemap.Manager
	Shards        *shardhost.Host
	Files         *blob.Service
	Witness       *witness.Client
	Merge         *merge.Service
	Store         storeapi.Store

	GetCertificates       func() *config.Certificates
	ListExpiringTokens    func() []auth.ExpiringToken
	GetKeyChangeCount     func() int
	GetKeyChangeDigest    func() uint64
	CountDivergedReplicas func() int64
	GetAuditStatus        func() *audit.Status
	GetErasureStatus      func() erasure.Status
	GetArchiveStatus      func() *archiveapi.Status
	GetArchiveView        func() archiveapi.NodeView

	GetRestoringRepositoryID func() string

	GetAgreedTime func() time.Time
	// GetDisputedSpan is that of clustertime.Clock.
	GetDisputedSpan func() time.Duration
}

// Service works only on request, so it costs nothing while no operator is looking.
type Service struct {
	options   Options
	self      ids.NodeID
	startTime time.Time
	// sampleOwnSite returns nil if no node of the site is admitted.
	sampleOwnSite func() *siteSample
	// reportCalls lets concurrent requests share one query of the cluster, and guards histories.
	reportCalls singleflight.Group
	histories   [2]backlogHistory
}

// New registers the handlers for other nodes.
func New(options Options) *Service {
	s := &Service{options: options, self: options.Transport.GetSelf(), startTime: time.Now()}
	s.sampleOwnSite = s.sampleSite
	handleMethod(s, methodSampleNode, transport.ScopeSite, func(struct{}) (*NodeSample, error) { return s.SampleNode() })
	handleMethod(s, methodSampleSite, transport.ScopeCluster, func(struct{}) (*siteSample, error) { return s.sampleSite(), nil })
	handleMethod(s, methodDiagnoseReplica, transport.ScopeSite, s.diagnoseReplica)
	handleMethod(s, methodDiagnoseSite, transport.ScopeCluster, func(key ids.EnvelopeKey) (*SiteDiagnosis, error) { return s.diagnoseSite(key), nil })
	s.getRelay().ServeMethods(methodSampleNode, methodDiagnoseReplica, methodSampleSite, methodDiagnoseSite)
	return s
}

func (s *Service) getRelay() transport.Relay {
	return transport.Relay{Transport: s.options.Transport, Method: methodRelayNodeCall, IsUp: s.options.Liveness.IsUp}
}

// GetRoutes returns the operator's endpoints.
func (s *Service) GetRoutes() []api.Route {
	return []api.Route{
		s.getStatusRoute(),
		{Pattern: "/v1/admin/envelopes/{id}/explanation", Access: api.AccessOperator, Handlers: map[string]api.Handler{http.MethodGet: s.serveExplanation}},
	}
}

func (s *Service) serveReport(writer http.ResponseWriter, request *http.Request) error {
	return writeResult(writer, request, s.getReport)
}

func (s *Service) serveExplanation(writer http.ResponseWriter, request *http.Request) error {
	id, err := ids.ParseEnvelopeID(request.PathValue("id"))
	if err != nil {
		return problem.Errorf(problem.InvalidRequest, "%.80q is not an envelope id", request.PathValue("id"))
	}
	tenantName := request.URL.Query().Get("tenant")
	if tenantName == "" {
		return problem.Errorf(problem.InvalidRequest, "query parameter tenant is required")
	}
	return writeResult(writer, request, func() *Explanation { return s.explainEnvelope(ids.NewEnvelopeKey(ids.NewTenant(tenantName), id)) })
}

// writeResult keeps the request alive while compute, which has its own timeouts, waits for unresponsive
// nodes. compute runs on the request's goroutine, where a panic fails only that request.
func writeResult[T any](writer http.ResponseWriter, request *http.Request, compute func() T) error {
	go func() {
		for ctx := request.Context(); ctx.Err() == nil; time.Sleep(time.Second) {
			watchdog.ReportProgress(ctx)
		}
	}()
	return api.WriteJSON(writer, compute())
}

// handleMethod serves a method whose argument and result are JSON. The traffic is too light to need protobuf.
func handleMethod[Argument, Result any](s *Service, method transport.Method, scope transport.Scope, serve func(Argument) (Result, error)) {
	s.options.Transport.Handle(method, scope, func(request *transport.Request) {
		go func() {
			// Clients repeat a query at other nodes, so a panic could otherwise stop a whole site.
			defer func() {
				if cause := recover(); cause != nil {
					slog.Error("a diagnostic query panicked", "cause", cause, "stack", string(debug.Stack()))
					request.Fail(errors.New("internal error"))
				}
			}()
			var argument Argument
			if err := json.Unmarshal(request.Payload, &argument); err != nil {
				request.Fail(err)
				return
			}
			result, serveErr := serve(argument)
			reply, encodeErr := json.Marshal(result)
			if err := errors.Join(serveErr, encodeErr); err != nil {
				request.Fail(err)
				return
			}
			request.Reply(reply)
		}()
	})
}

// callNode returns nil if the call fails.
func callNode[Result any](ctx context.Context, s *Service, node ids.NodeID, method transport.Method, argument any) *Result {
	reply, err := s.options.Transport.Call(ctx, node, transport.ChannelRequest, method, encodeArgument(argument))
	if err != nil {
		return nil
	}
	return decodeResult[Result](reply)
}

func encodeArgument(argument any) []byte {
	payload, _ := json.Marshal(argument) // The arguments are byte arrays and empty structs.
	return payload
}

func decodeResult[Result any](reply []byte) *Result {
	result := new(Result)
	if json.Unmarshal(reply, result) != nil {
		return nil
	}
	return result
}

// callSiteNodes returns the results of the nodes that answered in time, directly or through another of nodes, in the order of nodes.
func callSiteNodes[Result any](s *Service, nodes []ids.NodeID, method transport.Method, argument any) []*Result {
	relayContext, cancelRelayed := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancelRelayed()
	waitForRelayed := s.getRelay().CallDownNodes(relayContext, nodes, method, encodeArgument(argument))
	results := make([]*Result, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		timeout := nodeCallTimeout
		if !s.options.Liveness.IsUp(node) {
			timeout = downNodeCallTimeout
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			results[index] = callNode[Result](ctx, s, node, method, argument)
		})
	}
	calls.Wait()
	for node, reply := range waitForRelayed() {
		results[slices.Index(nodes, node)] = decodeResult[Result](reply)
	}
	return slices.DeleteFunc(results, func(result *Result) bool { return result == nil })
}

// callBothSites runs serveLocally while one node of the peer site serves method, which takes it at most
// serveTimeout. The result is indexed by site, and nil for a peer that does not answer.
func callBothSites[Result any](s *Service, method transport.Method, argument any, serveTimeout time.Duration, serveLocally func() *Result) (results [2]*Result) {
	site := s.self.GetSite()
	var peerCall sync.WaitGroup
	peerCall.Go(func() {
		results[site.GetPeer()] = callAnyNode[Result](s, site.GetPeer(), method, argument, serveTimeout+wideAreaMargin)
	})
	results[site] = serveLocally()
	peerCall.Wait()
	return results
}

func callAnyNode[Result any](s *Service, site ids.Site, method transport.Method, argument any, timeout time.Duration) *Result {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	monitor := s.options.Liveness
	attempts := listCallAttempts[Result](ctx, s, site, method, argument)
	results := make(chan *Result, len(attempts))
	for startedCount, failedCount := 0, 0; failedCount < len(attempts) && (site == s.self.GetSite() || !monitor.IsPeerSiteGone()); {
		if startedCount < len(attempts) && ctx.Err() == nil {
			attempt := attempts[startedCount]
			startedCount++
			go func() { results <- attempt() }()
		}
		select {
		case result := <-results:
			if result != nil {
				return result
			}
			failedCount++
		case <-time.After(hedgeDelay):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// listCallAttempts returns a direct call for each node of site that is up. For the peer site, relayed calls follow,
// because only this node may have lost its route.
func listCallAttempts[Result any](ctx context.Context, s *Service, site ids.Site, method transport.Method, argument any) []func() *Result {
	relays := slices.DeleteFunc(slices.Clone(s.options.Members.GetNodeIDs(s.self.GetSite())), func(node ids.NodeID) bool {
		return node == s.self || !s.options.Liveness.IsUp(node)
	})
	var directCalls, relayedCalls []func() *Result
	nodes := s.options.Members.GetNodeIDs(site)
	for index := range nodes {
		node := nodes[(index+int(s.self.GetNumber()))%len(nodes)]
		if s.options.Liveness.IsUp(node) {
			directCalls = append(directCalls, func() *Result { return callNode[Result](ctx, s, node, method, argument) })
		} else if site != s.self.GetSite() {
			relayedCalls = append(relayedCalls, func() *Result {
				reply, _ := s.getRelay().CallNode(ctx, relays, node, method, encodeArgument(argument))
				return decodeResult[Result](reply)
			})
		}
	}
	return append(directCalls, relayedCalls...)
}
