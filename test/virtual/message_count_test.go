package virtual

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/bench"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func withFiveReplicas(options *testcluster.Options) {
	options.NodesPerSite, options.ReplaceAfter, options.GCInterval = 7, time.Hour, time.Hour
}

// readNodeMetric returns the first sample whose line starts with prefix.
func readNodeMetric(t *testing.T, s *scenario.Scenario, node clusterfile.Node, prefix string) float64 {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+s.File.OperatorToken)
	response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(prefix) + `.* (\S+)$`).FindSubmatch(body)
	require.NotNil(t, match, "node %s exports no %s", node.Name, prefix)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

func countMessages(t *testing.T, s *scenario.Scenario, method string) (count float64) {
	t.Helper()
	for _, node := range s.File.Nodes {
		count += readNodeMetric(t, s, node, `serafin_rpc_received_messages_total{method="`+method+`"`)
	}
	return count
}

// countMessagesPerRequest sends requests to site a in series, and includes the periodic messages of method.
func countMessagesPerRequest(t *testing.T, s *scenario.Scenario, method string, newAttempt func() scenario.AttemptFunc) float64 {
	t.Helper()
	const requestCount = 60
	earlierCount := countMessages(t, s, method)
	for range requestCount {
		operation := s.SendOnce("a1", newAttempt())
		require.True(t, operation.IsSuccess(), "%s", operation)
	}
	count := (countMessages(t, s, method) - earlierCount) / requestCount
	t.Logf("%s: %.1f messages per request", method, count)
	return count
}

// A round to all four followers at both sites takes 16 messages. The ticks during one request add 5 to a view, and up to 8 during its outside round.
// The echo of its state hash adds 14 at the home, where it involves all followers.
func TestRequestsInvolveOnlyAQuorumOfFiveReplicas(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeID := s.CreateEnvelope("a")
		assert.Less(t, countMessagesPerRequest(t, s, "RaftFrame", func() scenario.AttemptFunc { return s.NewRead(envelopeID) }), 11.0)
		assert.Less(t, countMessagesPerRequest(t, s, "RaftFrame", func() scenario.AttemptFunc { return s.NewAction(envelopeID, client.StepView) }), 19.0+14+8)
		s.CheckHistory()
	}, withOneShard, withFiveReplicas, scenario.WithoutCleanup)
}

// The limit is below a Raft tick and the detection of a silent node.
func TestSilentFollowerDelaysARequestOnlyUntilTheHedge(t *testing.T) {
	const waitLimit = linkRoundTrip + 20*time.Millisecond
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeID := s.CreateEnvelope("b")
		for _, node := range s.File.Nodes {
			if node.Site != "a" || readNodeMetric(t, s, node, "serafin_shards_led") > 0 {
				continue
			}
			for limit, attempt := range map[time.Duration]scenario.AttemptFunc{waitLimit: s.NewRead(envelopeID), waitLimit + outsideRoundTime: s.NewAction(envelopeID, client.StepView)} {
				s.ViewEnvelope("b1", envelopeID)
				time.Sleep(time.Second)
				s.ApplyFaults("cut " + node.Name + " a")
				operation := s.SendOnce("b1", attempt)
				s.ApplyFaults("heal")
				require.True(t, operation.IsSuccess(), "%s", operation)
				s.ReportTiming("wait without "+node.Name, operation.End-operation.Start, limit)
			}
		}
		s.CheckHistory()
	}, withOneShard, withFiveReplicas, scenario.WithoutCleanup)
}

// A pair of probes every 25 ms takes over 5 messages in each of the two round trips of a create.
func TestLinkWithoutAQueueIsProbedOncePerInterval(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		newCreate := func() scenario.AttemptFunc { return s.NewCreate(history.NewFile(scenario.SmallFileSize)) }
		assert.Less(t, countMessagesPerRequest(t, s, "TransferProbe", newCreate), 2*3.0)
	}, withOneShard, scenario.WithoutCleanup)
}

// Every call is slow, as under overload. Further messages would prolong that. The mix needs about 2,400 messages
// for lookups, or 4,900 if each is widened. Probes for every examination would take 4,700.
func TestUniformlySlowSiteSendsFewFurtherMessages(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		mix := bench.NewDefaultMixOptions()
		mix.Rate, mix.WarmUp, mix.Duration = 120, 0, 3*time.Second
		countDuringMix := func() map[string]float64 {
			counts := map[string]float64{"BlobLookUp": 0, "HealthEcho": 0}
			for method := range counts {
				counts[method] -= countMessages(t, s, method)
			}
			_, err := bench.RunMix(t.Context(), bench.Options{Cluster: s.File, Sites: []string{"a"}, FileSize: scenario.SmallFileSize, Concurrency: 1024}, mix)
			require.NoError(t, err)
			for method := range counts {
				counts[method] += countMessages(t, s, method)
			}
			t.Log(counts)
			return counts
		}
		countDuringMix()
		s.ApplyFaults("delay a a 20ms")
		countDuringMix()
		slow := countDuringMix()
		assert.Less(t, slow["BlobLookUp"], 3700.0)
		assert.Less(t, slow["HealthEcho"], 2800.0)
	}, withFiveReplicas, scenario.WithoutCleanup)
}
