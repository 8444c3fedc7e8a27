package shard

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/test/knownbug"
)

func TestIDOfAnotherTenantIsNeverReportedAsLost(t *testing.T) {
	knownbug.ExpectFailure(t, "HA2", "no disk in use holds it")
	a, _ := newMemoryPair()
	a.header.ClusterVersion = uint32(clusterversion.CorrectedRules)
	for index := range uint32(1 << 19) {
		var id ids.EnvelopeID
		binary.BigEndian.PutUint32(id.Digest[:], index)
		issued := a.newEnvelopeKey(ids.NewEnvelopeKey(ids.Tenant{1}, id))
		if err := a.newUnknownEnvelopeError(ids.NewEnvelopeKey(ids.Tenant{2}, issued.GetID())); err.Code != problem.NotFound {
			require.NoError(t, err)
		}
	}
}
