package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestEnvelopeOfAReplicaWithoutAHeaderMayBePrivate(t *testing.T) {
	site := newMemoryMachine(ids.SiteA)
	site.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
	site.commitCommand(newLifecycleCommand(0, 0, 1))
	key := site.getFirstEnvelope().key
	site.rows.Set(headerKey, []byte{0xff})
	for name, readLiveSteps := range map[string]StepReader{"first pass": nil, "salvage": func(ids.EnvelopeKey) [][]byte { return nil }} {
		require.True(t, OpenReplicaCopy(site, site.options, readLiveSteps).ReadEnvelope(key).Chains[0].MayBePrivate, name)
	}
}
