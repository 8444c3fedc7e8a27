package shardhost

import (
	"errors"
	"fmt"
	"sync"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// maxSurveyReplySize bounds the payloads in one node's reply. It omits the shards that do not fit.
const maxSurveyReplySize = 512 << 10

// nodeSurvey collects the replies of one node's leaders.
type nodeSurvey struct {
	mutex sync.Mutex
	// request is nil once it is answered.
	request      *transport.Request
	reply        *SurveyMessage
	timer        *eventloop.Timer
	pendingCount int
	payloadSize  int
}

// finishShard takes nil for a shard that this node cannot answer for.
func (s *nodeSurvey) finishShard(entry *SurveyEntry) {
	s.mutex.Lock()
	if size := s.payloadSize + len(entry.GetPayload()); entry != nil && size <= maxSurveyReplySize {
		s.reply.Entries, s.payloadSize = append(s.reply.Entries, entry), size
	}
	s.pendingCount--
	isLast := s.pendingCount == 0
	s.mutex.Unlock()
	if isLast {
		s.timer.Stop()
		s.sendReply()
	}
}

func (s *nodeSurvey) sendReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.request != nil {
		s.request.Answer(s.reply.MarshalVT())
		s.request = nil
	}
}

// ReportTerms returns the results of multiraft.Group.ReportTerm for this node's shards.
func (h *Host) ReportTerms() (reports []*multiraft.TermReport) {
	for _, hosted := range h.listReplicas() {
		if report := hosted.group.ReportTerm(); report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

func (h *Host) decodeSurveyRequest(payload []byte) ([]*SurveyEntry, error) {
	var message SurveyMessage
	if err := message.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode survey: %w", err)
	}
	if count := len(message.Entries); count == 0 || count > h.options.ShardCount {
		return nil, fmt.Errorf("survey has %d calls; expected 1 to %d", count, h.options.ShardCount)
	}
	for _, entry := range message.Entries {
		if int(entry.Shard) >= h.options.ShardCount {
			return nil, fmt.Errorf("survey names shard %d of %d", entry.Shard, h.options.ShardCount)
		}
	}
	return message.Entries, nil
}

func (h *Host) handleNodeSurvey(request *transport.Request) {
	entries, err := h.decodeSurveyRequest(request.Payload)
	if err == nil && h.options.Transport.IsIsolated() {
		// The transport's fence does not see a relayed probe.
		err = errors.New("the site is fenced")
	}
	if err != nil {
		request.Fail(err)
		return
	}
	survey := &nodeSurvey{request: request, reply: &SurveyMessage{Terms: h.ReportTerms()}, pendingCount: len(entries)}
	survey.timer = eventloop.AfterFunc(SurveyShardTimeout, survey.sendReply)
	for _, entry := range entries {
		hosted := h.findReplica(ids.Shard(entry.Shard))
		if hosted == nil || hosted.group.GetLeader() != h.router.self || !hosted.group.Do(func() { hosted.serveSurveyEntry(entry, survey.finishShard) }) {
			survey.finishShard(nil)
		}
	}
}

func (r *hostedReplica) serveSurveyEntry(entry *SurveyEntry, done func(*SurveyEntry)) {
	call, claim := new(shard.Call), r.group.ClaimLeadership()
	if claim == nil || call.UnmarshalVTUnsafe(entry.Payload) != nil {
		done(nil)
		return
	}
	r.replica.HandleSurveyCall(call, func(reply *shard.Reply) {
		payload, _ := reply.MarshalVT() // It cannot fail.
		done(&SurveyEntry{Shard: entry.Shard, Payload: payload, Claim: claim})
	})
}

func (h *Host) handleSiteSurvey(request *transport.Request) {
	go func() { request.Answer(h.relayProbes(request.Payload)) }()
}

func (h *Host) relayProbes(payload []byte) ([]byte, error) {
	entries, err := h.decodeSurveyRequest(payload)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if call := new(shard.Call); call.UnmarshalVTUnsafe(entry.Payload) != nil || call.SizeVT() != (&shard.Call{IsProbe: true, Report: call.Report}).SizeVT() || !call.IsProbe {
			return nil, fmt.Errorf("the survey's call of shard %d is not a probe", entry.Shard)
		}
	}
	h.options.Recovery.Declaration.observePeerSite()
	return (&SurveyMessage{Entries: h.surveySite(h.ctx, entries)}).MarshalVT()
}
