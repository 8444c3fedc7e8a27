package archiver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	// methodCallNode takes a nodeCall and returns a nodeReply, both as JSON.
	methodCallNode  = transport.MethodArchiverCallNode
	nodeCallTimeout = 2500 * time.Millisecond
	// nodeWorkTimeout leaves time for the reply.
	nodeWorkTimeout = 2 * time.Second
)

// nodeCall asks for one thing.
type nodeCall struct {
	// Proposed asks whether the node can read the identity of that attachment.
	Proposed *sitearchive.Attachment `json:"proposed,omitempty"`
	// ProbeKey, with Proposed, names an object that the node must read, and the prefix of one that it must write.
	ProbeKey string `json:"probe_key,omitempty"`
	// ListsFormerArchives asks for nodeReply.FormerArchives.
	ListsFormerArchives bool `json:"lists_former_archives,omitempty"`
	// AdoptedArchiveID asks for the adoption of each led shard.
	AdoptedArchiveID uint64 `json:"adopted_archive_id,omitempty"`
	// AcceptsUnreadableFiles is false from release 0.3, which ignores nodeReply.UnreadableFiles.
	AcceptsUnreadableFiles bool `json:"accepts_unreadable_files,omitempty"`
	// ConfirmsLoss makes each led shard forget its former archive.
	ConfirmsLoss bool `json:"confirms_loss,omitempty"`
}

type nodeReply struct {
	CompletedShards []ids.Shard `json:"completed_shards,omitempty"`
	// FormerArchives has an element for each led shard that is seeded.
	FormerArchives map[ids.Shard]formerArchive `json:"former_archives,omitempty"`
	// UnreadableFiles are the files of the envelopes whose bundles the completed adoptions could not read.
	UnreadableFiles []ids.FileKey `json:"unreadable_files,omitempty"`
	// Endpoint is that of nodeCall.Proposed at this node.
	Endpoint string `json:"endpoint,omitempty"`
	Error    string `json:"error,omitempty"`
}

// callNodes omits the nodes of this site that are down or do not answer.
func (s *Service) callNodes(ctx context.Context, call nodeCall) map[ids.NodeID]nodeReply {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	payload, _ := json.Marshal(call) // No field can fail.
	replies := map[ids.NodeID]nodeReply{}
	for node, encoded := range s.options.Transport.CallEach(ctx, s.options.SiteMap.GetMap().GetNodes(), s.options.IsUp, methodCallNode, payload) {
		var reply nodeReply
		if json.Unmarshal(encoded, &reply) == nil {
			replies[node] = reply
		}
	}
	return replies
}

func (s *Service) handleNodeCall(request *transport.Request) {
	var call nodeCall
	if err := json.Unmarshal(request.Payload, &call); err != nil {
		request.Fail(err)
		return
	}
	s.startWorker(func() {
		ctx, cancel := context.WithTimeout(s.lifetime, nodeWorkTimeout)
		defer cancel()
		var reply nodeReply
		err := s.serveNodeCall(ctx, call, &reply)
		request.Answer(encodeNodeReply(call, reply, err))
	})
}

// encodeNodeReply reports unreadable files as an error to a caller that would take them for absent. err may be nil.
func encodeNodeReply(call nodeCall, reply nodeReply, err error) ([]byte, error) {
	if err != nil {
		reply.Error = err.Error()
	} else if len(reply.UnreadableFiles) > 0 && !call.AcceptsUnreadableFiles {
		reply.Error = fmt.Sprintf("the store cannot read the bundles of %d files; repair it, or upgrade every node of the site", len(reply.UnreadableFiles))
	}
	return json.Marshal(reply)
}

func (s *Service) serveNodeCall(ctx context.Context, call nodeCall, reply *nodeReply) (err error) {
	if call.Proposed != nil {
		reply.Endpoint, err = objectstore.ReadEndpoint(call.Proposed.Location, call.Proposed.CredentialsFile)
		return cmp.Or(s.serveProbe(ctx, call), err)
	}
	summaries, _ := s.options.Shards.GetSummaries(ctx) // The caller asks again for the shards that are missing.
	if call.ListsFormerArchives {
		reply.FormerArchives = listFormerArchives(summaries, getIdentity(s.options.Archives.GetAttachment()))
		return nil
	}
	for _, summary := range summaries {
		id, isComplete := ids.Shard(summary.Shard), true
		if !call.ConfirmsLoss {
			walk, failure := s.pollAdoption(id, call.AdoptedArchiveID, summary.Header)
			if isComplete, err = walk != nil, errors.Join(err, failure); isComplete {
				reply.UnreadableFiles = append(reply.UnreadableFiles, walk.unreadableFiles...)
			}
		} else if summary.Header.GetFormerArchiveId() != 0 {
			isComplete = s.options.Shards.CommitArchiveChange(ctx, id, &shard.ArchiveChange{ConfirmsArchiveLoss: true}) == nil
		}
		if isComplete {
			reply.CompletedShards = append(reply.CompletedShards, id)
		}
	}
	return err
}

func getIdentity(attachment sitearchive.Attachment) shard.ArchiveIdentity {
	return shard.ArchiveIdentity{ID: attachment.ID, Generation: attachment.Generation, IsConfigured: attachment.IsConfigured}
}

func listFormerArchives(summaries []*shard.Summary, attached shard.ArchiveIdentity) map[ids.Shard]formerArchive {
	formerArchives := map[ids.Shard]formerArchive{}
	for _, summary := range summaries {
		if header := summary.Header; header.GetProtocol() != nil {
			former := formerArchive{ArchiveIdentity: header.GetFormerArchive(), IsAwaited: header.FindAwaitedArchiveID(attached) != 0}
			if former.ID == 0 && former.IsAwaited {
				former.ArchiveIdentity = header.GetAdoptedArchive()
			}
			formerArchives[ids.Shard(summary.Shard)] = former
		}
	}
	return formerArchives
}

// findFormerArchive asks each shard once. It prefers an archive that is awaited.
func (s *Service) findFormerArchive(ctx context.Context) (newest formerArchive) {
	hasAnswered := map[ids.Shard]bool{}
	for _, reply := range s.callNodes(ctx, nodeCall{ListsFormerArchives: true}) {
		for id, former := range reply.FormerArchives {
			hasAnswered[id] = true
			isNewer := former.ID != 0 && (newest.ID == 0 || former.Generation > newest.Generation)
			if former.IsAwaited && !newest.IsAwaited || former.IsAwaited == newest.IsAwaited && isNewer {
				newest = former
			}
		}
	}
	newest.isKnown = len(hasAnswered) == s.options.ShardCount
	return newest
}
