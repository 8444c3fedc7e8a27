package virtual

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func newPollingClient(t *testing.T, s *scenario.Scenario, nodeName, token string) *client.Client {
	options, err := clusterclient.NewOptions(s.File)
	require.NoError(t, err)
	node := s.GetNode(nodeName)
	options.Sites, options.Token = []client.Site{{Name: node.Site, URLs: []string{node.URL}}}, token
	api, err := client.New(options)
	require.NoError(t, err)
	return api
}

// A node confirms the leader of each shard every 10 s, however many tenants it polls for.
func TestIdleLongPollsCauseNoCallPerShard(t *testing.T) {
	const shardCount, renewalCount = 16, 2
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		countCalls := func() float64 {
			time.Sleep(2 * time.Second) // A new poll reads each shard once.
			earlierCount := countMessages(t, s, "ShardCall")
			time.Sleep(renewalCount * 10 * time.Second)
			return countMessages(t, s, "ShardCall") - earlierCount
		}
		counts := []float64{countCalls()}
		for _, token := range s.File.Tokens {
			for _, node := range s.File.Nodes {
				api := newPollingClient(t, s, node.Name, token)
				s.RunInBackground(func(ctx context.Context) {
					defer api.CloseIdleConnections()
					_, err := api.ReadEvents(ctx, client.EventQuery{Wait: time.Minute})
					assert.ErrorIs(t, err, context.Canceled)
				})
			}
			counts = append(counts, countCalls())
		}
		require.Len(t, counts, 3)
		require.LessOrEqual(t, counts[1]-counts[0], float64(2*renewalCount*len(s.File.Nodes)*shardCount))
		require.Less(t, counts[2]-counts[1], float64(len(s.File.Nodes)*shardCount), "the idle polls of a further tenant call the shards")
	}, func(options *testcluster.Options) { options.ShardCount = shardCount }, scenario.WithoutCleanup)
}

func TestIdleLongPollGetsItsEventAtOnceAfterAFault(t *testing.T) {
	for name, faults := range map[string][]string{
		"none": nil, "deadNode": {"kill a2"}, "restart": {"kill a2", "start a2", "kill a3", "start a3"}, "lostRoute": {"cut a1 a2"}, "lostSite": {"kill b"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				api, cursor := newPollingClient(t, s, "a1", s.File.Tokens[testcluster.Tenant]), ""
				defer api.CloseIdleConnections()
				for round := range 6 {
					pages := make(chan client.EventPage, 1)
					go func() {
						page, err := api.ReadEvents(t.Context(), client.EventQuery{Cursor: cursor, Wait: time.Minute})
						assert.NoError(t, err)
						pages <- page
					}()
					time.Sleep(11 * time.Second)
					for index := 0; round == 1 && index < len(faults); index++ {
						s.InjectFaults(faults[index])
						time.Sleep(6 * time.Second)
					}
					id, createTime := s.CreateEnvelope("a"), time.Now()
					page := <-pages
					require.Less(t, time.Since(createTime), time.Second)
					require.Len(t, page.Events, 1)
					require.Equal(t, id, page.Events[0].EnvelopeID)
					cursor = page.Cursor
				}
			}, func(options *testcluster.Options) { options.ShardCount = 6 }, scenario.WithoutCleanup)
		})
	}
}
