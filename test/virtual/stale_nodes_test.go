package virtual

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// separateNodes cuts nodes from all other processes, and returns the cluster file without them. A virtual cluster has no
// SIGSTOP. Until the nodes find that they are isolated, they have the state and the beliefs of nodes that have just resumed.
func separateNodes(s *scenario.Scenario, nodes ...string) *clusterfile.File {
	others := selectNodes(s, func(name string) bool { return !slices.Contains(nodes, name) })
	for _, node := range nodes {
		s.InjectFaults("cut " + node + " witness")
		for _, other := range others.Nodes {
			s.InjectFaults("cut " + node + " " + other.Name)
		}
	}
	return others
}

func selectNodes(s *scenario.Scenario, isSelected func(name string) bool) *clusterfile.File {
	selected := *s.File
	selected.Nodes = slices.DeleteFunc(slices.Clone(s.File.Nodes), func(node clusterfile.Node) bool { return !isSelected(node.Name) })
	return &selected
}

func newOperatorOf(t *testing.T, file *clusterfile.File) *client.Client {
	options, err := clusterclient.NewOptions(file)
	require.NoError(t, err)
	options.Token = file.OperatorToken
	operator, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(operator.CloseIdleConnections)
	return operator
}

func getWithToken(t *testing.T, s *scenario.Scenario, node, path, token string) (status int) {
	return sendBodyWithToken(t, s, node, http.MethodGet, path, token, nil)
}

func sendBodyWithToken(t *testing.T, s *scenario.Scenario, node, method, path, token string, body io.Reader) (status int) {
	request, err := http.NewRequestWithContext(t.Context(), method, s.GetNode(node).URL+path, body)
	if !assert.NoError(t, err) {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Idempotency-Key", s.Recorder.NewID())
	}
	response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(request)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// sendAcrossHeal starts send for each of count indexes, and ends all cuts while the requests wait.
func sendAcrossHeal(s *scenario.Scenario, count int, send func(index int)) {
	var requests sync.WaitGroup
	for index := range count {
		requests.Go(func() { send(index) })
	}
	time.Sleep(50 * time.Millisecond)
	s.InjectFaults("heal")
	requests.Wait()
}

// missRevocation checks that no node of staleNodes accepts a token that was revoked without it.
func missRevocation(t *testing.T, s *scenario.Scenario, site string, staleNodes []string) {
	token, err := provision.IssueToken(admin.FindOperatorDirectory(s.Directory), auth.Claims{TenantName: testcluster.Tenant, Scopes: auth.AllScopes}, time.Hour)
	require.NoError(t, err)
	path := "/v1/envelopes/" + createCompletedEnvelope(s, site)
	administrator, err := admin.OpenKeyAdministrator(s.Directory, separateNodes(s, staleNodes...), io.Discard)
	require.NoError(t, err)
	require.NoError(t, administrator.RevokeToken(t.Context(), token))
	sendAcrossHeal(s, len(staleNodes), func(index int) {
		assert.Contains(t, []int{http.StatusUnauthorized, http.StatusServiceUnavailable}, getWithToken(t, s, staleNodes[index], path, token), staleNodes[index])
	})
	for _, node := range staleNodes {
		s.WaitUntil(node+" refuses the token", func() error {
			if status := getWithToken(t, s, node, path, token); status != http.StatusUnauthorized {
				assert.Equal(t, http.StatusServiceUnavailable, status, node)
				return fmt.Errorf("the status is %d", status)
			}
			return nil
		})
	}
}

// missQuota checks that a node accepts no create above a quota that was set without it. The command needs every shard.
func missQuota(t *testing.T, s *scenario.Scenario, _ string, staleNodes []string) {
	node := staleNodes[0]
	s.WaitForSuccess(node, s.NewCreate(history.NewFile(100)))
	operator := newOperatorOf(t, separateNodes(s, node))
	_, err := operator.UpdateTenant(t.Context(), testcluster.Tenant, client.TenantUpdate{QuotaBytes: new(int64(1))})
	require.NoError(t, err)
	s.InjectFaults("heal")
	requireQuotaExceeded(t, s.WaitForAnswer(node, s.NewCreate(history.NewFile(100))))
	updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(0))})
}

// fenceLeadTime is long enough for separated nodes to count as down, and too short for them to find that they are isolated.
const fenceLeadTime = 600 * time.Millisecond

// startFence returns fenceLeadTime before the fence of site, which runs alone, stops waiting for the consent of the peer site.
// The command uses no node of staleNodes. created holds the creates of open envelopes.
func startFence(t *testing.T, s *scenario.Scenario, site string, staleNodes []string) (created []*history.Operation, result <-chan error) {
	created = s.SendConcurrently(site, 64, func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(100)) })
	s.InjectFaults("cut a b")
	s.WaitForState(site, client.StateAlone)
	operator := newOperatorOf(t, selectNodes(s, func(name string) bool { return !slices.Contains(staleNodes, name) }))
	startTime := time.Now()
	require.NoError(t, operator.SetSiteMode(t.Context(), site, client.ModeFenced))
	consentWait := time.Since(startTime)
	require.NoError(t, operator.SetSiteMode(t.Context(), site, client.ModeActive))
	s.SendConcurrently(site, len(created), func(index int) scenario.AttemptFunc { return s.NewAction(created[index].EnvelopeID, client.StepView) })
	results := make(chan error, 1)
	go func() { results <- operator.SetSiteMode(t.Context(), site, client.ModeFenced) }()
	time.Sleep(consentWait - fenceLeadTime)
	return created, results
}

// missFence checks that staleNodes acknowledge no step that follows a fence.
func missFence(t *testing.T, s *scenario.Scenario, site string, staleNodes []string) {
	created, result := startFence(t, s, site, staleNodes)
	separateNodes(s, staleNodes...)
	require.NoError(t, <-result)
	sendAcrossHeal(s, len(created), func(index int) {
		operation := s.SendOnce(staleNodes[index%len(staleNodes)], s.NewAction(created[index].EnvelopeID, client.StepView))
		assert.Equal(t, http.StatusServiceUnavailable, operation.Status, "%s", operation)
	})
	require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), site, client.ModeActive))
}

// missFenceDuringRequest checks that staleNodes acknowledge no step whose header precedes a fence, and whose body follows it.
func missFenceDuringRequest(t *testing.T, s *scenario.Scenario, site string, staleNodes []string) {
	created, result := startFence(t, s, site, staleNodes)
	fenced := make(chan struct{})
	var requests sync.WaitGroup
	for index, create := range created {
		body, bodyWriter := io.Pipe()
		requests.Go(func() {
			<-fenced
			_, err := io.WriteString(bodyWriter, `{"type": "view", "party_id": "p1"}`)
			bodyWriter.CloseWithError(err)
		})
		requests.Go(func() {
			path := "/v1/envelopes/" + create.EnvelopeID + "/actions"
			assert.Equal(t, http.StatusServiceUnavailable, sendBodyWithToken(t, s, staleNodes[index%len(staleNodes)], http.MethodPost, path, s.File.Tokens[testcluster.Tenant], body))
		})
	}
	time.Sleep(10 * time.Millisecond)
	separateNodes(s, staleNodes...)
	assert.NoError(t, <-result)
	close(fenced)
	requests.Wait()
}

type missedCommand func(t *testing.T, s *scenario.Scenario, site string, staleNodes []string)

func withManyShardsOnFiveNodes(options *testcluster.Options) {
	options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 5, 16, time.Hour
}

func TestNodesThatMissedACommandDoNotContradictIt(t *testing.T) {
	for name, run := range map[string]missedCommand{"revocation": missRevocation, "quota": missQuota, "fence": missFence, "fence during a request": missFenceDuringRequest} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) { run(t, s, "a", []string{"a4", "a5"}) }, withManyShardsOnFiveNodes)
		})
	}
}

// Each round delays random routes, separates two random nodes, which are a quorum of some shards, and runs a command.
func TestNoRequestContradictsACommandUnderRandomFaults(t *testing.T) {
	runForEachSeed(t, "1-2", func(t *testing.T, s *scenario.Scenario, seed uint64) {
		random, commands := rand.New(rand.NewPCG(seed, 0)), []missedCommand{missRevocation, missQuota, missFence}
		for _, commandIndex := range random.Perm(len(commands)) {
			site := history.Sites[random.IntN(len(history.Sites))]
			var nodes []string
			for _, index := range random.Perm(5) {
				nodes = append(nodes, fmt.Sprint(site, index+1))
			}
			if random.IntN(2) == 0 {
				fault := []string{"kill", "power-off", "wipe"}[random.IntN(3)]
				s.InjectFaults(fault+" "+nodes[2], "start "+nodes[2])
				s.WaitForRecovery()
			}
			s.InjectFaults(fmt.Sprintf("delay %s %s %dms", nodes[random.IntN(2)], nodes[2+random.IntN(3)], 1+random.IntN(40)))
			t.Logf("nodes %v miss command %d", nodes[:2], commandIndex)
			commands[commandIndex](t, s, site, nodes[:2])
			s.WaitForRecovery()
		}
	}, withManyShardsOnFiveNodes)
}

func TestSeparatedHalfOfASiteServesNoReplacedGroup(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		var envelopeIDs []string
		for range 24 {
			envelopeIDs = append(envelopeIDs, createCompletedEnvelope(s, "a"))
		}
		s.WaitUntilHealthy()
		nodeClient, err := admin.NewNodeClient(separateNodes(s, "a3", "a4"))
		require.NoError(t, err)
		stopDecommission := s.RunInBackground(func(ctx context.Context) {
			_ = nodeClient.DecommissionNode(ctx, ids.NewNodeID(ids.SiteA, 4), true, func(admin.DecommissionProgress) {}) // It waits for a3.
		})
		defer stopDecommission()
		for _, id := range envelopeIDs {
			s.WaitForSuccess("a1", s.NewPurge(id))
		}
		for _, id := range envelopeIDs {
			operation := s.SendOnce("a3", s.NewRead(id))
			assert.Equal(t, http.StatusServiceUnavailable, operation.Status, "%s", operation)
		}
		assert.Equal(t, http.StatusServiceUnavailable, getWithToken(t, s, "a3", "/readyz", ""))
		assert.Equal(t, http.StatusOK, getWithToken(t, s, "a3", "/metrics", s.File.OperatorToken))
	}, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 4, 16, 3*time.Second
	})
}

// The invited node may have joined, and received replicas, without the knowledge of a1.
func TestSeparatedNodeApprovesNoStopOfAnInvitedNode(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		operator, err := provision.OpenOperator(admin.FindOperatorDirectory(s.Directory))
		require.NoError(t, err)
		nodeClient, err := admin.NewNodeClient(selectNodes(s, func(name string) bool { return name == "a1" }))
		require.NoError(t, err)
		plan, err := nodeClient.InviteMachine(t.Context(), operator, provision.Machine{Site: ids.SiteA, Host: "127.0.0.1", APIPort: 1001, PeerPort: 1002})
		require.NoError(t, err)
		path := "/v1/admin/nodes/" + plan.Node.ID.String() + "/safe-to-stop"
		require.Equal(t, http.StatusOK, getWithToken(t, s, "a1", path, s.File.OperatorToken))
		separateNodes(s, "a1")
		require.Equal(t, http.StatusServiceUnavailable, getWithToken(t, s, "a1", path, s.File.OperatorToken))
	}, withOneShard)
}
