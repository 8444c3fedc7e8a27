package blob

import (
	"context"
	"errors"
	"slices"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

const (
	// maxGateRoutedSize fits TCP's initial window. A larger file would need several round trips on a
	// connection that is mostly idle, so it uses the one to the fixed partner.
	maxGateRoutedSize  = 12 << 10
	maxPartnerAttempts = 3
	peerSilenceTimeout = 1500 * time.Millisecond
	// peerCallTimeout is long because repeating a call that only queues would add to the congestion.
	peerCallTimeout = 20 * time.Second
)

// selectPartner returns the first healthy partner that is not excluded, or else the first suspect one.
// It starts at the peer node with this node's number, so that partners are spread evenly.
func (s *Service) selectPartner(excluded []ids.NodeID) (ids.NodeID, error) {
	if s.options.IsPeerSiteGone() {
		return 0, ErrPeerGone
	}
	var fallback ids.NodeID
	partners := s.options.GetPeerNodes()
	for offset := range partners {
		node := partners[(int(s.self.GetNumber())-1+offset)%len(partners)]
		switch {
		case slices.Contains(excluded, node):
		case !s.links.IsSuspect(node):
			return node, nil
		case fallback == 0 || !s.isUp(fallback) && s.isUp(node):
			fallback = node
		}
	}
	if fallback == 0 {
		return 0, errors.New("no node of the peer site is configured")
	}
	return fallback, nil
}

// tryPartners runs attempt with one partner after another until it succeeds. Silent partners are tried
// again until peerSilenceTimeout, by when the peer site has either recovered or is gone.
func (s *Service) tryPartners(ctx context.Context, attempt func(ids.NodeID) error) (failure error) {
	var tried []ids.NodeID
	for startTime := time.Now(); ; {
		partner, err := s.selectPartner(tried)
		if err != nil {
			failure = err
			break
		}
		if failure = attempt(partner); failure == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if tried = append(tried, partner); len(tried) >= min(maxPartnerAttempts, len(s.options.GetPeerNodes())) {
			if !errors.Is(failure, transfer.ErrUnresponsive) || time.Since(startTime) > peerSilenceTimeout {
				break
			}
			tried = nil
			_ = ctxtime.Sleep(ctx, transfer.CheckInterval)
		}
	}
	return newUnavailableError(problem.ReasonPeerUnreachable, "the other site did not complete a file transfer", failure)
}

// beginPeerWrite sends a small file to partner, after waiting for a congested link.
func (s *Service) beginPeerWrite(ctx context.Context, partner ids.NodeID, key ids.FileKey, data []byte) (*transfer.Call, error) {
	message := transfer.Message{Node: partner, Channel: transport.ChannelBulk, Method: methodWrite, Timeout: peerCallTimeout, IsWrite: true}
	call, err := s.links.BeginWrite(ctx, message, maxAdmissionWait, appendWriteHeader(make([]byte, 0, writeHeaderSize), key, stamp{}), data)
	if errors.Is(err, transfer.ErrCongested) {
		return nil, problem.Errorf(problem.Overloaded, "the link to the other site has been saturated for %s", maxAdmissionWait)
	}
	return call, err
}

// beginFirstPeerWrite returns a nil call and no error if no partner can take the write. It prefers
// gateNode, whose Ensure then needs no message.
func (s *Service) beginFirstPeerWrite(ctx context.Context, gateNode ids.NodeID, key ids.FileKey, data []byte) (call *transfer.Call, err error) {
	if gateNode != 0 && len(data) <= maxGateRoutedSize && !s.links.IsSuspect(gateNode) {
		call, err = s.beginPeerWrite(ctx, gateNode, key, data)
	} else if partner, selectErr := s.selectPartner(nil); selectErr == nil {
		call, err = s.beginPeerWrite(ctx, partner, key, data)
	}
	if errors.Is(err, transfer.ErrUnresponsive) {
		return nil, nil
	}
	return call, err
}

// openPeerStream sends no stamp, since the partner uses that of its own site.
func (s *Service) openPeerStream(partner ids.NodeID, key ids.FileKey) *transfer.Stream {
	return s.links.OpenStream(partner, transport.ChannelBulkStream, appendWriteHeader(nil, key, stamp{}))
}

// readFromPeer sets the result of read. An error leaves it unknown. A partner that is stopping, or cut
// off from its own site, answers answerUnknown where another one has the answer.
func (s *Service) readFromPeer(ctx context.Context, channel transport.Channel, read *chunkRead) error {
	hasAnswered := false
	err := s.tryPartners(ctx, func(partner ids.NodeID) error {
		err := s.readFromNode(ctx, partner, channel, []*chunkRead{read})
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

// Push makes files that this site holds durable at the peer site, at live priority. A small file takes
// one round trip. The error wraps ErrPeerGone if the peer site is gone.
func (s *Service) Push(ctx context.Context, files []ids.FileInfo) error {
	if s.options.IsPeerSiteGone() {
		return newUnavailableError(problem.ReasonPeerUnreachable, "the other site cannot be reached", ErrPeerGone)
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool {
		_, isFound := s.peerPins.getSize(file.Key, 0)
		return isFound
	})
	return errors.Join(runFlights(ctx, files, s.startPush)...)
}

func (s *Service) startPush(file ids.FileInfo) *flight {
	return s.startFlight(&s.pushes, file.Key, func(ctx context.Context, state *flight) error {
		pushFile := s.pushSmallFile
		if file.Size > pack.ChunkSize {
			pushFile = s.pushLargeFile
		}
		err := pushFile(ctx, file, state)
		if err == nil {
			s.peerPins.addFile(file, 0)
		}
		return err
	})
}

func (s *Service) pushSmallFile(ctx context.Context, file ids.FileInfo, _ *flight) error {
	cost := getFetchCost(file.Size)
	if err := s.fetchBudget.Acquire(ctx, cost); err != nil {
		return err
	}
	defer s.fetchBudget.Release(cost)
	if _, isFound := s.peerPins.getSize(file.Key, 0); isFound {
		return nil
	}
	read := newChunkRead(file.Key, 0)
	s.readFromSite(ctx, transport.ChannelBulk, []*chunkRead{read})
	return s.tryPartners(ctx, func(partner ids.NodeID) error {
		if !read.answer.isHeld() {
			// This site may itself be owed the file.
			if isDurable, err := s.isDurableAtPeer(ctx, partner, file.Key); isDurable || err != nil {
				return err
			}
			return newFileUnavailableError(file.Key, nil)
		}
		call, err := s.beginPeerWrite(ctx, partner, file.Key, read.data)
		if err == nil {
			_, err = decodeWriteResult(call.WaitForReply(ctx))
		}
		return err
	})
}

func (s *Service) pushLargeFile(ctx context.Context, file ids.FileInfo, state *flight) error {
	return s.tryPartners(ctx, func(partner ids.NodeID) error {
		if isDurable, err := s.isDurableAtPeer(ctx, partner, file.Key); isDurable || err != nil {
			return err
		}
		return s.copyLargeFile(ctx, file, state.observeReads(s.readLiveChunk), func() transfer.Sink {
			return peerSink{s.openPeerStream(partner, file.Key)}
		})
	})
}

// isDurableAtPeer also pins the file there.
func (s *Service) isDurableAtPeer(ctx context.Context, partner ids.NodeID, key ids.FileKey) (bool, error) {
	answers, err := s.callLookup(ctx, partner, transport.ChannelBulk, lookup{mode: modePin, keys: []ids.FileKey{key}})
	return err == nil && answers[0].isHeld(), err
}

// callLookup is the blocking form of startLookup, for a node of either site.
func (s *Service) callLookup(ctx context.Context, node ids.NodeID, channel transport.Channel, request lookup) ([]answer, error) {
	message := transfer.Message{Node: node, Channel: channel, Method: methodLookUp, Timeout: peerCallTimeout}
	reply, err := s.links.BeginCall(message, encodeLookup(request)).WaitForReply(ctx)
	if err != nil {
		return nil, err
	}
	return decodeAnswers(reply, len(request.keys))
}

// peerSink is the transfer.Sink that writes a large file to a partner.
type peerSink struct{ *transfer.Stream }

func (p peerSink) WriteChunk(ctx context.Context, chunk []byte) error {
	return p.Stream.WriteChunk(ctx, chunk, transfer.AbandonIfUnresponsive)
}

func (p peerSink) Commit(ctx context.Context) ([]byte, error) {
	return p.BeginCommit().WaitForReply(ctx)
}
