package archiver

import (
	"context"
	"encoding/json"
	"errors"
	"time"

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

// nodeCall has one field set.
type nodeCall struct {
	// Proposed asks whether the node can read the identity of that attachment.
	Proposed *sitearchive.Attachment `json:"proposed,omitempty"`
	// AdoptedArchiveID asks for the adoption of each led shard.
	AdoptedArchiveID uint64 `json:"adopted_archive_id,omitempty"`
	// ConfirmsLoss makes each led shard forget its former archive.
	ConfirmsLoss bool `json:"confirms_loss,omitempty"`
}

type nodeReply struct {
	CompletedShards []ids.Shard `json:"completed_shards,omitempty"`
	Error           string      `json:"error,omitempty"`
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
		var err error
		if reply.CompletedShards, err = s.serveNodeCall(ctx, call); err != nil {
			reply.Error = err.Error()
		}
		request.Answer(json.Marshal(reply))
	})
}

func (s *Service) serveNodeCall(ctx context.Context, call nodeCall) (completed []ids.Shard, err error) {
	if call.Proposed != nil {
		archive, err := s.options.Archives.OpenArchive(*call.Proposed)
		if err != nil {
			return nil, err
		}
		return nil, runUntilCanceled(ctx, archive.CheckIdentity)
	}
	summaries, _ := s.options.Shards.GetSummaries(ctx) // The caller asks again for the shards that are missing.
	for _, summary := range summaries {
		id, isComplete := ids.Shard(summary.Shard), true
		if !call.ConfirmsLoss {
			var failure error
			isComplete, failure = s.pollAdoption(id, call.AdoptedArchiveID, summary.Header)
			err = errors.Join(err, failure)
		} else if summary.Header.GetFormerArchiveId() != 0 {
			isComplete = s.options.Shards.CommitArchiveChange(ctx, id, &shard.ArchiveChange{ConfirmsArchiveLoss: true}) == nil
		}
		if isComplete {
			completed = append(completed, id)
		}
	}
	return completed, err
}
