package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOutboxMergesOnlyConsecutiveMessagesOfOneRoute(t *testing.T) {
	newAppend := func(term, index uint64) *WireMessage {
		return &WireMessage{Type: int32(raftpb.MsgApp), Term: term, Index: index, Commit: index, Entries: []*LogEntry{{Term: term}}}
	}
	newResponse := func(index uint64, isRejection bool) *WireMessage {
		return &WireMessage{Type: int32(raftpb.MsgAppResp), Term: 3, Index: index, Reject: isRejection}
	}
	var box outbox
	for _, routed := range []routedMessage{
		{node1, newAppend(2, 5)}, {node2, newAppend(2, 6)}, {node1, newAppend(2, 6)}, {node1, newAppend(2, 8)}, {node1, newAppend(3, 9)},
		{node1, newResponse(4, false)}, {node1, newResponse(6, false)}, {node1, newResponse(9, true)}, {node1, newResponse(7, false)},
	} {
		box.add(routed)
	}
	merged := newAppend(2, 5)
	merged.Commit, merged.Entries = 6, []*LogEntry{{Term: 2}, {Term: 2}}
	require.Equal(t, []routedMessage{
		{node1, merged}, {node2, newAppend(2, 6)}, {node1, newAppend(2, 8)}, {node1, newAppend(3, 9)},
		{node1, newResponse(6, false)}, {node1, newResponse(9, true)}, {node1, newResponse(7, false)},
	}, box.messages)
}
