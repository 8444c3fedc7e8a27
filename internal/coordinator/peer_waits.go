package coordinator

import (
	"context"
	"errors"

	"serafin.example/store/internal/blob"
	"serafin.example/store/internal/shard"
)

// peerTransfer is the part of blob.Upload that concerns the peer site.
type peerTransfer interface {
	CanOverlapStep() bool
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
func waitBeforeStep(ctx context.Context, upload peerTransfer, byteCount int64) error {
	if byteCount > shard.MaxGatedSize && !upload.CanOverlapStep() {
		if err := waitForPeerCopy(ctx, upload); !errors.Is(err, blob.ErrPeerGone) {
			return err
		}
		return nil
	}
	err := upload.WaitUntilNearlyAtPeer(ctx)
	if err != nil {
		upload.Abandon()
	}
	return err
}
