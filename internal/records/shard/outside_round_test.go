package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

func TestStepWaitsForAnOutsideRoundUnlessATakeoverWouldVoidIt(t *testing.T) {
	for name, test := range map[string]struct{ isDetached, isWitnessReachable, waits bool }{
		"attached":            {false, true, false},
		"without the witness": {false, false, true},
		"detached":            {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			group, ended := newSitePair(t).groups[ids.SiteA], make(chan struct{})
			if test.isDetached {
				group = newDetachedGroup(t)
			}
			state := group.replicas[0].machine
			state.options.Clocks.RequestOutsideRound = func(func()) <-chan struct{} { return ended }
			state.options.Clocks.IsWitnessReachable = func() bool { return test.isWitnessReachable }
			logPosition := state.header.Protocol.LogPosition
			getReply := group.startCall(decodeCall(encodeWriteCall(newLifecycleAppend(1, 0))))
			require.Equal(t, test.waits, state.header.Protocol.LogPosition == logPosition)
			group.postEvent(func() { close(ended) })
			group.pair.runEvents()
			require.NotNil(t, getReply().Results[0].Receipt)
		})
	}
}

func TestNoStepIsAppendedAfterTheTokenDeadline(t *testing.T) {
	for site := range ids.Site(2) {
		pair := newSitePair(t)
		home := pair.groups[ids.SiteA]
		submitCreate(t, home, 0)
		submitView := func(deadline time.Time) *Result {
			call := decodeCall(encodeWriteCall(newLifecycleAppend(0, 1)))
			call.Operations.Operations[0].TokenDeadlineUnixMicro = deadline.UnixMicro()
			return pair.submitCall(site, mustEncode(call))[0]
		}
		require.EqualValues(t, problem.Unavailable, submitView(time.Now().Add(-time.Hour)).GetProblem().GetCode(), "site %s", site)
		require.EqualValues(t, 1, getFirstEnvelope(home.replicas[0].machine).getVersion())
		require.NotNil(t, submitView(time.Now().Add(time.Hour)).Receipt)
	}
}
