package virtual

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const (
	// hopDelay is the one-way delay inside a site. It exceeds the sum of all syncs and jitter of one request.
	hopDelay = 6 * time.Millisecond
	// fileCheckLifetime is how long a node remembers the check of a file.
	fileCheckLifetime = time.Second
	hopNodeCount      = 7
	hopSampleCount    = 2 * hopNodeCount
	// echoHopCount is the round trip in which a follower echoes the state hash before a step is shipped.
	echoHopCount = 2
	// clockHopCount is the round trip in which a leader compares its clock with its site before it appends a forwarded step.
	// For any other step that round runs beside the outside round.
	clockHopCount = 2
)

// assertHopCount sends newAttempt(index) to each node of site in turn, and counts the messages inside the sites for which
// it waits in series after the freshness round. The upper quartile excludes the first use of a connection, and nodes that are their own leader or replica.
func assertHopCount(t *testing.T, s *scenario.Scenario, name, site string, maxHopCount int, newAttempt func(index int) scenario.AttemptFunc) {
	t.Helper()
	hopCounts, linkTime := make([]int, hopSampleCount), linkRoundTrip
	if isWriteAtHome := site == "a" && name != "read"; isWriteAtHome {
		linkTime += outsideRoundTime
	}
	for index := range hopCounts {
		operation := s.SendOnce(site+strconv.Itoa(1+index%hopNodeCount), newAttempt(index))
		require.True(t, operation.IsSuccess() && operation.Durability != client.SingleSite, "%s", operation)
		hopCounts[index] = int((operation.End-operation.Start-linkTime)/hopDelay) - 2*freshnessRoundTripCount
	}
	slices.Sort(hopCounts)
	t.Logf("%s at site %s: %v", name, site, hopCounts)
	assert.LessOrEqual(t, hopCounts[len(hopCounts)*3/4], maxHopCount, "%s at site %s", name, site)
}

// newSignature first uploads the file at uploadSite, unless that is empty.
func newSignature(s *scenario.Scenario, envelopeID, partyID, uploadSite string) scenario.AttemptFunc {
	request := s.Recorder.NewRequest(client.StepSign)
	request.PartyID, request.Files, request.IsMultipart = partyID, []history.File{history.NewFile(scenario.SmallFileSize)}, uploadSite == ""
	if uploadSite != "" {
		s.WaitForSuccess(uploadSite, s.NewUpload(request.Files[0]))
	}
	return s.NewWrite(envelopeID, request)
}

// Each request crosses the link twice, after any outside round. The call to the leader and a commit at each site add 6 hops. See journal/serial-path.md.
func TestRequestsWaitForFewLocalHopsInSeries(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		newCreate := func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(scenario.SmallFileSize)) }
		s.SendConcurrently("b", 6*hopSampleCount, newCreate) // opens the connections
		created := s.SendConcurrently("a", 6*hopSampleCount, newCreate)
		s.ApplyFaults("delay a a "+hopDelay.String(), "delay b b "+hopDelay.String())
		assertHopCount(t, s, "create", "a", 8+echoHopCount, newCreate)
		for siteIndex, site := range []string{"a", "b"} {
			getID := func(group, index int) string { return created[(3*siteIndex+group)*hopSampleCount+index].EnvelopeID }
			stepHopCount := echoHopCount
			if isForwarded := site == "b"; isForwarded {
				stepHopCount += clockHopCount
			}
			assertHopCount(t, s, "view", site, 6+stepHopCount, func(index int) scenario.AttemptFunc { return s.NewAction(getID(0, index), client.StepView) })
			assertHopCount(t, s, "read", site, 8, func(index int) scenario.AttemptFunc { return s.NewRead(getID(0, index)) })
			assertHopCount(t, s, "sign", site, 8+stepHopCount, func(index int) scenario.AttemptFunc { return newSignature(s, getID(1, index), "p1", "") })
			assertHopCount(t, s, "sign by hash", site, 8+stepHopCount, func(index int) scenario.AttemptFunc { return newSignature(s, getID(2, index), "p1", site) })
			time.Sleep(fileCheckLifetime)
			assertHopCount(t, s, "seal", site, 8+stepHopCount, func(index int) scenario.AttemptFunc { return newSignature(s, getID(1, index), "p2", "") })
			assertHopCount(t, s, "seal by hash", site, 10+echoHopCount, func(index int) scenario.AttemptFunc { return newSignature(s, getID(2, index), "p2", site) })
		}
		s.CheckHistory()
	}, withOneShard, scenario.WithoutCleanup, func(options *testcluster.Options) { options.NodesPerSite = hopNodeCount })
}
