package coordinator

import (
	"context"
	"errors"

	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/records/shard"
)

// peerTransfer is the part of guardedUpload that concerns the peer site.
type peerTransfer interface {
	CanOverlapStep() bool
	MayBeRefused() bool
	WaitForPeer(context.Context) error
	WaitUntilNearlyAtPeer(context.Context) error
	Abandon()
}

// waitForPeerCopy abandons upload after any error but blob.ErrPeerGone, after which its request continues.
func waitForPeerCopy(ctx context.Context, upload peerTransfer) error {
	err := upload.WaitForPeer(ctx)
	if err != nil && !errors.Is(err, blob.ErrPeerGone) {
		upload.Abandon()
	}
	return err
}

// waitBeforeStep returns when a step may reference upload, of which byteCount bytes cross the link. It abandons upload if it fails.
// isUnsent means that upload must still cross before its step if the peer site returns.
func waitBeforeStep(ctx context.Context, upload peerTransfer, byteCount int64) (isUnsent bool, err error) {
	if byteCount > shard.MaxGatedSize && !upload.CanOverlapStep() || upload.MayBeRefused() {
		defer timing.StartSpan(ctx).EndSpan(timing.StagePeerCopies, 0)
		if err := waitForPeerCopy(ctx, upload); !errors.Is(err, blob.ErrPeerGone) {
			return false, err
		}
		return true, nil
	}
	if err = upload.WaitUntilNearlyAtPeer(ctx); err != nil {
		upload.Abandon()
	}
	return false, err
}

// sendUnsentFiles sends the files that were staged during an outage. hasUnsentFiles means that the peer site is still gone.
func (s *EnvelopeService) sendUnsentFiles(ctx context.Context, staged []storeapi.StagedFile) (hasUnsentFiles bool, err error) {
	for _, file := range staged {
		transfer, _ := file.Transfer.(stagedTransfer)
		if !transfer.isUnsent {
			continue
		}
		if s.options.Liveness.IsPeerSiteGone() {
			return true, nil
		}
		admission.ReleaseTicket(ctx)
		switch err := transfer.upload.WaitForPeer(ctx); {
		case errors.Is(err, blob.ErrPeerGone):
			return true, nil
		case err != nil:
			return false, err
		}
		watchdog.ReportProgress(ctx)
	}
	return false, nil
}
