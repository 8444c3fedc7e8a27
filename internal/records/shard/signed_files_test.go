package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

type checkIDRecorder struct {
	*instantGroup
	checkIDs []ids.Check
}

func (r *checkIDRecorder) VerifyFiles(files []ids.FileInfo, checkID ids.Check, done func(error)) {
	r.checkIDs = append(r.checkIDs, checkID)
	r.instantGroup.VerifyFiles(files, checkID, done)
}

func TestBothSitesVerifyLargeFilesWithTheCheckIDOfTheSignature(t *testing.T) {
	pair, create := newSitePair(t), newLifecycleAppend(0, 0)
	create.Request.Files[0].Size = MaxGatedSize + 1
	require.NotNil(t, pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt)
	for stepIndex := 1; ; stepIndex++ {
		var recorders [2]checkIDRecorder
		for site, group := range pair.groups {
			recorders[site].instantGroup, group.replicas[0].leader.environment = group, &recorders[site]
		}
		action := newLifecycleAppend(0, stepIndex)
		require.True(t, pair.submitCall(ids.SiteA, encodeWriteCall(action))[0].Receipt.GetIsTwoSite())
		if action.Request.Type == envelope.StepType_STEP_TYPE_SIGN {
			for site, recorder := range recorders {
				require.Equal(t, []ids.Check{action.Request.ComputeCheckID(ids.EnvelopeKey(action.EnvelopeKey))}, recorder.checkIDs, "site %d", site)
			}
			return
		}
	}
}
