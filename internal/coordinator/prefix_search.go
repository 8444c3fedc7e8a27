package coordinator

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/blob"
	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/iobuffer"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/shard"
	"serafin.example/store/internal/shardhost"
)

const (
	// maxSearchWait bounds what a slow node adds to an upload, which then crosses the link whole.
	maxSearchWait = 20 * time.Millisecond
	// searchTimeout ends a search for which no upload waits anymore.
	searchTimeout = time.Second
	// maxAwaitedMisses is the number of consecutive empty results after which a tenant's uploads no longer wait.
	maxAwaitedMisses = 16
)

// prefixSearch finds the files of an envelope that may be a prefix of a file which arrives whole with an action.
type prefixSearch struct {
	shardCount int
	shards     *shardhost.Host
	uploader   *blob.Uploader
	// missCounts holds the consecutive empty results, by the first byte of the tenant.
	missCounts [256]atomic.Int64
}

// uploadFile stores the file of request, which target lists, without a prefix that the envelope already has.
func (s *prefixSearch) uploadFile(ctx context.Context, target service.StageTarget, request blob.UploadRequest) (*blob.Upload, error) {
	buffer := iobuffer.Allocate(pack.MinBaseSize + 1)
	defer iobuffer.Free(buffer)
	head, err := iobuffer.AppendToCapacity(slices.Clip(buffer)[:0], request.Body)
	if err != nil {
		return nil, err
	}
	if request.Body = io.MultiReader(bytes.NewReader(head), request.Body); len(head) > pack.MinBaseSize {
		files := target.Request.Files
		listed := files[slices.IndexFunc(files, func(file *envelope.File) bool { return ids.Hash(file.Sha256) == *request.ExpectedHash })]
		// The search may outlive the request, which changes listed.
		file := &envelope.File{Name: listed.Name, Sha256: listed.Sha256, Replaces: listed.Replaces}
		request.PrefixCandidates = s.waitForCandidates(target.Key, file, blob.ComputeFingerprint(head))
	}
	return s.uploader.Upload(ctx, request)
}

// waitForCandidates starts a search even if it does not wait, so that one match ends a series of misses.
func (s *prefixSearch) waitForCandidates(key ids.EnvelopeKey, file *envelope.File, fingerprint blob.Fingerprint) []ids.FileInfo {
	missCount, results := &s.missCounts[key.GetTenant()[0]], make(chan []ids.FileInfo, 1)
	go func() {
		candidates := s.findCandidates(key, file, fingerprint)
		if results <- candidates; len(candidates) > 0 {
			missCount.Store(0)
		} else {
			missCount.Add(1)
		}
	}()
	if missCount.Load() >= maxAwaitedMisses {
		return nil
	}
	select {
	case candidates := <-results:
		return candidates
	case <-time.After(maxSearchWait):
		return nil
	}
}

func (s *prefixSearch) findCandidates(key ids.EnvelopeKey, file *envelope.File, fingerprint blob.Fingerprint) []ids.FileInfo {
	ctx, cancel := context.WithTimeout(context.Background(), searchTimeout)
	defer cancel()
	replies := make(chan *shard.Reply, 1)
	call := &shard.Call{FileRequest: &shard.FileRequest{EnvelopeKey: key[:], NewFile: file}}
	s.shards.StartCall(key.GetID().GetShard(s.shardCount), call, searchTimeout, func(reply *shard.Reply, _ error) { replies <- reply })
	var keys []ids.FileKey
	for _, hash := range (<-replies).GetFileReply().GetBaseHashes() {
		if len(hash) == len(ids.Hash{}) {
			keys = append(keys, ids.NewFileKey(key.GetTenant(), ids.Hash(hash)))
		}
	}
	return s.uploader.SelectPrefixCandidates(ctx, keys, fingerprint)
}
