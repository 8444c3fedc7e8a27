package coordinator

// Announcements let the leaders of both sites start their file lookups before a step reaches them. No result depends
// on one. See journal/serial-path.md.

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
)

// minAnnouncedSize applies to a request with many files, which the gate would look up in one batch.
const minAnnouncedSize = 16 << 10

// announceStagedFile announces a signature with its first file, and otherwise returns 0.
func (s *EnvelopeService) announceStagedFile(target storeapi.StageTarget, file ids.FileInfo, isRequestComplete bool) (announcementID uint64) {
	if target.Key == (ids.EnvelopeKey{}) {
		target.Key = s.newCreateKey(file.Key.GetTenant(), target.Request, 0)
	}
	if file.Size >= minAnnouncedSize || len(target.Request.Files) <= maxPrefetchedFileCount {
		s.options.Shards.Announcer.AnnounceFile(s.getShard(target.Key), file.Key, file.Size <= blob.MaxSimultaneousSize)
	}
	if target.PrecedingBytes > 0 {
		return 0
	}
	return s.announceSignatureOnce(target.Key, target.Request, nil, isRequestComplete)
}

// announceSignatureOnce returns the value for shard.Operation.AnnouncementId. A request without files has no wait that a check could overlap.
func (s *EnvelopeService) announceSignatureOnce(key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile, isRequestComplete bool) (announcementID uint64) {
	if !shard.IsSignature(request.Type) || len(request.Files) == 0 {
		return 0
	}
	if len(staged) > 0 {
		transfer, _ := staged[0].Transfer.(stagedTransfer)
		return transfer.announcementID
	}
	return s.options.Shards.Announcer.AnnounceSignature(s.getShard(key), key, request.Type, isRequestComplete)
}

// announceReferencedFiles starts the pins of the files that request names only by hash, on this node and at the peer site.
func (s *EnvelopeService) announceReferencedFiles(key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile) {
	if len(request.Files) > maxPrefetchedFileCount {
		return
	}
	var referenced []ids.FileInfo
	for _, file := range request.Files {
		fileKey := ids.NewFileKey(key.GetTenant(), ids.Hash(file.Sha256))
		if !slices.ContainsFunc(staged, func(candidate storeapi.StagedFile) bool { return candidate.Key == fileKey }) {
			referenced = append(referenced, ids.FileInfo{Key: fileKey, Size: blob.UnknownSize})
			s.options.Shards.Announcer.AnnounceFile(s.getShard(key), fileKey, true)
		}
	}
	s.options.Files.Resolver.PrefetchPins(referenced, request.ComputeCheckID(key))
}
