package diagnostics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/storeapi"
)

func TestLiveWritesKeepTheEstimate(t *testing.T) {
	var history backlogHistory
	startTime := time.Now()
	for second := range int64(60) {
		// Each second, 10 files arrive without being settled, and one live write is added to the owed files.
		site := &SiteReport{State: storeapi.CatchingUp, Owed: Backlog{Files: 1000 + second}, FilesStored: 10 * second}
		history.updateEstimate(site, &SiteReport{FilesStored: 1000 + second}, startTime.Add(time.Duration(second)*time.Second))
		if second > 0 {
			require.NotNil(t, site.SecondsLeft, "second %d", second)
			require.InDelta(t, 9, site.Rate.Files, 0.01)
		}
	}
}
