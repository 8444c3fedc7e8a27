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
	if err := r.checkNoRecentStall(); err != nil {
		return err
	}
	for index, file := range files {
		if len(file.Key) != ids.FileKeyLength {
			return fmt.Errorf("key %d of a renewal has %d bytes, expected %d", index, len(file.Key), ids.FileKeyLength)
		}
		origin := r.getStoredOrigin(pack.Origin(min(file.Origin, uint32(pack.OriginDeleted))))
		copies[index] = pack.Copy{Key: ids.FileKey(file.Key), Info: pack.Info{UploadTime: now.Add(-max(file.getAge(), 0)), Origin: origin}}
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

// pushUploadTimes passes this node's upload times of files to the replicas that hold them. A deleted file has none.
func (r *Repairer) pushUploadTimes(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo, origins originTable) error {
	request, packs := &GroupDifference{}, r.options.Packs
	for _, file := range files {
		if info, err := packs.Stat(file.Key); err == nil && origins[file.Key] != pack.OriginDeleted {
			age := packs.GetTime().Sub(info.UploadTime)
			request.Files = append(request.Files, &ListedFile{Key: file.Key[:], AgeMilliseconds: age.Milliseconds(), Origin: uint32(origins[file.Key])})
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
		if err := r.renewUndeletedFiles(ctx, source, files); err != nil {
			return err
		}
		hasMore = len(files) == comparisonPageSize && keys.skipThrough(ids.FileKey(files[len(files)-1].Key))
	}
	return nil
}

// renewUndeletedFiles is renewFiles for the list of source, a former member. It fails if a file is unproven without
// the answer of source, whose copy may be the only proof of an upload and is not asked for after a removal.
func (r *Repairer) renewUndeletedFiles(ctx context.Context, source ids.NodeID, files []*ListedFile) error {
	locations, err := r.quorum.collectEvidence(ctx, getListedKeys(files))
	if err != nil {
		return err
	}
	var renewals []*ListedFile
	for index, file := range files {
		origin := locations[index].getExistence().getCopyOrigin()
		if !origin.IsConfirmed() && !locations[index].hasAnswerFrom(source) {
			return fmt.Errorf("node %s has not described its copy of file %s", source, ids.FileKey(file.Key).GetHash())
		}
		if origin != pack.OriginDeleted {
			renewals = append(renewals, &ListedFile{Key: file.Key, AgeMilliseconds: file.AgeMilliseconds, Origin: uint32(origin)})
		}
	}
	return r.local.renewFiles(renewals)
}
