package shard

// A survey calls all shards of a site with one message per node, and confirms their leaders itself. See journal/site-surveys.md.

// HandleSurveyCall is HandleCall for a list, its preview, a read of the feed or a probe. The caller must discard the reply
// unless it finds that the group had no later leader when its own request arrived.
func (r *Replica) HandleSurveyCall(call *Call, reply func(*Reply)) {
	l := r.leader
	if l == nil {
		reply(&Reply{IsRefused: true})
		return
	}
	l.now = l.environment.GetTime()
	switch operations := call.Operations.GetOperations(); {
	case call.IsProbe && l.peer.observeReport(call.Report):
		l.lease.answerProbe(l.trackPeerCall(reply))
	case call.ListPreview.isValid():
		reply(l.previewList(call.ListPreview))
	case call.FeedRequest != nil && call.FeedRequest.isValid() && call.FeedRequest.Mode == FeedMode_FEED_MODE_READ:
		l.feed.serveAsLeader(call.FeedRequest, l.confirmBeforeReply(l.calls.trackCall(reply)))
	case len(operations) == 1 && operations[0].GetKind() == OperationKind_OPERATION_KIND_LIST:
		l.operations.startOperations(call.Operations, callerEvidence{isSurveyed: true, lease: l.lease.acceptRelayedLease(call.ProbeReply)}, reply)
	default:
		reply(&Reply{IsRefused: true})
	}
}

// previewList omits the report if this leader would send no probe.
func (l *leader) previewList(query *ListQuery) *Reply {
	reply := &Reply{}
	if !l.peer.isGone() && l.confirmer.canExchange() {
		reply.Report = l.peer.newReport()
	}
	positions, _ := scanListRows(l.machine.storage, query)
	for index := range positions {
		reply.ListPositions = append(reply.ListPositions, positions[index][:])
	}
	return reply
}

// acceptRelayedLease returns reply if it has a complete lease of the peer's current group, and otherwise nil.
func (s *peerLease) acceptRelayedLease(reply *Reply) *Reply {
	if !reply.GetHasLease() || !s.peer.observeReport(reply.Report) || reply.IsLeasePartial {
		return nil
	}
	s.requireMirrorPosition(reply.Report)
	return reply
}

// hasRelayedLease reports whether a survey has obtained a valid lease for o alone.
func (s *peerLease) hasRelayedLease(o *operation) bool {
	return o.relayedLease != nil && s.canUseLease(o.relayedLease.Report.DetachNumber)
}
