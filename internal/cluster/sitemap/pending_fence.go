package sitemap

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// methodInstallFence takes a pendingFence.
const methodInstallFence = transport.MethodSiteMapInstallFence

var pendingFenceKey = []byte("m/fence")

// pendingFence is a fence that was set while the site map's group had no quorum. Each node stores and obeys it,
// sends it to the others, and commits it once that is possible. A change of MapRecord.FenceProposal ends it,
// unless that may have been proposed earlier: see fence_order.go.
type pendingFence struct {
	// BootstrapID, MapVersion and FenceProposal are from the map that preceded the peer's consent.
	BootstrapID   uint64     `json:"bootstrap_id"`
	MapVersion    uint64     `json:"map_version"`
	FenceProposal uint64     `json:"fence_proposal"`
	Cause         FenceCause `json:"cause"`
}

// MarshalVT and UnmarshalVT serve encodeMessage and readMessage.
func (f *pendingFence) MarshalVT() ([]byte, error)    { return json.Marshal(f) }
func (f *pendingFence) UnmarshalVT(data []byte) error { return json.Unmarshal(data, f) }

// appliesTo accepts a nil f, and the nil record of a node that has no map yet.
func (f *pendingFence) appliesTo(record *MapRecord) bool {
	return f != nil && (record == nil || record.BootstrapId == f.BootstrapID &&
		(record.Version < f.MapVersion || record.FenceProposal == f.FenceProposal || record.FenceProposalVersion == f.MapVersion+1))
}

// replacesFence prefers, of two fences for one FenceProposal, that of an operator, which never ends by itself.
func (f *pendingFence) replacesFence(other *pendingFence) bool {
	if f.FenceProposal == other.FenceProposal && (f.Cause == CauseOperator) != (other.Cause == CauseOperator) {
		return f.Cause == CauseOperator
	}
	return f.MapVersion > other.MapVersion
}

func (c *cache) readPendingFence() error {
	stored := new(pendingFence)
	isFound, err := readMessage(c.db, pendingFenceKey, stored)
	if isFound {
		c.pendingFence = stored
	}
	return err
}

func (c *cache) buildMap(record *MapRecord) *Map {
	built := newMap(record)
	if c.pendingFence.appliesTo(record) {
		built.pendingFence = c.pendingFence
	}
	return built
}

// installFence returns nil if the node obeys fence or one that replaces it.
func (c *cache) installFence(fence *pendingFence) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	record := c.getRecord()
	switch {
	case !fence.appliesTo(record):
		return errProposalWithdrawn
	case c.pendingFence.appliesTo(record) && !fence.replacesFence(c.pendingFence):
		return nil
	}
	if err := c.db.Set(pendingFenceKey, encodeMessage(fence), pebble.Sync); err != nil {
		return fmt.Errorf("write the pending fence: %w", err)
	}
	if c.pendingFence = fence; record != nil {
		c.current.Store(c.buildMap(record))
		c.onChange()
	}
	return nil
}

func (m *Manager) handleInstallFence(_ context.Context, request *transport.Request) ([]byte, error) {
	return nil, m.installEncodedFence(request.Payload)
}

func (m *Manager) installEncodedFence(payload []byte) error {
	fence := new(pendingFence)
	if err := fence.UnmarshalVT(payload); err != nil {
		return err
	}
	return m.cache.installFence(fence)
}

// needsPendingFence reports whether the site map has no quorum, while too many nodes run for the peer to find the site gone.
func (m *Manager) needsPendingFence() bool {
	current := m.cache.getMap()
	replicas := current.record.MapGroup.getNodes()
	return !isMajority(len(m.selectLiveNodes(replicas)), len(replicas)) && 2*len(m.selectLiveNodes(current.nodes)) >= len(current.nodes)
}

// setPendingFence fences this node, unless a command that began after record has set the mode or accepted the peer's fence.
func (m *Manager) setPendingFence(ctx context.Context, record *MapRecord, cause FenceCause) error {
	if commanddeadline.HasExpired(ctx) {
		return errCommandExpired
	}
	return m.cache.installFence(&pendingFence{BootstrapID: record.BootstrapId, MapVersion: record.Version, FenceProposal: record.FenceProposal, Cause: cause})
}

// sendPendingFence precedes the admission of node. After a failure completePendingFence repeats it.
func (m *Manager) sendPendingFence(ctx context.Context, node ids.NodeID) {
	if current := m.cache.getMap(); current != nil && current.pendingFence != nil {
		_, _ = m.options.Transport.Call(ctx, node, transport.ChannelRequest, methodInstallFence, encodeMessage(current.pendingFence))
	}
}

// completePendingFence is the step of a loop.
func (m *Manager) completePendingFence(ctx context.Context) time.Duration {
	if m.cache.getMap().pendingFence == nil {
		return noTimeout
	}
	m.DeliverMap(ctx)
	if err := m.commitPendingFence(ctx); err != nil {
		m.logger.Debug("the fence is still pending", "error", err)
	}
	return m.getRetryDelay()
}

func (m *Manager) commitPendingFence(ctx context.Context) error {
	base := m.cache.getRecord()
	// Another node may have an operator's fence, which this commit would end.
	if err := m.prepareModeChange(ctx, base); err != nil {
		return err
	}
	fence := m.cache.getMap().pendingFence
	if fence == nil {
		return nil
	}
	successor := base.newSuccessor()
	successor.setFence(fence.Cause)
	return m.commitMap(ctx, successor)
}
