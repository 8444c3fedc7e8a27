package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

// deferringEnvironment leaves the completion of file checks and leadership confirmations to the test.
type deferringEnvironment struct {
	*instantGroup
	checkedFiles  [][]ids.FileInfo
	finishChecks  []func(error)
	confirmations []func()
}

func deferCalls(group *instantGroup) *deferringEnvironment {
	environment := &deferringEnvironment{instantGroup: group}
	group.replicas[0].leader.environment = environment
	return environment
}

func (e *deferringEnvironment) VerifyFiles(files []ids.FileInfo, _ ids.Check, done func(error)) {
	e.checkedFiles, e.finishChecks = append(e.checkedFiles, files), append(e.finishChecks, done)
}

func (e *deferringEnvironment) ConfirmLeadership(done func()) {
	e.confirmations = append(e.confirmations, done)
}

func (e *deferringEnvironment) runEvent(event func()) {
	e.postEvent(event)
	e.pair.runEvents()
}

// startWrite returns a slice that gets the result.
func (e *deferringEnvironment) startWrite(requested *Append, announcementID uint64) *[]*Result {
	call, results := decodeCall(encodeWriteCall(requested)), new([]*Result)
	call.Operations.Operations[0].AnnouncementId = announcementID
	e.runEvent(func() { e.replicas[0].HandleCall(call, false, func(reply *Reply) { *results = reply.Results }) })
	return results
}

// newPairBeforeSignature returns the first signature of an envelope of site a, whose earlier steps are final.
func newPairBeforeSignature(t *testing.T) (*sitePair, *Append) {
	pair := newSitePair(t)
	for index := 0; ; index++ {
		next := newLifecycleAppend(0, index)
		if next.Request.Type == envelope.StepType_STEP_TYPE_SIGN {
			return pair, next
		}
		require.NotNil(t, pair.submitCall(ids.SiteA, encodeWriteCall(next))[0].Receipt)
	}
}

func TestSignatureUsesOnlyASuccessfulCheckOfItsOwnAnnouncement(t *testing.T) {
	for name, test := range map[string]struct {
		announcementID     uint64
		age                time.Duration
		err                error
		expectedCheckCount int
	}{
		"own":             {1, 0, nil, 1},
		"another request": {2, 0, nil, 2},
		"expired":         {1, 2 * announcedCheckLifetime, nil, 2},
		"failed":          {1, 0, errors.New("no replica has answered"), 2},
	} {
		pair, signature := newPairBeforeSignature(t)
		home := deferCalls(pair.groups[ids.SiteA])
		home.frozenTime = time.Now()
		home.replicas[0].PrepareSignature(ids.EnvelopeKey(signature.EnvelopeKey), signature.Request.Type, 1, true)
		home.frozenTime = home.frozenTime.Add(test.age)
		logPosition := home.replicas[0].leader.protocol.LogPosition
		results := home.startWrite(signature, test.announcementID)
		for index, err := range []error{test.err, nil}[:test.expectedCheckCount] {
			require.Equal(t, logPosition, home.replicas[0].leader.protocol.LogPosition, name)
			home.runEvent(func() { home.finishChecks[index](err) })
		}
		require.Len(t, home.checkedFiles, test.expectedCheckCount, name)
		require.True(t, (*results)[0].Receipt.GetIsTwoSite(), name)
	}
}

func TestEarlyCheckLeavesLaterFilesToASecondCheck(t *testing.T) {
	home := deferCalls(newSitePair(t).groups[ids.SiteA])
	l, files := home.replicas[0].leader, []ids.FileInfo{{Key: ids.FileKey{1}}, {Key: ids.FileKey{2}}}
	checks, isVerified := fileChecks{earlyCheck: l.startEarlyCheck(files[:1], ids.SpeculativeCheck)}, false
	require.False(t, checks.startVerification(l.evaluator, &operation{Operation: &Operation{}}, files, func(error) { isVerified = true }))
	home.finishChecks[0](nil)
	require.False(t, isVerified)
	require.Equal(t, files[1:], home.checkedFiles[1])
	home.finishChecks[1](nil)
	require.True(t, isVerified)
}

func TestForwardedSignatureWaitsOnlyForTheCheckThatBeganWithIt(t *testing.T) {
	pair, signature := newPairBeforeSignature(t)
	mirror := deferCalls(pair.groups[ids.SiteB])
	results := mirror.startWrite(signature, 0)
	require.Equal(t, pair.groups[ids.SiteA].replicas[0].leader.protocol.LogPosition, mirror.replicas[0].leader.protocol.MirrorPosition)
	require.Empty(t, *results)
	mirror.runEvent(func() { mirror.finishChecks[0](nil) })
	require.True(t, (*results)[0].Receipt.GetIsTwoSite())
	require.Empty(t, mirror.confirmations)
}

// The home rejects on the strength of the caller's report, which a deposed leader may have written.
func TestRejectionOfAForwardedActionWaitsForLeadershipConfirmation(t *testing.T) {
	pair, signature := newPairBeforeSignature(t)
	signature.Request.ExpectedVersion = new(uint64(99))
	mirror := deferCalls(pair.groups[ids.SiteB])
	results := mirror.startWrite(signature, 0)
	require.Empty(t, *results)
	mirror.runEvent(mirror.confirmations[len(mirror.confirmations)-1])
	require.Equal(t, string(problem.VersionConflict), (*results)[0].Problem.GetCode())
}
