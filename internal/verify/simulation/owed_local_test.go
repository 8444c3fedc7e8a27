package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoneSiteOwesOnlyTheFilesThatItLacks(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		w.destroyHomeWithOwedFiles(t)
		require.NotZero(t, w.away.getView().header.Owed.GetRecordCount())
		w.uploadOwedFiles()
		w.waitUntil("settlement", time.Minute, func() string {
			return describeIf(w.away.getView().header.Owed.GetRecordCount() > 0, "away owes files that it has")
		})
	})
}
