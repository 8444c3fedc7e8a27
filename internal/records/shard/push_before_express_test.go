package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// backloggedEnvironment delivers no shipment, so its shard stays detached, and ends no push.
type backloggedEnvironment struct {
	Environment
	deferredPushes []func(error)
	expressCount   int
}

func (e *backloggedEnvironment) PushFiles(_ []ids.FileInfo, done func(error)) {
	e.deferredPushes = append(e.deferredPushes, done)
}

func (e *backloggedEnvironment) CallPeer(call *Call, timeout time.Duration, done func(*Reply, error)) {
	if len(call.Express.GetFiles()) > 0 {
		e.expressCount++
	}
	if len(call.Shipment.GetRecords()) == 0 {
		e.Environment.CallPeer(call, timeout, done)
	}
}

// The peer fetches the files of an express copy that do not arrive at once, although they only queue for the link.
func TestExpressCopyFollowsThePushOfLargeFiles(t *testing.T) {
	for name, test := range map[string]struct {
		fileSize             int64
		pushError            error
		expectedExpressCount int
		isPushStalled        bool
	}{
		"small file":   {maxOverlappedPushSize, nil, 1, false},
		"large file":   {maxOverlappedPushSize + 1, nil, 0, false},
		"stalled push": {maxOverlappedPushSize + 1, nil, 0, true},
		"failed push":  {maxOverlappedPushSize + 1, errors.New("the push has failed"), 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			pair, create := newSitePair(t), newLifecycleAppend(0, 0)
			group := pair.groups[ids.SiteA]
			environment := &backloggedEnvironment{Environment: group}
			group.replicas[0].leader.environment = environment
			create.Request.Files[0].Size = test.fileSize
			runAfterSecond := func(event func()) {
				group.frozenTime = group.GetTime().Add(time.Second)
				group.postEvent(event)
				pair.runEvents()
			}
			runAfterSecond(func() { group.isPeerGone = true })
			require.False(t, pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt.IsTwoSite)
			runAfterSecond(func() { group.isPeerGone = false })
			runAfterSecond(func() {})
			var results []*Result
			runAfterSecond(func() {
				group.replicas[0].HandleCall(decodeCall(encodeWriteCall(create)), false, func(reply *Reply) { results = reply.Results })
			})
			require.Len(t, environment.deferredPushes, 1)
			require.Equal(t, test.expectedExpressCount, environment.expressCount)
			if test.isPushStalled {
				runAfterSecond(func() {})
				require.Len(t, results, 1, "the write still waits for the push after 1 s")
			}
			runAfterSecond(func() { environment.deferredPushes[0](test.pushError) })
			require.Len(t, results, 1)
			require.True(t, results[0].Receipt.IsTwoSite)
		})
	}
}
