package clustertime

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport/transporttest"
)

const day = 24 * time.Hour

// voteFixture runs the rounds of seven processes on the replies of a chosen subset. Its methods take names that are separated by spaces.
type voteFixture struct {
	t           *testing.T
	now         time.Duration
	wallOffsets map[string]time.Duration
	clocks      map[string]*Clock
}

func newVoteFixture(t *testing.T) *voteFixture {
	f := &voteFixture{t: t, now: right, wallOffsets: map[string]time.Duration{}, clocks: map[string]*Clock{}}
	network := transporttest.NewNetwork(t)
	for name := range strings.FieldsSeq(allProcesses) {
		node, err := ids.ParseNodeID(name)
		require.NoError(t, err)
		f.clocks[name] = New(Options{Transport: network.StartTransport(node), IsUp: func(ids.NodeID) bool { return true }, ReadClocks: func() clock.Reading {
			return clock.Reading{Monotonic: f.now, Boot: f.now, Wall: f.now + f.wallOffsets[name]}
		}})
	}
	return f
}

func (f *voteFixture) setWallClocks(names string, offset time.Duration) {
	for name := range strings.FieldsSeq(names) {
		f.wallOffsets[name] = offset
	}
}

func (f *voteFixture) restartNodes(names string) {
	for name := range strings.FieldsSeq(names) {
		f.clocks[name].latest.Store(nil)
	}
}

// requireRounds checks the offsets from the right time after each round of each node among names.
func (f *voteFixture) requireRounds(names string, expectedEarliest, expectedAgreed, expectedLatest time.Duration) {
	f.t.Helper()
	for range 3 {
		f.now += roundInterval
		for name := range strings.FieldsSeq(strings.TrimSuffix(names, "witness")) {
			c := f.clocks[name]
			started := &startedRound{start: c.options.ReadClocks(), replies: make(chan *clockReport, len(f.clocks))}
			for otherName := range strings.FieldsSeq(names) {
				if other := f.clocks[otherName]; other != c {
					report := other.getOwnReport(other.latest.Load(), other.options.ReadClocks())
					started.sources = append(started.sources, report.node)
					started.replies <- decodeReply(report.node, report.encodeReply(), 0)
				}
			}
			for len(started.sources) < len(f.clocks)-1 {
				started.sources = append(started.sources, 0)
				started.replies <- nil
			}
			c.finishRound(started)
			c.lateReaders.Wait()
			agreed, isCertain := c.ReadTime()
			lag, lead := c.GetDispute()
			offset := time.Duration(agreed.UnixNano()) - f.now
			require.True(f.t, isCertain, name)
			require.Equal(f.t, []time.Duration{expectedEarliest, expectedAgreed, expectedLatest}, []time.Duration{max(offset-lag, -year), offset, offset + lead}, name)
			latest, isUndisputed := c.ReadLatestTime()
			require.Equal(f.t, []any{agreed.Add(-lag), agreed.Add(lead), expectedEarliest == expectedLatest}, []any{c.GetEarliestTime(), latest, isUndisputed}, name)
		}
	}
}

func TestOutvotedSiteStaysOutvoted(t *testing.T) {
	for _, offset := range []time.Duration{day, -day} {
		for _, reachable := range []string{"a1 a2 a3 b2 b3", "a1 a2 a3 b1", "a1 a2 a3 witness", "a1 a2 a3 b1 witness"} {
			f := newVoteFixture(t)
			f.setWallClocks("a1 a2 a3", offset)
			f.requireRounds(allProcesses, 0, 0, 0)
			f.requireRounds(reachable, 0, 0, 0)
			for name := range strings.FieldsSeq("a1 a2 a3") {
				f.restartNodes(name)
				f.requireRounds(reachable, 0, 0, 0)
			}
			f.requireRounds("a1 a2 a3", 0, 0, max(offset, 0))
		}
	}
}

func TestSiteWhoseClocksAreSetInAnOutageKeepsTheConfirmedTime(t *testing.T) {
	f := newVoteFixture(t)
	f.requireRounds(allProcesses, 0, 0, 0)
	f.setWallClocks("a1 a2 a3", day)
	f.requireRounds("a1 a2 a3 witness", 0, 0, 0)
	f.setWallClocks("witness", day)
	f.requireRounds("a1 a2 a3 witness", day, day, day)
}

func TestSiteThatStartsAloneDisputesItsTimeUntilAnotherLocationConfirmsIt(t *testing.T) {
	f := newVoteFixture(t)
	f.setWallClocks("a1 a2 a3", day)
	f.requireRounds("a1 a2 a3", -year, day, day)
	f.requireRounds("a1 a2 a3 witness", 0, day, day)
	f.setWallClocks("a1 a2 a3", -day)
	f.requireRounds("a1 a2 a3 witness", -day, -day, 0)
	f.setWallClocks("a1 a2 a3", 0)
	f.requireRounds("a1 a2 a3 witness", 0, 0, 0)
}

func TestOnlyAWitnessThatWasNotOutvotedDisputesTheTime(t *testing.T) {
	f := newVoteFixture(t)
	f.requireRounds(allProcesses, 0, 0, 0)
	f.setWallClocks("witness", -day)
	f.requireRounds("a1 a2 a3 witness", -day, 0, 0)
	f.requireRounds("a1 a2 a3", -day, 0, 0)
	f.requireRounds("a1 a2 b1 b2 witness", 0, 0, 0)
	f.requireRounds("a1 witness", 0, 0, 0)
}

func TestRestartedNodeTakesTheLeadOfADisputeFromItsNeighbors(t *testing.T) {
	f := newVoteFixture(t)
	f.setWallClocks("a1 a2 a3", -day)
	f.requireRounds("a1 a2 a3 witness", -day, -day, 0)
	f.requireRounds("a1 a2 a3", -year, -day, 0)
	for name := range strings.FieldsSeq("a1 a2 a3") {
		f.restartNodes(name)
		f.requireRounds("a1 a2 a3", -year, -day, 0)
	}
	f.setWallClocks("a1 a2 a3", 0)
	f.requireRounds("a1 a2 a3 witness", 0, 0, 0)
}

func TestRestartedNodeDisputesTheTimeWhileANeighborHasMeasuredASuspension(t *testing.T) {
	f := newVoteFixture(t)
	f.requireRounds(allProcesses, 0, 0, 0)
	f.clocks["a2"].latest.Load().disputedLead = day
	f.restartNodes("a1")
	restarted, neighbor := f.clocks["a1"], f.clocks["a2"]
	for _, expectedLead := range []time.Duration{day, 0} {
		report := neighbor.getOwnReport(neighbor.latest.Load(), neighbor.options.ReadClocks())
		started := &startedRound{start: restarted.options.ReadClocks(), sources: []ids.NodeID{report.node}, replies: make(chan *clockReport, 1)}
		started.replies <- decodeReply(report.node, report.encodeReply(), 0)
		restarted.finishRound(started)
		_, lead := restarted.GetDispute()
		require.Equal(t, expectedLead, lead)
		neighbor.latest.Load().disputedLead = 0
	}
}
