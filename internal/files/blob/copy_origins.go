package blob

// This file gives an origin to the copies that repair, moves and handoffs make.

import (
	"context"
	"log/slog"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// A write that is sent to no quorum is valid under any placement. Its placement version is copyPlacementVersion plus its origin.
const copyPlacementVersion = math.MaxUint64 - uint64(pack.OriginDeleted)

func (e *environment) getCopyStamp(origin pack.Origin) stamp {
	return stamp{e.options.GetEpoch(), copyPlacementVersion + uint64(origin)}
}

// getWriteOrigin returns the origin with which a write is stored.
func (e *environment) getWriteOrigin(sent stamp) pack.Origin {
	return e.getStoredOrigin(pack.Origin(max(sent.placementVersion, copyPlacementVersion) - copyPlacementVersion))
}

func (e *environment) getStoredOrigin(origin pack.Origin) pack.Origin {
	if !e.hasOrigins() {
		return pack.OriginUpload
	}
	return origin
}

// originTable maps files to the origin of their further copies and renewals.
type originTable map[ids.FileKey]pack.Origin

func newOriginTable(keys []ids.FileKey, locations []location) originTable {
	origins := make(originTable, len(locations))
	for index := range locations {
		origins[keys[index]] = locations[index].getExistence().getCopyOrigin()
	}
	return origins
}

// findCopyOrigins takes the peer site's proof for a file that may be a recent upload, which would otherwise lose its proof at this site
// for good. The copy that is inside its grace period keeps the cleanup of both sites from deleting such a file meanwhile.
func (r *Repairer) findCopyOrigins(ctx context.Context, keys []ids.FileKey) (originTable, error) {
	locations, err := r.quorum.collectEvidence(ctx, keys)
	if err != nil {
		return nil, err
	}
	origins := newOriginTable(keys, locations)
	var uncertainKeys []ids.FileKey
	for index, key := range keys {
		switch evidence := locations[index].evidence; {
		case origins[key] != pack.OriginUncertain:
		case evidence.hasUnmeasuredCopy:
			return nil, errAgeUnmeasured
		case evidence.mayHaveRecentUpload:
			uncertainKeys = append(uncertainKeys, key)
		}
	}
	peerCtx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	existences, _ := r.peer.fetchExistences(peerCtx, uncertainKeys) // An error leaves existenceUnknown.
	for index, key := range uncertainKeys {
		if existences[index] == existenceProven {
			origins[key] = pack.OriginConfirmed
		}
	}
	return origins, ctx.Err()
}

// handOffUnprovenFiles copies those of files to replicas that must not be written as an upload, and returns the others.
func (r *Repairer) handOffUnprovenFiles(ctx context.Context, replicas []ids.NodeID, files []ids.FileInfo) ([]ids.FileInfo, error) {
	origins, err := r.findCopyOrigins(ctx, getKeys(files))
	if err != nil {
		return nil, err
	}
	var writes errgroup.Group
	writes.SetLimit(maxLargeTransfers * replicaCount)
	isUnproven := func(file ids.FileInfo) bool { return !origins[file.Key].IsConfirmed() }
	for _, file := range files {
		for index := 0; index < len(replicas) && isUnproven(file); index++ {
			header := writeHeader{file.Key, r.getCopyStamp(origins[file.Key])}.encodeHeader()
			writes.Go(func() error {
				return r.downloader.copyLargeFile(ctx, file, batchSource(r.pullFromSelf).readChunk, func() transfer.Sink {
					return r.links.OpenStream(replicas[index], transport.ChannelBulkBacklog, header)
				})
			})
		}
	}
	if err := writes.Wait(); err != nil {
		slog.Debug("handoff of an unproven file failed", "error", err) // The next round finds the file.
	}
	return slices.DeleteFunc(slices.Clone(files), isUnproven), nil
}
