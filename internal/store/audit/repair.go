package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
)

const (
	repairBatchSize = 32
	// repairDuration ends a page early, so that its reply arrives within pageTimeout and the status shows its counts.
	repairDuration = 5 * time.Second
)

// fileRestorer is blob.Repairer.RestoreReferencedFiles.
type fileRestorer func(context.Context, []ids.FileInfo) ([]blob.RestoreOutcome, error)

// repairFiles restores the deficits of a page in ascending order. After deadline it ends the page with the running batch.
func (p *page) repairFiles(ctx context.Context, restoreFiles fileRestorer, deadline time.Time) (*PageReply, error) {
	reply := &PageReply{LastKey: p.last[:], Counts: &Counts{ReferencedCount: p.referencedCount, HasIncompleteIndex: p.hasIncompleteIndex}}
	for batch := range slices.Chunk(p.deficits, repairBatchSize) {
		files, err := p.resolveFiles(ctx, batch)
		if err != nil {
			return nil, err
		}
		outcomes, err := restoreFiles(ctx, files)
		if err != nil {
			return nil, err
		}
		for _, found := range batch {
			index := slices.IndexFunc(files, func(file ids.FileInfo) bool { return shard.ShortenFileKey(file.Key) == found.reference.GetFile() })
			if index < 0 {
				// The listed envelope is purged or archived, but another may list the file. The next pass decides.
				reply.Counts.UnrepairedCount++
			} else {
				reply.Counts.addOutcome(outcomes[index], found.copyCount)
			}
		}
		if last := batch[len(batch)-1]; !time.Now().Before(deadline) {
			reply.LastKey, reply.Counts.ReferencedCount = last.reference[:shard.ShortFileKeyLength], last.ordinal
			break
		}
	}
	return reply, nil
}

func (c *Counts) addOutcome(outcome blob.RestoreOutcome, copyCount int) {
	switch {
	case outcome == blob.RestoreSucceeded:
		c.RepairedCount++
	case outcome == blob.RestoreGivenUp:
	case outcome == blob.RestoreLost:
		c.LostCount++
	case copyCount == 0:
		c.MissingCount++
	default:
		c.UnrepairedCount++
	}
}

// resolveFiles omits the references that have been removed since they were listed. So each returned file was
// referenced both before and after the copies were listed, and cleanup cannot have deleted it.
func (p *page) resolveFiles(ctx context.Context, deficits []deficit) (files []ids.FileInfo, err error) {
	request := &ResolveRequest{}
	for _, found := range deficits {
		request.References = append(request.References, found.reference[:]...)
	}
	replies, err := p.site.resolveReferences(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, reply := range replies {
		if len(reply.FileKeys) != len(reply.Sizes)*ids.FileKeyLength {
			return nil, fmt.Errorf("reply has %d key bytes for %d sizes", len(reply.FileKeys), len(reply.Sizes))
		}
		for index, size := range reply.Sizes {
			files = append(files, ids.FileInfo{Key: ids.FileKey(reply.FileKeys[index*ids.FileKeyLength:]), Size: size})
		}
	}
	return files, checkShards(replies, p.shardCount)
}
