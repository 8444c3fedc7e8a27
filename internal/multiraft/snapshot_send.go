package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/net/transport"
)

const (
	// maxOutgoingSnapshots bounds a node's memory and disk load. Raft retries after the next heartbeat.
	maxOutgoingSnapshots = 2
	// A chunk ends with the key that takes it past snapshotChunkBytes.
	snapshotChunkBytes = 1 << 20
	// snapshotChunkTimeout also covers the installation, which follows the last chunk.
	snapshotChunkTimeout = 10 * time.Second
)

// startSnapshotTransfer streams the state at the current applied index, which may be later than the one
// in message. Raft accepts that. The iterator is opened here, between two applies, and keeps that view.
func (g *Group) startSnapshotTransfer(message *raftpb.Message) {
	to := message.GetTo()
	select {
	case g.host.snapshotSendSlots <- struct{}{}:
	default:
		g.node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	g.commitWrites()
	iterator, err := newIterator(g.host.options.DB, g.keys.state)
	if err != nil {
		g.fail(err)
	}
	routed, applied := g.encodeMessage(message), g.log.applied
	first := &SnapshotChunk{
		TransferId: rand.Uint64(), //nolint:gosec // An identifier, not a secret.
		Message:    routed.message,
		Applied:    newTrimmedState(applied.Index, applied.Term, slices.Clone(applied.Voters), slices.Clone(applied.Learners)),
	}
	g.goroutines.Go(func() {
		status := raft.SnapshotFinish
		if err := errors.Join(g.sendChunks(decodeMember(to), first, iterator), iterator.Close()); err != nil {
			g.logger.Info("snapshot transfer failed", "to", decodeMember(to).String(), "error", err)
			status = raft.SnapshotFailure
		}
		<-g.host.snapshotSendSlots
		g.Do(func() {
			if g.term == message.GetTerm() {
				g.node.ReportSnapshot(to, status)
			}
		})
	})
}

// sendChunks sends the first chunk without keys, so that a refusal costs no read.
func (g *Group) sendChunks(to Member, chunk *SnapshotChunk, iterator *pebble.Iterator) error {
	iterator.First()
	for {
		if err := g.sendChunk(to, chunk); err != nil || chunk.IsLast {
			return err
		}
		chunk = &SnapshotChunk{TransferId: chunk.TransferId, Sequence: chunk.Sequence + 1}
		for byteCount := 0; iterator.Valid() && byteCount < snapshotChunkBytes; iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			chunk.Keys = append(chunk.Keys, bytes.Clone(iterator.Key()[len(g.GetKeyPrefix()):]))
			chunk.Values = append(chunk.Values, bytes.Clone(value))
			byteCount += len(iterator.Key()) + len(value)
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		chunk.IsLast = !iterator.Valid()
	}
}

func (g *Group) sendChunk(to Member, chunk *SnapshotChunk) error {
	payload, err := chunk.MarshalVT()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(g.ctx, snapshotChunkTimeout)
	defer cancel()
	if _, err := g.host.options.Transport.Call(ctx, to.Node, transport.ChannelSnapshot, methodSnapshotChunk, payload); err != nil {
		return fmt.Errorf("chunk %d: %w", chunk.Sequence, err)
	}
	return nil
}
