package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func TestGoClientOperatesTheArchive(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		operator, ctx, location := f.GetOperator(), t.Context(), f.Virtual.GetArchiveLocation("b")
		_, err := operator.GetArchiveStatus(ctx, "b")
		require.ErrorIs(t, err, client.ErrNoArchive)
		_, err = f.NewClient().AttachArchive(ctx, "b", client.ArchiveSettings{Location: location})
		requireCode(t, client.CodeForbidden, err)

		var attached client.ArchiveAttachment
		f.WaitUntil("the archive is attached", func() (err error) {
			attached, err = operator.AttachArchive(ctx, "b", client.ArchiveSettings{Location: location, ArchiveAfter: "90m", IsEvictionEnabled: new(false)})
			return err
		})
		require.Equal(t, client.ArchiveAttachment{ID: attached.ID, Location: location, ArchiveAfter: "1h30m0s"}, attached)
		changed, err := operator.AttachArchive(ctx, "b", client.ArchiveSettings{ArchiveAfter: "0s"})
		require.NoError(t, err)
		require.Equal(t, client.ArchiveAttachment{ID: attached.ID, Location: location, ArchiveAfter: "0s"}, changed)
		_, err = operator.GetArchiveStatus(ctx, "a")
		require.ErrorIs(t, err, client.ErrNoArchive)

		f.finishEnvelopes(2)
		f.waitUntilArchived("b")
		requestTime, err := operator.StartArchiveAudit(ctx, "b", true)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), requestTime, 5*time.Second)
		var status client.ArchiveStatus
		f.WaitUntil("the scrub is complete", func() (err error) {
			if status, err = operator.GetArchiveStatus(ctx, "b"); err == nil && (status.AuditTime.Before(requestTime) || status.ScrubTime.Before(requestTime)) {
				return fmt.Errorf("the status is %+v", status)
			}
			return err
		})
		require.Equal(t, []any{&changed, int64(2)}, []any{status.Attachment, status.EnvelopeCount})
		require.NoError(t, operator.ConfirmArchiveLoss(ctx, "b"))
	})
}
