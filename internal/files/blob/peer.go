package blob

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/net/transport"
)

const (
	maxPartnerAttempts = 3
	peerSilenceTimeout = 3 * time.Second
	// peerCallTimeout is long because repeating a call that only queues would add to the congestion.
	peerCallTimeout = 20 * time.Second
)

// PeerReplicator moves the files that a request waits for to and from the peer site.
type PeerReplicator struct {
	*environment
	selector   *NodeSelector
	quorum     *QuorumClient
	downloader *Downloader

	fetches, pushes flightTable
	resender        resender
	crossingHedges  hedgePolicy
	extensionHedges hedgePolicy
	baseMisses      baseMissTable
	// peerPins holds the files that were recently confirmed as durable and pinned at the peer site.
	peerPins recentTable

	fetchBudget, pushBudget, resendBudget, directPushBudget, largeFetchSlots, largePushSlots *semaphore.Weighted

	promotionSlots, archiveReadSlots *semaphore.Weighted
}

// openPeerWrite first waits for a congested link. It sends no stamp, since partner uses that of its own site.
func (p *PeerReplicator) openPeerWrite(ctx context.Context, partner ids.NodeID, key ids.FileKey) (*transfer.Stream, error) {
	switch err := p.links.WaitForAdmission(ctx, partner, maxAdmissionWait); {
	case errors.Is(err, transfer.ErrCongested):
		return nil, problem.Errorf(problem.Overloaded, "the link to the other site has been saturated for %s", maxAdmissionWait)
	case err != nil:
		return nil, err
	}
	return p.openPeerStream(ctx, partner, key, ids.FileInfo{}), nil
}

// openPeerStream takes the bytes after base, which is the zero value for a whole file.
func (p *PeerReplicator) openPeerStream(ctx context.Context, partner ids.NodeID, key ids.FileKey, base ids.FileInfo) *transfer.Stream {
	stream := p.links.OpenStream(partner, transport.ChannelBulk, encodePeerWriteHeader(key, base))
	stream.PrefixSize = base.Size
	stream.AdmitSegment = (&admission.SegmentGate{Controller: p.options.Admission, Tenant: key.GetTenant()}).AdmitSegment
	stream.OnProgress = func() { watchdog.ReportProgress(ctx) }
	return stream
}

// readFromPeer sets the result of read. An error leaves it unknown. A partner that is stopping, or cut
// off from its own site, answers answerUnknown where another one has the answer.
func (p *PeerReplicator) readFromPeer(ctx context.Context, channel transport.Channel, read *chunkRead) error {
	hasAnswered := false
	err := p.selector.tryPartners(ctx, func(partner ids.NodeID) error {
		err := p.quorum.readFromNode(ctx, partner, channel, []*chunkRead{read})
		if err == nil && read.answer == answerUnknown {
			hasAnswered = true
			return errUncertain
		}
		return err
	})
	if hasAnswered && ctx.Err() == nil {
		return nil
	}
	return err
}

// fetchFromPeer is readFromPeer for a flight, which waits for as long as the connection delivers bytes.
func (p *PeerReplicator) fetchFromPeer(ctx context.Context, channel transport.Channel, read *chunkRead) error {
	return watchdog.RunUntimed(ctx, func() error { return p.readFromPeer(ctx, channel, read) })
}

// Push makes files that this site holds durable at the peer site, at live priority. A small file takes
// one round trip. The error wraps ErrPeerGone if the peer site is gone, and ErrPeerFull if it lacks space.
func (p *PeerReplicator) Push(ctx context.Context, files []ids.FileInfo) error {
	if p.options.IsPeerSiteGone() {
		return newUnavailableError(problem.ReasonPeerUnreachable, "the other site cannot be reached", ErrPeerGone)
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool {
		_, isFound := p.peerPins.getSize(file.Key, 0)
		return isFound
	})
	err := errors.Join(runFlights(ctx, files, p.startPush)...)
	if isDiskFullError(err) {
		return newUnavailableError(problem.ReasonDiskFull, "the other site has no space for a file", errors.Join(ErrPeerFull, err))
	}
	return err
}

func (p *PeerReplicator) startPush(file ids.FileInfo) *flight { return p.startPushFlight(file, true) }

// startResend is startPush for an upload in progress, whose request has been admitted with one chunk.
func (p *PeerReplicator) startResend(file ids.FileInfo) {
	p.startPushFlight(file, file.Size > pack.ChunkSize)
}

func (p *PeerReplicator) startPushFlight(file ids.FileInfo, needsPermits bool) *flight {
	return p.startFlight(&p.pushes, file.Key, func(ctx context.Context, state *flight) error {
		err := pushRelay{p}.pushOrRelay(ctx, file, func(partner ids.NodeID) error {
			return p.pushFile(ctx, partner, file, state, needsPermits)
		})
		if err == nil {
			p.peerPins.addFile(file, 0)
		}
		return err
	})
}

// pushFile asks before it sends more than maxDirectPushBytes, since an earlier attempt or the backlog may have delivered the file.
func (p *PeerReplicator) pushFile(ctx context.Context, partner ids.NodeID, file ids.FileInfo, state *flight, needsPermits bool) error {
	budget, cost := p.directPushBudget, max(file.Size, minWriteCost)
	// A full node refuses even a file that it holds.
	if len(p.options.Health.GetFullNodes(partner.GetSite()).Nodes) > 0 || !budget.TryAcquire(cost) {
		if isDurable, err := p.isDurableAtPeer(ctx, partner, file.Key); isDurable || err != nil {
			return err
		}
		if file.Size > pack.ChunkSize {
			return p.pushLargeFile(ctx, partner, file, state, needsPermits)
		}
		if budget = p.pushBudget; !needsPermits {
			budget = p.resendBudget
		}
		if err := state.acquireBudget(ctx, budget, cost); err != nil {
			return err
		}
	}
	defer budget.Release(cost)
	return watchdog.RunUntimed(ctx, func() error { return p.sendFile(ctx, partner, file, state, needsPermits) })
}

func (p *PeerReplicator) pushLargeFile(ctx context.Context, partner ids.NodeID, file ids.FileInfo, state *flight, needsPermits bool) error {
	return p.runClaimedTransfer(ctx, state.newClaimedTransfer(ctx, file.Key, p.options.GetPeerNodes(), func() bool {
		isDurable, _ := p.isDurableAtPeer(ctx, partner, file.Key) // The transfer meets the same failure.
		return isDurable
	}, func() error {
		if err := state.acquireBudget(ctx, p.largePushSlots, 1); err != nil {
			return err
		}
		defer p.largePushSlots.Release(1)
		return watchdog.RunUntimed(ctx, func() error { return p.sendFile(ctx, partner, file, state, needsPermits) })
	}))
}

func (p *PeerReplicator) sendFile(ctx context.Context, partner ids.NodeID, file ids.FileInfo, state *flight, needsPermits bool) error {
	if _, isFound := p.peerPins.getSize(file.Key, 0); isFound {
		return nil
	}
	first := newChunkRead(file.Key, 0)
	if p.quorum.readFromSite(ctx, transport.ChannelBulk, []*chunkRead{first}); !first.answer.isHeld() {
		// This site may itself be owed the file.
		if isDurable, err := p.isDurableAtPeer(ctx, partner, file.Key); isDurable || err != nil {
			return err
		}
		return newFileUnavailableError(file.Key, nil)
	}
	stream, err := p.openPeerWrite(ctx, partner, file.Key)
	if err != nil {
		return err
	}
	file.Size, stream.OnProgress = int64(first.answer), func() { state.chunkCount.Add(1) }
	source := state.observeReads(reuseFirstChunk(first, p.downloader.readLiveChunk))
	var sink transfer.Sink = stream
	if needsPermits {
		admitted := newPushSink(stream, p.options.Admission, file.Key.GetTenant())
		defer admitted.releasePermits()
		sink = admitted
	}
	return p.downloader.copyLargeFile(ctx, file, source, func() transfer.Sink { return sink })
}

// reuseFirstChunk returns a source that takes over the bytes of first, and reads the other chunks from source.
func reuseFirstChunk(first *chunkRead, source chunkSource) chunkSource {
	return func(ctx context.Context, read *chunkRead) error {
		if read.index > 0 {
			return source(ctx, read)
		}
		*read = *first
		read.buffer.Retain()
		return nil
	}
}

// isDurableAtPeer also pins and renews the file there, as an upload would. The caller must have verified bytes or a reference.
func (p *PeerReplicator) isDurableAtPeer(ctx context.Context, partner ids.NodeID, key ids.FileKey) (bool, error) {
	answers, err := p.quorum.callLookup(ctx, partner, transport.ChannelBulk, lookup{mode: modePin, keys: []ids.FileKey{key}})
	return err == nil && answers[0].isHeld(), err
}

// callLookup is the blocking form of startLookup, for a node of either site.
func (c *QuorumClient) callLookup(ctx context.Context, node ids.NodeID, channel transport.Channel, request lookup) ([]answer, error) {
	message := transfer.Message{Node: node, Channel: channel, Method: methodLookUp, Timeout: peerCallTimeout}
	reply, err := c.links.BeginCall(message, encodeLookup(request)).WaitForReply(ctx)
	if err != nil {
		return nil, err
	}
	return decodeAnswers(reply, len(request.keys))
}
