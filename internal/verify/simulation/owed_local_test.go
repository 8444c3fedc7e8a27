package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoneSiteOwesOnlyTheFilesThatItLacks(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		w.destroyHomeWithOwedFiles(t)
		require.NotZero(t, w.away.getView().header.Owed.GetRecordCount())
		w.uploadOwedFiles()
		// A new leader checks the owed list, as does one whose list has changed.
		w.away.stopSite()
		w.away.startSite()
		w.waitUntil("settlement", recoveryTimeout, func() string {
			return describeIf(w.away.getView().header.Owed.GetRecordCount() > 0, "away owes files that it has")
		})
	})
}
