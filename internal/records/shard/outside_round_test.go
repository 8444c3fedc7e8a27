package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

func TestStepWaitsForAnOutsideRoundUnlessThePeerHasSentTheTime(t *testing.T) {
	for name, test := range map[string]struct {
		isDetached bool
		peerTime   time.Time
		waits      bool
	}{
		"attached":                   {false, time.UnixMicro(0), true},
		"detached":                   {true, time.UnixMicro(0), true},
		"forwarded":                  {false, time.Now(), false},
		"forwarded, with later time": {false, time.Now().Add(time.Hour), true},
	} {
		t.Run(name, func(t *testing.T) {
			group, ended := newSitePair(t).groups[ids.SiteA], make(chan struct{})
			if test.isDetached {
				group = newDetachedGroup(t)
			}
			state := group.replicas[0].machine
			state.options.Clocks.RequestOutsideRound = func(func()) <-chan struct{} { return ended }
			state.options.Clocks.ReadAgreedTime = func() (time.Time, bool) { return time.Now(), true }
			logPosition, call := state.header.Protocol.LogPosition, decodeCall(encodeWriteCall(newLifecycleAppend(1, 0)))
			call.Operations.TimeUnixMicro = test.peerTime.UnixMicro()
			getReply := group.startCall(call)
			require.Equal(t, test.waits, state.header.Protocol.LogPosition == logPosition)
			group.postEvent(func() { close(ended) })
			group.pair.runEvents()
			require.NotNil(t, getReply().Results[0].Receipt)
		})
	}
}

func TestForwardedStepWaitsForTheClocksOfItsOwnSite(t *testing.T) {
	group, ended := newSitePair(t).groups[ids.SiteA], make(chan struct{})
	state := group.replicas[0].machine
	state.options.Clocks.RequestOutsideRound = func(func()) <-chan struct{} { return make(chan struct{}) }
	state.options.Clocks.RequestSiteRound = func(func()) <-chan struct{} { return ended }
	state.options.Clocks.ReadAgreedTime = func() (time.Time, bool) { return time.Now(), true }
	logPosition, call := state.header.Protocol.LogPosition, decodeCall(encodeWriteCall(newLifecycleAppend(1, 0)))
	call.Operations.TimeUnixMicro = time.Now().UnixMicro()
	getReply := group.startCall(call)
	require.Equal(t, logPosition, state.header.Protocol.LogPosition)
	group.postEvent(func() { close(ended) })
	group.pair.runEvents()
	require.NotNil(t, getReply().Results[0].Receipt)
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
