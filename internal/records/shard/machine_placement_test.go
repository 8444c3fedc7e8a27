package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

// holdFixture is a machine with one completed envelope.
type holdFixture struct {
	*memoryMachine
	key        ids.EnvelopeKey
	placements *custody.PlacementSource
}

func newHoldFixture(version clusterversion.Version) holdFixture {
	m := newMemoryMachine(ids.SiteA)
	m.header.ClusterVersion = uint32(version)
	m.commitCommand(newLifecycleCommand(0, 0, 2, 4))
	return holdFixture{m, m.getFirstEnvelope().key, custody.NewPlacementSource()}
}

func (f holdFixture) placeHold(name string, timeUnixMicro int64) *Command {
	command := &Command{TimeUnixMicro: timeUnixMicro, Appends: []*Append{newHoldAppend(f.key, name)}}
	if f.isVersionActive(clusterversion.CorrectedRules) {
		command.Appends[0].Custody.Placement = f.placements.NewPlacement()
	}
	f.commitCommand(command)
	return command
}

func (f holdFixture) releaseHold(name string) {
	release := &custody.Policy{Restrictions: []*custody.Restriction{f.readPolicy().FindHold(name).NewRelease()}}
	f.commitCommand(&Command{Appends: []*Append{{EnvelopeKey: f.key[:], Custody: &CustodyRequest{Action: CustodyAction_CUSTODY_ACTION_JOIN, Change: release}}}})
}

func (f holdFixture) readPolicy() *custody.Policy { return ReadCustody(f.rows, f.key) }

func (f holdFixture) mergePolicy(policy *custody.Policy) {
	f.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: policy})
}

func (f holdFixture) finishUpgrade() {
	f.commitCommand(&Command{ClusterVersion: uint32(clusterversion.Current)})
}

func TestRepeatedPlacementChangesNothing(t *testing.T) {
	f := newHoldFixture(clusterversion.Current)
	placement := f.placeHold("case", 0)
	revision := f.readPolicy().GetRevision()
	f.commitCommand(placement)
	require.Equal(t, revision, f.readPolicy().GetRevision())
	f.releaseHold("case")
	f.commitCommand(placement)
	require.Empty(t, f.readPolicy().ListHolds())
}

func TestMergedReleaseEndsOnlyThePlacementThatItHasRead(t *testing.T) {
	const earlyTime, lateTime = 1 << 55, 1 << 56
	versions := []clusterversion.Version{clusterversion.ExtendedRules, clusterversion.Current}
	for _, lostVersion := range versions {
		for _, liveVersion := range versions {
			lost, live := newHoldFixture(lostVersion), newHoldFixture(liveVersion)
			lost.placeHold("case", lateTime)
			lost.releaseHold("case")
			live.placeHold("case", earlyTime)
			live.finishUpgrade()
			live.mergePolicy(lost.readPolicy())
			require.Equal(t, []string{"case"}, live.readPolicy().ListHolds(), "versions %d and %d", lostVersion, liveVersion)

			newer := newHoldFixture(clusterversion.Current)
			newer.mergePolicy(live.readPolicy())
			newer.placeHold("case", 0)
			newer.releaseHold("case")
			live.mergePolicy(newer.readPolicy())
			require.Empty(t, live.readPolicy().ListHolds(), "versions %d and %d", lostVersion, liveVersion)
		}
	}
}

func TestOnlyClusterVersion5ForgetsReleases(t *testing.T) {
	for version, expectedHolds := range map[clusterversion.Version][]string{clusterversion.ExtendedRules: {"first"}, clusterversion.Current: {}} {
		f := newHoldFixture(version)
		f.placeHold("first", 0)
		oldCopy := f.readPolicy()
		f.releaseHold("first")
		for index := range 256 {
			f.placeHold(fmt.Sprint(index), 0)
			f.releaseHold(fmt.Sprint(index))
		}
		f.mergePolicy(oldCopy)
		require.Equal(t, expectedHolds, f.readPolicy().ListHolds())
	}
}
