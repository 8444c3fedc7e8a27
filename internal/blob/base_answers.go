package blob

// A derived copy counts only with its base. The node that holds it asks for the base before it answers a
// lookup, and the node that reads it adds the base's bytes, so no other code needs to know a file's form.

import (
	"context"
	"crypto/sha256"
	"log/slog"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transport"
)

// derivedAnswer is a positive answer for a derived copy whose base has not been checked.
type derivedAnswer struct {
	// group is that of the derived file.
	group  ids.FileGroup
	base   ids.FileInfo
	answer *answer
}

// applyBaseAnswers runs a query for the bases, and withdraws each answer whose base fails it.
func (c *QuorumClient) applyBaseAnswers(ctx context.Context, options queryOptions, derived []derivedAnswer, getNegativeAnswer func(ids.FileGroup) answer) {
	if len(derived) == 0 {
		return
	}
	indexes := map[ids.FileKey]int{}
	for _, pending := range derived {
		if _, isListed := indexes[pending.base.Key]; !isListed {
			indexes[pending.base.Key], options.keys = len(options.keys), append(options.keys, pending.base.Key)
		}
	}
	locations, err := c.runQuery(ctx, options)
	if err != nil {
		locations = make([]location, len(options.keys))
	}
	for _, pending := range derived {
		switch found := &locations[indexes[pending.base.Key]]; {
		case found.holderCount > 0 && found.size == pending.base.Size && (options.mode != modePin || found.isDurable()):
		case found.isAbsent() && !c.Coverage.mayHaveStrayCopy(ctx, pending.base.Key):
			*pending.answer = getNegativeAnswer(pending.group)
			c.cleanup.suspectBases.addKey(pending.base.Key)
		default:
			*pending.answer = answerUnknown
		}
	}
}

func (c *QuorumClient) checkBasesExist(ctx context.Context, derived []derivedAnswer) {
	c.applyBaseAnswers(ctx, queryOptions{mode: modeStat}, derived, func(ids.FileGroup) answer { return answerAbsent })
}

// trimStoredBytes reduces the result of pack.Store.ReadChunk to getDataRange.
func (r *chunkRead) trimStoredBytes() {
	if start, end := r.getDataRange(int64(r.answer)); r.form.IsDerived() {
		r.data = r.data[start-r.form.BaseSize : end-r.form.BaseSize]
	} else if r.skipsWhole {
		r.data = r.data[:0]
	}
}

// readFromNode sets the results of reads from one node's copies, or from its site if that is the peer site.
func (c *QuorumClient) readFromNode(ctx context.Context, node ids.NodeID, channel transport.Channel, reads []*chunkRead) error {
	err := c.readStoredBytes(ctx, node, channel, reads)
	if !c.isPeer(node) {
		c.completeReads(ctx, channel, reads)
	}
	return err
}

// completeReads turns the answers of derived copies into whole chunks, or with acceptsDerived checks their bases.
func (c *QuorumClient) completeReads(ctx context.Context, channel transport.Channel, reads []*chunkRead) {
	var unchecked []derivedAnswer
	var partial, baseReads []*chunkRead
	for _, read := range reads {
		switch {
		case !read.answer.isHeld(), !read.form.IsDerived(), read.skipsWhole:
		case read.acceptsDerived:
			unchecked = append(unchecked, derivedAnswer{read.key.GetGroup(), read.form.GetBase(read.key), &read.answer})
		case read.index < pack.GetChunkCount(read.form.BaseSize):
			partial, baseReads = append(partial, read), append(baseReads, newChunkRead(read.form.GetBase(read.key).Key, read.index))
		default:
			read.form = ids.FileForm{}
		}
	}
	c.checkBasesExist(ctx, unchecked)
	if isLiveRead(channel, baseReads) {
		c.live.readCached(ctx, channel, baseReads[0])
	} else if len(baseReads) > 0 {
		c.readFromSite(ctx, channel, baseReads)
	}
	for index, read := range partial {
		read.prependBase(baseReads[index])
	}
}

// prependBase takes the read of the same chunk of the base.
func (r *chunkRead) prependBase(base *chunkRead) {
	switch base.answer {
	case answer(r.form.BaseSize):
		joined := append(append(iobuffer.Allocate(len(base.data) + len(r.data))[:0], base.data...), r.data...)
		base.releaseData()
		r.releaseData()
		r.setShared(iobuffer.NewShared(joined))
		if r.answer <= pack.ChunkSize && sha256.Sum256(r.data) != r.key.GetHash() {
			slog.Error("a base and appended bytes with valid checksums do not match the file's SHA-256", "group", r.key.GetGroup())
			r.answer = answerUnknown
		}
	case answerAbsent:
		r.answer = answerAbsent
	default:
		r.answer = answerUnknown
	}
	r.form = ids.FileForm{}
}
