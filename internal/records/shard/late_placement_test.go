package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/custody"
)

func TestLateRenewalKeepsHoldReleasedBesideAConcurrentPlacement(t *testing.T) {
	source, policy := custody.NewPlacementSource(), &custody.Policy{}
	applyRequest := func(request *CustodyRequest, timeUnixMicro int64) (isAccepted bool) {
		change, failure := request.ComputeChange(policy, timeUnixMicro)
		policy = custody.Join(policy, change)
		return failure == nil
	}
	newPlacement := func(name string) *CustodyRequest {
		return &CustodyRequest{Action: CustodyAction_CUSTODY_ACTION_PLACE_HOLD, HoldName: name, Placement: source.NewPlacement(), SeenRevision: new(policy.GetRevision())}
	}
	require.True(t, applyRequest(newPlacement("x"), 1000))
	release := &custody.Policy{Restrictions: []*custody.Restriction{policy.ReleaseRestriction(policy.FindHold("x"), true)}}
	require.True(t, applyRequest(newPlacement("y"), 2000))
	renewal := newPlacement("x")
	releaseRequest := &CustodyRequest{Action: CustodyAction_CUSTODY_ACTION_RELEASE_HOLD, Change: release}
	require.True(t, applyRequest(releaseRequest, 3000))
	require.Equal(t, []string{"y"}, policy.ListHolds())
	require.False(t, applyRequest(renewal, 4000), "the late placement was accepted")

	nextPlacement := newPlacement("x")
	require.True(t, applyRequest(releaseRequest, 5000))
	require.True(t, applyRequest(nextPlacement, 6000), "a duplicate of the release has raised the revision")
	require.True(t, applyRequest(newPlacement("z"), 7000))
	require.True(t, applyRequest(releaseRequest, 8000))
	require.Equal(t, []string{"x", "y", "z"}, policy.ListHolds())
	require.EqualValues(t, 6000, policy.FindHold("x").PlacedRevision)
}
