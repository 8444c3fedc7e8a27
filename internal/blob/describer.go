package blob

import (
	"context"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/clusterversion"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// maxCachedDescriptions takes about 12 MB, and holds 20 minutes of one node's files at the peak rate.
const maxCachedDescriptions = 32 << 10

// descriptionDetail selects how much of a file a node reads if it has no description.
type descriptionDetail byte

const (
	withFingerprint descriptionDetail = iota
	withHashState
)

// describer supplies file descriptions. One replica of each file caches the description that the node which
// verified the file has sent it, and otherwise computes it from its copy.
type describer struct {
	*environment
	selector *NodeSelector
	quorum   *QuorumClient

	cache        *lru.Cache[ids.FileKey, fileDescription]
	computations [withHashState + 1]flightTable
}

func newDescriber(s *Service) *describer {
	cache, _ := lru.New[ids.FileKey, fileDescription](maxCachedDescriptions) // Fails only for a size below 1.
	return &describer{environment: s.environment, selector: s.selector, quorum: s.Quorum, cache: cache}
}

// SupportsDerivedFiles reports whether all nodes understand descriptions and derived forms.
func (e *environment) SupportsDerivedFiles() bool {
	return e.options.Transport.GetClusterVersion().IsActive(clusterversion.Recovery)
}

func (d *describer) registerHandlers() {
	d.handleInTask(methodDescribe, transport.ScopeSite, func(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
		if len(payload) != 1+ids.FileKeyLength || descriptionDetail(payload[0]) > withHashState {
			return nil, fmt.Errorf("description request of length %d has an invalid length or detail", len(payload))
		}
		description, err := d.describeLocally(ctx, ids.FileKey(payload[1:]), descriptionDetail(payload[0]))
		return description.encodeDescription(), err
	})
	d.options.Transport.Handle(methodCacheDescription, transport.ScopeSite, func(request *transport.Request) {
		description, err := decodeDescription(request.Payload[min(len(request.Payload), ids.FileKeyLength):])
		if err == nil {
			d.cache.Add(ids.FileKey(request.Payload), description)
		}
		request.Answer(nil, err)
	})
}

// selectNode gives the same result on all nodes that agree on which nodes are healthy.
func (d *describer) selectNode(key ids.FileKey) ids.NodeID {
	for _, node := range d.quorum.getFileNodes(key.GetGroup()) {
		if d.selector.isPreferred(node) {
			return node
		}
	}
	return d.self
}

// publishDescription takes the digest of a verified file. It does not block.
func (d *describer) publishDescription(key ids.FileKey, digest *fileDigest) {
	if digest.size < pack.MinBaseSize || !d.SupportsDerivedFiles() {
		return
	}
	if node := d.selectNode(key); node == d.self {
		d.cache.Add(key, digest.getDescription())
	} else {
		_ = d.options.Transport.Send(node, transport.ChannelRequest, methodCacheDescription, key[:], digest.getDescription().encodeDescription()) // A loss costs a read.
	}
}

func (d *describer) findCached(key ids.FileKey, detail descriptionDetail) (fileDescription, bool) {
	description, isFound := d.cache.Get(key)
	return description, isFound && (detail == withFingerprint || len(description.hashState) > 0)
}

// describeFile may succeed for a file that no longer exists.
func (d *describer) describeFile(ctx context.Context, key ids.FileKey, detail descriptionDetail) (fileDescription, error) {
	node := d.selectNode(key)
	if _, isCached := d.findCached(key, detail); !isCached && node != d.self {
		message := transfer.Message{Node: node, Channel: transport.ChannelRequest, Method: methodDescribe, Timeout: siteReadTimeout}
		reply, _ := d.links.BeginCall(message, []byte{byte(detail)}, key[:]).WaitForReply(ctx) // An error leaves no reply to decode.
		if description, err := decodeDescription(reply); err == nil {
			d.cache.Add(key, description)
		}
	}
	return d.describeLocally(ctx, key, detail)
}

func (d *describer) describeLocally(ctx context.Context, key ids.FileKey, detail descriptionDetail) (fileDescription, error) {
	for ctx.Err() == nil {
		if description, isCached := d.findCached(key, detail); isCached {
			return description, nil
		}
		computation := d.startFlight(&d.computations[detail], key, func(ctx context.Context, state *flight) error {
			if detail == withFingerprint {
				return d.cacheFingerprint(ctx, key)
			}
			return d.cacheHashState(ctx, key, state)
		})
		if err := computation.waitUntilFinished(ctx); err != nil {
			return fileDescription{}, err
		}
	}
	return fileDescription{}, ctx.Err()
}

func (d *describer) cacheFingerprint(ctx context.Context, key ids.FileKey) error {
	read := newChunkRead(key, 0)
	if d.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{read}); !read.answer.isHeld() {
		return newFileUnavailableError(key, nil)
	}
	d.cache.ContainsOrAdd(key, fileDescription{size: int64(read.answer), fingerprint: ComputeFingerprint(read.data)})
	return nil
}

func (d *describer) cacheHashState(ctx context.Context, key ids.FileKey, state *flight) error {
	digest := newFileDigest()
	// A read from the peer site would make a missing base cross the link twice.
	readChunk := func(ctx context.Context, read *chunkRead) error {
		d.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{read})
		return nil
	}
	err := forEachChunk(ctx, key, state.observeReads(readChunk), digest.addChunk)
	if err != nil || digest.getHash() != key.GetHash() {
		return newFileUnavailableError(key, err)
	}
	d.cache.Add(key, digest.getDescription())
	return nil
}

// forEachChunk passes the chunks of a file to consume, which may retain them.
func forEachChunk(ctx context.Context, key ids.FileKey, source chunkSource, consume func([]byte) error) error {
	for index, chunkCount := 0, 1; index < chunkCount; index++ {
		read := newChunkRead(key, index)
		if err := source(ctx, read); err != nil || !read.answer.isHeld() {
			return newFileUnavailableError(key, err)
		}
		if err := consume(read.data); err != nil {
			return err
		}
		progress.ReportFile(ctx, int64(read.answer))
		chunkCount = pack.GetChunkCount(int64(read.answer))
	}
	return nil
}
