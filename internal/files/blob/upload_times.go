package blob

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// A repeated upload renews the grace period on any two nodes of a list, and cleanup relies on finding one
// of them. So a node passes its upload times to the replicas before it deletes its copies or leaves the list.

// renewFiles lowers the age of each held file to at most the listed one.
func (r *LocalReplica) renewFiles(files []*ListedFile) error {
	copies, now := make([]pack.Copy, len(files)), r.options.Packs.GetTime()
	for index, file := range files {
		if len(file.Key) != ids.FileKeyLength {
			return fmt.Errorf("key %d of a renewal has %d bytes, expected %d", index, len(file.Key), ids.FileKeyLength)
		}
		copies[index] = pack.Copy{Key: ids.FileKey(file.Key), Info: pack.Info{UploadTime: now.Add(-max(file.getAge(), 0))}}
		if r.tombstones.removeKey(copies[index].Key) {
			copies[index].UploadTime = now // Only a change of the time invalidates the stored tombstone.
		}
	}
	return r.options.Packs.RenewFiles(copies)
}

// renewHeldFiles restarts the grace period of those of keys that this node holds.
func (r *LocalReplica) renewHeldFiles(keys []ids.FileKey) error {
	var held []*ListedFile
	for _, key := range keys {
		if _, err := r.options.Packs.Stat(key); !errors.Is(err, pack.ErrNotFound) {
			held = append(held, &ListedFile{Key: key[:]})
		}
	}
	if len(held) == 0 {
		return nil
	}
	return r.renewFiles(held)
}

func (r *LocalReplica) serveRenewal(_ context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	var request GroupDifference
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	return nil, r.renewFiles(request.Files)
}

// pushUploadTimes passes this node's upload times of files to the replicas that hold them.
func (r *Repairer) pushUploadTimes(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo) error {
	request, packs := &GroupDifference{}, r.options.Packs
	for _, file := range files {
		if info, err := packs.Stat(file.Key); err == nil {
			request.Files = append(request.Files, &ListedFile{Key: file.Key[:], AgeMilliseconds: packs.GetTime().Sub(info.UploadTime).Milliseconds()})
		}
	}
	for index := 0; index < len(replicas) && len(request.Files) > 0; index++ {
		if err := r.callNode(ctx, replicas[index], transport.ChannelBulkBacklog, methodRenew, request, &SummaryList{}); err != nil {
			return err
		}
	}
	return nil
}

// pullUploadTimes takes over the upload times of a source that has left the list. The others hand theirs off after the move.
func (r *Repairer) pullUploadTimes(ctx context.Context, pass copyPass, source ids.NodeID) error {
	if !slices.Contains(pass.placement.Former, source) {
		return nil
	}
	// Every bucket that has files differs from an empty summary.
	emptySummaries := slices.Repeat([]*SetSummary{{}}, pack.BucketCount)
	for keys, hasMore := getGroupRange(pass.group), true; hasMore; {
		query := &GroupQuery{Group: uint32(pass.group), Buckets: math.MaxUint64, Summaries: emptySummaries, ListStart: keys.start[:]}
		differences, err := callComparison(ctx, r.environment, source, &ComparisonRequest{Queries: []*GroupQuery{query}})
		if err != nil {
			return err
		}
		files := differences[0].Files
		if err := r.renewUndeletedFiles(ctx, files); err != nil {
			return err
		}
		hasMore = len(files) == comparisonPageSize && keys.skipThrough(ids.FileKey(files[len(files)-1].Key))
	}
	return nil
}

// renewUndeletedFiles is renewFiles, but keeps the tombstones that no later upload has superseded.
func (r *Repairer) renewUndeletedFiles(ctx context.Context, files []*ListedFile) error {
	var deleted []ids.FileInfo
	for _, key := range getListedKeys(files) {
		if r.local.tombstones.hasKey(key) {
			deleted = append(deleted, ids.FileInfo{Key: key})
		}
	}
	states, err := r.findRevivedFiles(ctx, deleted)
	if err != nil {
		return err
	}
	return r.local.renewFiles(slices.DeleteFunc(slices.Clone(files), func(file *ListedFile) bool { return states[ids.FileKey(file.Key)] == deletionEffective }))
}
