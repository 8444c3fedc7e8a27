package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The count excludes the periodic messages, by a comparison with an idle second.
func TestPagesAndUnknownFilesNeedNoMessagePerShard(t *testing.T) {
	const shardCount, envelopeCount, requestCount = 72, 30, 10
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateBacklog("b", envelopeCount, scenario.SmallFileSize)
		api := s.NewSiteClient("a")
		countMessages := func() (count float64) {
			for _, node := range s.File.Nodes {
				for _, method := range []string{"RaftFrame", "ShardCall"} {
					count += readNodeMetric(t, s, node, `serafin_rpc_received_messages_total{method="`+method+`"`)
				}
			}
			return count
		}
		for name, sendRequest := range map[string]func(){
			"list": func() {
				page, err := api.ListEnvelopes(t.Context(), client.ListQuery{Limit: 10})
				require.NoError(t, err)
				require.True(t, len(page.Envelopes) == 10 && page.IsComplete && page.NextCursor != "", "%+v", page)
			},
			"feed": func() {
				page, err := api.ReadEvents(t.Context(), client.EventQuery{Limit: 200})
				require.NoError(t, err)
				require.Len(t, page.Events, envelopeCount)
			},
			"unknown file": func() {
				require.Equal(t, http.StatusNotFound, s.SendOnce("a", s.NewDownload(history.NewFile(16))).Status)
			},
		} {
			time.Sleep(time.Minute) // The groups become idle, and their leases lapse.
			firstCount, startTime := countMessages(), time.Now()
			for range requestCount {
				sendRequest()
			}
			time.Sleep(time.Second - time.Since(startTime))
			secondCount := countMessages()
			time.Sleep(time.Second)
			count := (2*secondCount - firstCount - countMessages()) / requestCount
			t.Logf("%s: %.1f messages of single shards per request", name, count)
			assert.Less(t, count, float64(shardCount)/2, name)
		}
	}, scenario.WithoutCleanup, func(options *testcluster.Options) { options.ShardCount, options.GCInterval = shardCount, time.Hour })
}

func TestListIsIncompleteUntilItsSiteHasThePeersBacklog(t *testing.T) {
	const envelopeCount = 20
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a b")
		s.WaitForState("b", client.StateAlone)
		s.CreateBacklog("b", envelopeCount, scenario.SmallFileSize)
		s.InjectFaults("heal")
		var lists []<-chan *history.Operation
		for range 400 {
			lists = append(lists, startAttempt(s, "a", func(target history.Target) *history.Operation {
				return s.Recorder.ListEnvelopes(t.Context(), target, s.Recorder.NewID(), client.ListQuery{Limit: 50})
			}))
			time.Sleep(3 * time.Millisecond)
		}
		var last *history.Operation
		for _, list := range lists {
			last = <-list
		}
		require.Len(t, last.Page.Items, envelopeCount, "%s", last)
		s.FinishScenario()
	}, useFourShards)
}
