package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

// pinningGroup is an Environment that records the cleanup epoch of each pin.
type pinningGroup struct {
	*instantGroup
	epoch     uint64
	pinEpochs []uint64
	// afterPin returns the result of a pin.
	afterPin func(files []ids.FileInfo) error
}

func (g *pinningGroup) GetPinEpoch() uint64 { return g.epoch }

func (*pinningGroup) DrainFiles([]ids.FileInfo, storeapi.Bases, func([]storeapi.DrainFailure)) {}

func (g *pinningGroup) EnsureFiles(files []ids.FileInfo, _ bool, _ ids.Check, done func(error)) {
	g.pinEpochs = append(g.pinEpochs, g.epoch)
	g.postEvent(func() { done(g.afterPin(files)) })
}

// newPinningPair returns a pair, the Environment of its leader at site a, and a merge of a create whose files are staged.
func newPinningPair(t *testing.T) (*sitePair, *pinningGroup, *Call) {
	pair := newSitePair(t)
	pair.storesAllRows = true
	home := &pinningGroup{instantGroup: pair.groups[ids.SiteA], epoch: 1}
	home.replicas[0].leader.environment = home
	call := newCreateMergeCall(t, ids.SiteA)
	merge := call.Operations.Operations[0]
	merge.StagedFiles = newFileReferences(mustDecodeStep(merge.MergeRequest.Steps[0]).Request.GetFileInfos(ids.EnvelopeKey(merge.EnvelopeKey).GetTenant()), false)
	return pair, home, call
}

func TestMergePinsItsFilesAtTheEpochOfARunningCleanupRound(t *testing.T) {
	for site := range ids.Site(2) {
		pair, home, merge := newPinningPair(t)
		home.afterPin = func([]ids.FileInfo) error {
			home.epoch, home.replicas[0].leader.cleanupEpoch = 2, 2
			return nil
		}
		require.NotNil(t, pair.submitCall(site, mustEncode(merge))[0].MergeResult)
		require.Equal(t, []uint64{1, 2}, home.pinEpochs)
		require.EqualValues(t, 1, home.replicas[0].machine.header.Protocol.LogPosition)
	}
}

func TestMergeRestoresNoStepWhoseStagedFileCleanupHasDeleted(t *testing.T) {
	for site := range ids.Site(2) {
		pair, home, merge := newPinningPair(t)
		home.afterPin = func(files []ids.FileInfo) error { return &storeapi.LostFilesError{Files: files} }
		require.Error(t, pair.submitCall(site, mustEncode(merge))[0].GetError())
		require.Zero(t, home.replicas[0].machine.header.Protocol.LogPosition)
	}
}
