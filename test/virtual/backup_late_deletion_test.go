package virtual

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/scenario"
)

// The store fails the deletion of a shared file, and applies it after a run has stored further envelopes with that file.
func TestLateDeletionOfSharedFileCostsNoEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, api, ctx := newBackupFixture(t), s.NewClient(), t.Context()
		document := newRandomContent(100 << 10)
		purgedID := sendNotices(t, api, document, 1)[0]
		f.runBackup(s.Cluster)
		require.NoError(t, api.PurgeEnvelope(ctx, purgedID))
		f.runBackup(s.Cluster)
		time.Sleep(2 * time.Second)
		contentKey := f.findObjectKeys("/content")[0]
		f.store.SetFault(func(_ context.Context, operation, prefix string) error {
			if operation == "erase" && strings.HasPrefix(contentKey, prefix) {
				return errors.New("gateway timeout")
			}
			return nil
		})
		_, err := f.newSession(s.Cluster).PruneRepository(ctx, time.Second)
		require.ErrorContains(t, err, "gateway timeout")
		f.store.SetFault(nil)

		sendNotices(t, api, document, 2)
		sendNotices(t, api, newRandomContent(100<<10), 2)
		f.runBackup(s.Cluster)
		require.NoError(t, f.store.Erase(ctx, contentKey))
		require.NoError(t, f.verifyRepository())
		require.Len(t, f.findObjectKeys("/content"), 1, "the other document must still be shared")
	}, withOneShard)
}
