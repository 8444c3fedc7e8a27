package custody

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/problem"
)

func placeHold(t *testing.T, current *Policy, placement *Placement, nowUnixMicro int64) *Policy {
	t.Helper()
	change, failure := current.PlaceHold("case", placement, math.MaxInt64, nowUnixMicro)
	require.Nil(t, failure)
	return Join(current, change)
}

func releaseHold(current *Policy) *Policy {
	return Join(current, &Policy{Restrictions: []*Restriction{current.FindHold("case").NewRelease()}})
}

func TestTenantUpdateEndsOldRestrictionsAfterManyReleases(t *testing.T) {
	first := applyUpdate(t, nil, TenantUpdate{Holds: []string{"oldest"}, Retention: new(time.Hour)})
	policy := first
	for index := range maxLegacyReleasedCount + 10 {
		names := []string{fmt.Sprint(index)}
		policy = applyUpdate(t, applyUpdate(t, policy, TenantUpdate{Holds: names}), TenantUpdate{ReleasedHolds: names})
	}
	change := applyUpdate(t, policy, TenantUpdate{ReleasedHolds: []string{"oldest"}, Retention: new(time.Duration(0)), AllowsShorterRetention: true})
	for _, result := range []*Policy{Join(policy, change), Join(policy, change, first), JoinLegacy(policy, change)} {
		require.Empty(t, result.ListHolds())
		require.Zero(t, result.GetRetention())
	}
}

func TestFullPolicyRefusesOnlyPlacements(t *testing.T) {
	full := placeHold(t, nil, NewPlacementSource().NewPlacement(), 1)
	for index := range maxPolicySize / MaxHoldNameLength {
		name := fmt.Sprintf("z%04d%s", index, strings.Repeat("a", MaxHoldNameLength-5))
		full.Restrictions = append(full.Restrictions, &Restriction{HoldName: name, PlacedRevision: 1, ReleasedRevision: 1})
	}
	placement := NewPlacementSource().NewPlacement()
	_, failure := full.PlaceHold("new", placement, math.MaxInt64, 2)
	require.Equal(t, problem.TooLarge, failure.Code)
	_, failure = TenantUpdate{Holds: []string{"new"}}.ApplyTo(full, placement, 2)
	require.Equal(t, problem.TooLarge, failure.Code)
	require.Empty(t, applyUpdate(t, full, TenantUpdate{ReleasedHolds: []string{"case"}}).ListHolds())
}

func TestRenewalsByOneNodeDoNotGrowThePolicy(t *testing.T) {
	var policy *Policy
	source := NewPlacementSource()
	for range 1000 {
		policy = releaseHold(placeHold(t, policy, source.NewPlacement(), 1))
	}
	require.Less(t, policy.SizeVT(), 50)
}

func TestRevisionOfLostHistoryReleasesNothing(t *testing.T) {
	lost, current := placeHold(t, nil, NewPlacementSource().NewPlacement(), 100), placeHold(t, nil, NewPlacementSource().NewPlacement(), 50)
	require.Equal(t, problem.VersionConflict, current.CheckRelease(current.FindHold("case"), lost.GetRevision()).Code)
	require.Nil(t, current.CheckRelease(current.FindHold("case"), current.GetRevision()))
	require.Nil(t, current.CheckRelease(current.FindHold("case"), math.MaxInt64))
}

// Each copy has its own clock, and a model lists the placements that it has seen and those that a release has read.
func TestJoinKeepsEveryPlacementThatNoReleaseHasRead(t *testing.T) {
	type replica struct {
		policy   *Policy
		source   *PlacementSource
		isActive map[int]bool
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicas := make([]replica, 3)
		for index := range replicas {
			replicas[index] = replica{&Policy{}, NewPlacementSource(), map[int]bool{}}
		}
		for number := range 100 {
			r, other := &replicas[random.IntN(3)], replicas[random.IntN(3)]
			switch action := random.IntN(4); {
			case action == 0:
				r.policy, r.isActive[number] = placeHold(t, r.policy, r.source.NewPlacement(), random.Int64N(1000)), true
			case action == 1 && len(r.isActive) > 0:
				r.policy = releaseHold(r.policy)
				for placement := range r.isActive {
					r.isActive[placement] = false
				}
			default:
				r.policy = Join(r.policy, other.policy)
				for placement, isActive := range other.isActive {
					wasActive, isKnown := r.isActive[placement]
					r.isActive[placement] = isActive && (wasActive || !isKnown)
				}
			}
			isHeld := false
			for _, isActive := range r.isActive {
				isHeld = isHeld || isActive
			}
			require.Equal(t, isHeld, r.policy.FindHold("case").IsActive(), "seed %d, action %d", seed, number)
			a, b, c := replicas[0].policy, replicas[1].policy, replicas[2].policy
			require.True(t, r.policy.IsValid() && proto.Equal(Join(Join(a, b), c), Join(c, Join(b, a, b))))
		}
	}
}

func TestBackupFollowsClusterExceptForLostPlacements(t *testing.T) {
	for _, placement := range []*Placement{nil, NewPlacementSource().NewPlacement()} {
		held := placeHold(t, nil, placement, 10)
		released := releaseHold(held)
		require.Equal(t, []string{"case"}, UpdateBackup(released, held).ListHolds())
		require.Equal(t, []string{"case"}, UpdateBackup(held, nil).ListHolds())
		require.Equal(t, []string{"case"}, UpdateBackup(placeHold(t, released, NewPlacementSource().NewPlacement(), 5), released).ListHolds())
		require.Empty(t, UpdateBackup(held, released).ListHolds())
		require.Empty(t, UpdateBackup(held.ConvertToLegacy(), released).ListHolds())
	}
}

func TestLegacyHoldOfOtherClusterOutlastsUnrelatedRelease(t *testing.T) {
	restored := placeHold(t, nil, nil, 10)
	unrelated, related := releaseHold(placeHold(t, nil, nil, 20)), releaseHold(restored)
	require.Equal(t, []string{"case"}, Join(unrelated, restored, restored.ReassignOutrankedPlacements(unrelated, 7)).ListHolds())
	require.Empty(t, Join(related, restored, restored.ReassignOutrankedPlacements(related, 7)).ListHolds())
}

func TestConditionalPlacementOutlastsReleaseThatHasNotReadIt(t *testing.T) {
	held := placeHold(t, nil, NewPlacementSource().NewPlacement(), 10)
	change, failure := held.PlaceHold("case", NewPlacementSource().NewPlacement(), 0, 20)
	require.Nil(t, failure)
	renewed := Join(held, change)
	require.ErrorContains(t, renewed.CheckRelease(renewed.FindHold("case"), held.GetRevision()), "was placed at revision 20")
	require.Equal(t, []string{"case"}, Join(renewed, releaseHold(held)).ListHolds())
}

func TestLateAttemptOfPlacementChangesNothing(t *testing.T) {
	released := releaseHold(placeHold(t, nil, NewPlacementSource().NewPlacement(), 10))
	_, failure := released.PlaceHold("case", NewPlacementSource().NewPlacement(), 0, 20)
	require.Equal(t, problem.VersionConflict, failure.Code)
	_, failure = TenantUpdate{Holds: []string{"case"}}.ApplyTo(released, NewPlacementSource().NewPlacement(), 20)
	require.Equal(t, problem.VersionConflict, failure.Code)
	change, failure := released.PlaceHold("case", NewPlacementSource().NewPlacement(), released.GetRevision(), 20)
	require.Nil(t, failure)
	require.Equal(t, []string{"case"}, Join(released, change).ListHolds())
}

func TestReleaseOfAnUnknownHoldEndsNoPlacement(t *testing.T) {
	current := (&Policy{}).NewPlacement("other", 100)
	change, conflict := current.ReleaseHold("case", current.GetRevision(), true)
	require.Nil(t, conflict)
	encoded, err := current.AdmitReleases(change).MarshalVT()
	require.NoError(t, err)
	decoded := &Policy{}
	require.NoError(t, decoded.UnmarshalVT(encoded))
	require.True(t, decoded.IsValid() && decoded.HasPlacements())
	released := Join(current, decoded)
	require.Equal(t, []string{"other"}, released.ListHolds())

	for _, revision := range []int64{1, released.GetRevision(), 200} {
		for _, placement := range []*Placement{nil, NewPlacementSource().NewPlacement()} {
			lost, _ := (&Policy{}).PlaceHold("case", placement, 0, revision)
			for _, restored := range []*Policy{Join(released, lost), Join(lost, released.OmitUnprovenReleases(lost))} {
				require.True(t, restored.IsValid())
				require.Equal(t, []string{"case", "other"}, restored.ListHolds(), "revision %d, placement %v", revision, placement)
			}
		}
	}
}

func TestReleaseOfAnInactiveHoldMayStoreNothing(t *testing.T) {
	policy := &Policy{}
	change, _ := policy.ReleaseHold("case", 0, false)
	require.Nil(t, change, "cluster version 5")
	policy, _ = policy.ReleaseHold("case", 0, true)
	change, _ = policy.ReleaseHold("case", 0, true)
	require.Nil(t, change, "a duplicate of the release would fail a later placement")

	for index, change := 0, policy; change != nil; index++ {
		policy = Join(policy, change)
		require.Nil(t, policy.checkSize(), "releases alone prevent a placement")
		change, _ = policy.ReleaseHold(fmt.Sprintf("%0255d", index), policy.GetRevision(), true)
	}
}

func TestPlacementThatHasReadAReleaseOutlastsItsDuplicateInEitherOrder(t *testing.T) {
	released, _ := (&Policy{}).ReleaseHold("case", 0, true)
	duplicate, conflict := released.ReleaseHold("case", 0, true)
	require.Nil(t, conflict)
	change, conflict := Join(released, duplicate).PlaceHold("case", NewPlacementSource().NewPlacement(), released.GetRevision(), 100)
	require.Nil(t, conflict)
	placed := Join(released, change)
	require.Equal(t, []string{"case"}, placed.ListHolds())
	_, conflict = placed.ReleaseHold("case", 0, true)
	require.ErrorContains(t, conflict, "on which the release is based")
}
