package backup

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// sealKeyCopier stores each public key before the first bundle that it has sealed. It is safe for concurrent use.
type sealKeyCopier struct {
	session Session
	mutex   syncutil.ChannelMutex
	stored  atomic.Pointer[jose.JSONWebKeySet]
}

// storeKeys also replaces damaged keys, because a cluster never drops one.
func (c *sealKeyCopier) storeKeys(ctx context.Context, live jose.JSONWebKeySet) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored, err := c.session.Repository.ReadSealKeys(ctx)
	if err != nil && !errors.Is(err, repository.ErrDamaged) {
		return err
	}
	for _, key := range live.Keys {
		if len(stored.Key(key.KeyID)) == 0 {
			if err := c.session.Repository.PutSealKey(ctx, key); err != nil {
				return err
			}
			stored.Keys = append(stored.Keys, key)
		}
	}
	c.stored.Store(&stored)
	return nil
}

// verifyRecord requires an earlier call of storeKeys, and follows a rotation since then.
func (c *sealKeyCopier) verifyRecord(ctx context.Context, key ids.EnvelopeKey, record *backupapi.Record) error {
	if err := record.Verify(key, *c.stored.Load()); !errors.Is(err, backupapi.ErrUnknownSealKey) {
		return err
	}
	cluster, err := c.session.Cluster.DescribeCluster(ctx)
	if err == nil {
		err = c.storeKeys(ctx, cluster.SealKeys)
	}
	if err != nil {
		return err
	}
	return record.Verify(key, *c.stored.Load())
}
