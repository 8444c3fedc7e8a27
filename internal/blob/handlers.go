package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// maxInlineHashSize is the file size up to which SHA-256 costs less than waking another thread.
const maxInlineHashSize = 32 << 10

func (s *Service) handleWrite(request *transport.Request) {
	key, sent, data, err := decodeWrite(request.Payload)
	if err != nil {
		request.Fail(err)
		return
	}
	cost := int64(len(request.Payload))
	if s.ctx.Err() != nil || !s.inboundBudget.TryAcquire(cost) {
		request.Fail(fmt.Errorf("node %s is stopping or has %d bytes of writes pending", s.self, maxInboundBytes))
		return
	}
	sendResult := func(isNew bool, err error) {
		reply, err := encodeWriteResult(isNew, err)
		request.Answer(reply, err)
	}
	release := func() {
		s.inboundBudget.Release(cost)
		request.ReleasePayload()
	}
	finish := func(isNew bool, err error) {
		release()
		sendResult(isNew, err)
	}
	if !s.isPeer(request.From) {
		s.putLocal(key, data, sent, finish)
		return
	}
	verifyAndWrite := func(context.Context) {
		if err := checkHash(key.GetHash(), sha256.Sum256(data)); err != nil {
			finish(false, err)
			return
		}
		s.startSiteWrite(transport.ChannelBulk, key, data, sendResult, release)
	}
	if len(data) <= maxInlineHashSize {
		verifyAndWrite(s.ctx)
	} else if err := s.startTask(verifyAndWrite); err != nil {
		finish(false, err)
	}
}

// handleLookUp gives a node of the peer site a size only for a file that is durable and pinned here.
func (s *Service) handleLookUp(request *transport.Request) {
	decoded, err := decodeLookup(request.Payload)
	switch {
	case err != nil:
		request.Fail(err)
	case s.isPeer(request.From):
		s.startQuery(queryOptions{mode: modePin, keys: decoded.keys}, func(locations []location) {
			answers := make([]answer, len(locations))
			for index := range locations {
				answers[index] = answerUnknown
				if locations[index].isDurable() {
					answers[index] = answer(locations[index].size)
				}
			}
			request.Reply(encodeAnswers(answers...))
		})
	default:
		s.startLocalLookup(decoded, func(answers []answer, err error) { request.Answer(encodeAnswers(answers...), err) })
	}
}

func (s *Service) handleRead(request *transport.Request) {
	s.serveInTask(request, func(ctx context.Context) ([][]byte, error) {
		return s.serveReads(ctx, request.Payload, s.isPeer(request.From))
	})
}

func (s *Service) prepareBacklog(request []byte, done func([]byte, error)) {
	err := s.startTask(func(ctx context.Context) {
		parts, err := s.serveReads(ctx, request, true)
		done(bytes.Join(parts, nil), err)
	})
	if err != nil {
		done(nil, err)
	}
}

func (s *Service) serveReads(ctx context.Context, payload []byte, isSiteWide bool) ([][]byte, error) {
	channel, reads, err := decodeReads(payload)
	switch {
	case err != nil:
		return nil, err
	case isSiteWide:
		s.readFromSite(ctx, channel, reads)
	default:
		s.readLocal(reads)
	}
	return encodeChunks(reads), nil
}

func (s *Service) openSink(from ids.NodeID, description []byte) (transfer.Sink, error) {
	key, sent, _, err := decodeWrite(description)
	switch {
	case err != nil:
		return nil, err
	case s.isPeer(from):
		return newVerifyingSink(key, s.openSiteStream(transport.ChannelBulkStream, key)), nil
	default:
		return s.newLocalSink(key, sent), nil
	}
}
