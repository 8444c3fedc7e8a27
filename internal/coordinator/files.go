package coordinator

import (
	"context"
	"errors"
	"io"

	"serafin.example/store/internal/blob"
	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/shard"
)

func (c *Coordinator) uploadFile(ctx context.Context, tenant ids.Tenant, gateNode ids.NodeID, expectedHash *ids.Hash, body io.Reader) (*blob.Upload, error) {
	if err := c.checkNotFencedOrIsolated(); err != nil {
		return nil, err
	}
	return c.options.Files.Upload(ctx, tenant, gateNode, expectedHash, body)
}

// PutFile implements service.Store. While the peer site is gone, the upload becomes an entry of a
// shard's log, which puts the file on the peer's owed list when it returns.
func (c *Coordinator) PutFile(ctx context.Context, tenant ids.Tenant, expectedHash *ids.Hash, body io.Reader) (service.FileReceipt, error) {
	upload, err := c.uploadFile(ctx, tenant, 0, expectedHash, body)
	if err != nil {
		return service.FileReceipt{}, err
	}
	receipt := service.FileReceipt{FileInfo: upload.FileInfo, IsNew: upload.IsNew, Durability: service.TwoSite}
	for {
		if err := upload.WaitForPeer(ctx); !errors.Is(err, blob.ErrPeerGone) {
			return receipt, err
		}
		_, err := c.submitOperation(ctx, ids.Shard(int(upload.Key.GetGroup())%c.options.ShardCount), &shard.Operation{
			Kind:        shard.OperationKind_OPERATION_KIND_RECORD_UPLOAD,
			StagedFiles: []*shard.FileReference{shard.NewFileReference(upload.FileInfo, upload.IsNew)},
		})
		// The shard's leader may learn of the verdict, or of its withdrawal, at another time than this node.
		if refusal, ok := errors.AsType[*problem.Error](err); !ok || refusal.Reason != problem.ReasonPeerUnreachable {
			receipt.Durability = service.SingleSite
			return receipt, err
		}
		if err := ctxtime.Sleep(ctx, retryDelay); err != nil {
			return receipt, err
		}
	}
}

// StageFile implements service.Store.
func (c *Coordinator) StageFile(ctx context.Context, tenant ids.Tenant, target service.StageTarget, expectedHash ids.Hash, body io.Reader) (service.StagedFile, error) {
	if target.Key == (ids.EnvelopeKey{}) {
		target.Key = c.newCreateKey(tenant, target.Request, 0)
	}
	epoch := c.options.SiteMap.GetMap().GetEpoch()
	upload, err := c.uploadFile(ctx, tenant, c.options.Shards.GetPeerLeader(c.getShard(target.Key)), &expectedHash, body)
	if err != nil {
		return service.StagedFile{}, err
	}
	if upload.Size > shard.MaxGatedSize {
		if err := upload.WaitForPeer(ctx); err != nil && !errors.Is(err, blob.ErrPeerGone) {
			return service.StagedFile{}, err
		}
	}
	return service.StagedFile{FileInfo: upload.FileInfo, IsNew: upload.IsNew, PinEpoch: epoch}, nil
}

// OpenFile implements service.Store.
func (c *Coordinator) OpenFile(ctx context.Context, key ids.FileKey) (io.ReadSeekCloser, int64, error) {
	if err := c.checkNotFencedOrIsolated(); err != nil {
		return nil, 0, err
	}
	return c.options.Files.Open(ctx, key)
}
