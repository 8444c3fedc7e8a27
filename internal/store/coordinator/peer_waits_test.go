package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
)

// fakeTransfer ends each wait with waitError.
type fakeTransfer struct {
	waitError   error
	isAbandoned bool
}

func (*fakeTransfer) CanOverlapStep() bool                          { return false }
func (*fakeTransfer) MayBeRefused() bool                            { return false }
func (f *fakeTransfer) WaitForPeer(context.Context) error           { return f.waitError }
func (f *fakeTransfer) WaitUntilNearlyAtPeer(context.Context) error { return f.waitError }
func (f *fakeTransfer) Abandon()                                    { f.isAbandoned = true }

func TestOnlyAFailedWaitAbandonsTheUpload(t *testing.T) {
	for name, waitForUpload := range map[string]func(peerTransfer) error{
		"file without a step": func(upload peerTransfer) error { return waitForPeerCopy(t.Context(), upload) },
		"gated file of a step": func(upload peerTransfer) error {
			_, err := waitBeforeStep(t.Context(), upload, shard.MaxGatedSize)
			return err
		},
		"large file of a step": func(upload peerTransfer) error {
			_, err := waitBeforeStep(t.Context(), upload, shard.MaxGatedSize+1)
			return err
		},
	} {
		for _, waitError := range []error{nil, context.Canceled} {
			upload := &fakeTransfer{waitError: waitError}
			require.Equal(t, waitError, waitForUpload(upload), name)
			require.Equal(t, waitError != nil, upload.isAbandoned, name)
		}
	}
}

func TestUploadIsKeptWhenThePeerSiteIsGone(t *testing.T) {
	upload := &fakeTransfer{waitError: blob.ErrPeerGone}
	require.ErrorIs(t, waitForPeerCopy(t.Context(), upload), blob.ErrPeerGone)
	isUnsent, err := waitBeforeStep(t.Context(), upload, shard.MaxGatedSize+1)
	require.NoError(t, err)
	require.True(t, isUnsent)
	require.False(t, upload.isAbandoned)
}
