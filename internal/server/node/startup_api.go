package node

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/internal/store/coordinator"
)

// startupAPIDelay spares a node that is admitted at once a server and a fetch of the key changes.
const startupAPIDelay = 1500 * time.Millisecond

// serveHealth binds the API address before any slow part of the start.
func (n *node) serveHealth() (err error) {
	if n.apiSocket, err = openAPISocket(n.environment.Network, n.process.APIListenAddress); err != nil {
		return err
	}
	n.cleanups = append(n.cleanups, n.apiSocket.closeSocket)
	return n.apiSocket.replaceServer(api.NewHealthServer(n.process.APITLS, problem.Unavailablef(problem.ReasonStarting, "node %s is starting", n.process.Self)))
}

// waitForKeyChanges runs after the admission. It returns false if ctx ends first.
func (n *node) waitForKeyChanges(ctx context.Context) bool {
	return n.keys.WaitForChanges(ctx, sync.OnceFunc(func() {
		n.stopStartupAPI()
		n.reportKeyWait()
	}))
}

// reportKeyWait makes the answers of serveHealth name the reason for which the node verifies no token yet.
func (n *node) reportKeyWait() {
	refusal := problem.Unavailablef(problem.ReasonStarting, "node %s is starting, and waits for the key changes that it may have missed; start at least half of the nodes %v",
		n.process.Self, n.members.GetNodeIDs(n.process.Self.GetSite()))
	slog.Warn("the API is closed", "reason", refusal)
	if err := n.apiSocket.replaceServer(api.NewHealthServer(n.process.APITLS, refusal)); err != nil {
		slog.Warn("cannot listen on the API address", "error", err)
	}
}

// serveStartupAPI tells clients and operators why the node is not admitted, until stop is called.
// It serves nothing if admission ends within startupAPIDelay.
func (n *node) serveStartupAPI(admission context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	refuse := func(http.ResponseWriter, *http.Request) error { return n.newAdmissionError() }
	statusOptions := diagnostics.Options{ShardCount: n.process.ShardCount, Transport: n.transport, Liveness: n.liveness, Members: n.members}
	statusRoute := diagnostics.ServeAdmissionWait(statusOptions, func() string {
		if ctx.Err() != nil {
			return ""
		}
		return n.siteMap.GetAdmissionWait()
	})
	var serving sync.WaitGroup
	serving.Go(func() {
		if clock.Sleep(admission, startupAPIDelay) != nil || !n.keys.WaitForChanges(admission, sync.OnceFunc(n.reportKeyWait)) {
			return
		}
		server := api.NewStartupServer(api.Options{
			Verifier: n.keys.GetVerifier(), GetSealKeys: n.keys.GetSealKeys, TLSConfig: n.process.APITLS, ShardCount: n.process.ShardCount, AuditLog: n.auditLog,
			Links: n.getLinkOptions(),
			Routes: []api.Route{
				n.getRecoveryRoute(), n.keys.GetRoute(), statusRoute, diagnostics.NewStatusPageRoute(),
				{Pattern: "/v1/admin/site/declare-peer-destroyed", Access: api.AccessOperator, Handlers: map[string]api.Handler{http.MethodPost: n.deferDeclaration}},
				{Pattern: "/v1/admin/{path...}", Access: api.AccessOperator, Policies: api.Policies{http.MethodPost: {IsQuery: true}}, Handlers: map[string]api.Handler{http.MethodGet: refuse, http.MethodPost: refuse}},
			},
		}, n.newAdmissionError)
		if err := n.apiSocket.replaceServer(server); err != nil {
			slog.Warn("cannot listen on the API address", "error", err)
		}
	})
	return func() {
		cancel()
		serving.Wait()
		n.apiSocket.stopServer()
	}
}

// deferDeclaration lists no lost steps, because no shard runs yet. The shards add theirs to the loss report.
func (n *node) deferDeclaration(writer http.ResponseWriter, request *http.Request) error {
	if err := api.CheckDeclaration(request.URL.RawQuery, n.checkSiteDisks); err != nil {
		return err
	}
	if err := coordinator.CheckPeerSilent(request.Context(), n.transport); err != nil {
		return err
	}
	n.declaration.RecordOnNodes(request.Context(), n.members.GetNodeIDs(n.process.Self.GetSite()))
	report := storeapi.DeclarationReport{LostSteps: []storeapi.LostStep{}}
	for id := range ids.Shard(n.process.ShardCount) {
		report.PendingShards = append(report.PendingShards, id)
	}
	return api.WriteJSON(writer, report)
}

func (n *node) newAdmissionError() error {
	return problem.Unavailablef(problem.ReasonStarting, "node %s is %s", n.process.Self, n.siteMap.GetAdmissionWait())
}
