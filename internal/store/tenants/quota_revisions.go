package tenants

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/freshness"
	"serafin.example/store/internal/net/transport"
)

// methodMergeQuotaRevisions takes the sender's quotaRevisions and returns the receiver's. Each entry is a tenant and a revision of 8 bytes.
const methodMergeQuotaRevisions = transport.MethodTenantsMergeQuotaRevisions

const revisionEntryLength = len(ids.Tenant{}) + 8

// quotaRevisions holds the latest revision of each quota of which this node has had a notice.
type quotaRevisions struct {
	mutex     sync.Mutex
	revisions map[ids.Tenant]int64
	// digest is the XOR of the hashes of the entries.
	digest [sha256.Size]byte
}

func appendRevisionEntry(encoded []byte, tenant ids.Tenant, revision int64) []byte {
	return binary.BigEndian.AppendUint64(append(encoded, tenant[:]...), uint64(revision))
}

func (q *quotaRevisions) raiseRevision(tenant ids.Tenant, revision int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous := q.revisions[tenant]
	if revision <= previous {
		return
	}
	q.revisions[tenant] = revision
	for _, toggled := range []int64{previous, revision} {
		if hash := sha256.Sum256(appendRevisionEntry(nil, tenant, toggled)); toggled > 0 {
			subtle.XORBytes(q.digest[:], q.digest[:], hash[:])
		}
	}
}

func (q *quotaRevisions) getDigest() []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return bytes.Clone(q.digest[:])
}

func (q *quotaRevisions) encodeEntries() (encoded []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for tenant, revision := range q.revisions {
		encoded = appendRevisionEntry(encoded, tenant, revision)
	}
	return encoded
}

// applyQuotaNotice makes the tenant's next request refresh an older status. The cache changes first, because the digest vouches for it.
func (s *Service) applyQuotaNotice(tenant ids.Tenant, revision int64) {
	cached := loadOrCreate[cachedQuota](&s.cachedQuotas, tenant)
	cached.mutex.Lock()
	if revision > cached.minRevision {
		cached.minRevision, cached.refreshTime = revision, time.Time{}
	}
	cached.mutex.Unlock()
	s.noticedRevisions.raiseRevision(tenant, revision)
}

func (s *Service) mergeQuotaRevisions(encoded []byte) error {
	if len(encoded)%revisionEntryLength != 0 {
		return fmt.Errorf("the quota revisions have %d bytes, expected a multiple of %d", len(encoded), revisionEntryLength)
	}
	for entry := range slices.Chunk(encoded, revisionEntryLength) {
		s.applyQuotaNotice(ids.Tenant(entry), int64(binary.BigEndian.Uint64(entry[len(ids.Tenant{}):])))
	}
	return nil
}

func (s *Service) handleQuotaRevisions(call *transport.Request) {
	go func() {
		err := s.mergeQuotaRevisions(call.Payload)
		call.Answer(s.noticedRevisions.encodeEntries(), err)
	}()
}

// FetchQuotaRevisions restores the notices that this node had before its restart: from storedRevisions, which a replica
// on its disk has, and from the live nodes of both sites. Only the peer site has them after a rebuild, so the
// attempts continue in the background until a majority of that site has answered, or ctx ends.
func (s *Service) FetchQuotaRevisions(ctx context.Context, storedRevisions map[ids.Tenant]int64) {
	for tenant, revision := range storedRevisions {
		s.applyQuotaNotice(tenant, revision)
	}
	if s.fetchNotices(ctx, s.options.GetSiteNodes(), noticeTimeout) {
		return
	}
	go func() {
		for !s.fetchNotices(ctx, nil, maxNoticeTimeout) {
			if clock.Sleep(ctx, noticeTimeout) != nil {
				return
			}
		}
	}()
}

// fetchNotices calls the live nodes among siteNodes and of the peer site.
func (s *Service) fetchNotices(ctx context.Context, siteNodes []ids.NodeID, timeout time.Duration) (hasPeerMajority bool) {
	if !s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	peerNodes, peerReplyCount := s.options.GetPeerNodes(), 0
	for node, reply := range s.options.Transport.StreamReplies(ctx, slices.Concat(siteNodes, peerNodes), s.options.IsUp, methodMergeQuotaRevisions, nil) {
		if s.mergeQuotaRevisions(reply) == nil && slices.Contains(peerNodes, node) {
			peerReplyCount++
		}
	}
	return 2*peerReplyCount > len(peerNodes)
}

// GetFreshnessSource covers the notices of new quotas.
func (s *Service) GetFreshnessSource() freshness.Source {
	return freshness.Source{
		GetVersion: func(ids.NodeID, []byte) []byte { return s.noticedRevisions.getDigest() },
		IsCurrent:  func(_ ids.NodeID, digest []byte) bool { return bytes.Equal(digest, s.noticedRevisions.getDigest()) },
		CatchUp: func(ctx context.Context, node ids.NodeID, _ []byte) error {
			reply, err := s.options.Transport.Call(ctx, node, transport.ChannelRequest, methodMergeQuotaRevisions, s.noticedRevisions.encodeEntries())
			if err != nil {
				return err
			}
			return s.mergeQuotaRevisions(reply)
		},
	}
}
