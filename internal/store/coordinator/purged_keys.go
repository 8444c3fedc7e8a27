package coordinator

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const maxPurgedKeyCount = 1 << 16

// purgedKeySet holds the envelopes for which this node has recently answered a write with problem.Purged.
type purgedKeySet struct {
	creation sync.Once
	cache    *lru.Cache[ids.EnvelopeKey, struct{}]
}

func (p *purgedKeySet) getCache() *lru.Cache[ids.EnvelopeKey, struct{}] {
	p.creation.Do(func() { p.cache, _ = lru.New[ids.EnvelopeKey, struct{}](maxPurgedKeyCount) }) // It fails only for a size below 1.
	return p.cache
}

// refuseIfPurged answers a further write to an envelope in purgedKeys without pinning its files, since each pin postpones their deletion.
// The answer is still that of the shard, which appends no operation with a missing file. It returns nil if the write must take the usual path.
func (s *EnvelopeService) refuseIfPurged(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request, options storeapi.WriteOptions) error {
	if len(request.Files) == 0 || !s.purgedKeys.getCache().Contains(key) || s.checkNotFencedOrIsolated() != nil {
		return nil
	}
	_, err := s.submitOperation(ctx, s.getShard(key), newWriteOperation(key, request, pinResult{missingHash: request.Files[0].Sha256}, options.PeerAttempt))
	if problem.HasCode(err, problem.Purged) {
		return err
	}
	s.purgedKeys.getCache().Remove(key)
	return nil
}

// refuseFileIfPurged is refuseIfPurged before a part of the request is stored, which would restart its grace period.
func (s *EnvelopeService) refuseFileIfPurged(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget) error {
	if target.Key != (ids.EnvelopeKey{}) {
		return s.refuseIfPurged(ctx, target.Key, target.Request, storeapi.WriteOptions{})
	}
	key := s.newCreateKey(tenant, target.Request, 0)
	if err := s.refuseIfPurged(ctx, key, target.Request, storeapi.WriteOptions{}); err != nil {
		return err
	}
	return s.refuseIfPurged(ctx, key.WithOrigin(s.site.GetPeer()), target.Request, storeapi.WriteOptions{PeerAttempt: storeapi.UnknownPeerAttempt})
}
