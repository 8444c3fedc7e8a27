package trial

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
)

func TestMissedTimeLimitNeedsNoDisks(t *testing.T) {
	recorded := &history.History{Operations: []*history.Operation{{Kind: history.Read, Silence: time.Minute}}}
	verdict := CheckHistory(recorded, true)
	require.Len(t, verdict.Violations, 1)
	require.False(t, verdict.NeedsDisks())
	recorded.Crashes = []string{"panic"}
	require.True(t, CheckHistory(recorded, true).NeedsDisks())
}
