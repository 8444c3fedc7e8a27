package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// commitSink is the blocking form of Commit, for a sink that replies with a writeStatus.
func commitSink(ctx context.Context, sink transfer.Sink, last iobuffer.Shared) (isNew bool, err error) {
	if stream, isRemote := sink.(*transfer.Stream); isRemote {
		return decodeWriteResult(stream.BeginCommit(ctx, last).WaitForReply(ctx))
	}
	var reply []byte
	results := make(chan error, 1)
	sink.Commit(ctx, last, func(received []byte, err error) {
		reply = received
		results <- err
	})
	select {
	case err := <-results:
		return decodeWriteResult(reply, err)
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// verifyingSink commits to its target only a stream that matches its key and is within service.MaxFileSize.
type verifyingSink struct {
	*siteWrite
	digest fileDigest
}

// openVerifiedSiteWrite is openSiteWrite for bytes from a client or from the peer site.
func (c *QuorumClient) openVerifiedSiteWrite(channel transport.Channel, key ids.FileKey) *verifyingSink {
	return &verifyingSink{c.openSiteWrite(channel, key), newFileDigest()}
}

// openVerifiedCopy is openVerifiedSiteWrite for openWriteWithOrigin.
func (c *QuorumClient) openVerifiedCopy(channel transport.Channel, key ids.FileKey, origin pack.Origin) *verifyingSink {
	return &verifyingSink{c.openWriteWithOrigin(channel, key, origin), newFileDigest()}
}

func (v *verifyingSink) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	// The segment travels while it is hashed.
	if err := v.siteWrite.WriteSegment(ctx, segment); err != nil {
		return err
	}
	return v.digest.addChunk(segment.Data)
}

func (v *verifyingSink) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	err := v.digest.addChunk(last.Data)
	if err == nil {
		err = checkHash(v.key.GetHash(), v.digest.getHash())
	}
	if err != nil {
		v.Abort()
		done(nil, err)
		return
	}
	v.siteWrite.Commit(ctx, last, done)
}
