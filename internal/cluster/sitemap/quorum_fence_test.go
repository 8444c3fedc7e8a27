package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/storeapi"
)

func TestRecoveryRestoresTheModeThatPrecededAFenceForQuorums(t *testing.T) {
	for _, mode := range []storeapi.SiteMode{storeapi.ModeActive, storeapi.ModeDraining} {
		record := &MapRecord{Mode: string(mode)}
		record.setFence(CauseLostQuorums)
		require.True(t, record.endQuorumFence())
		require.Equal(t, string(mode), record.Mode)
		require.False(t, record.hasAutomaticFence())
	}
}
