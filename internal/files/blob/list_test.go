package blob

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/nodehealth/nodehealthtest"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

func TestInconclusiveListIsRepeated(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, replicaCount)
	c.waitForAuthority()
	members, file := c.siteNodes[ids.SiteA], c.newFile(smallSize)
	c.putCopies(file, members...)
	c.killNode(members[2])
	c.stopNode(members[1])
	network := c.network.StartTransport(members[1])
	transfer.NewLinks(transfer.Options{Health: nodehealth.New(0, nodehealthtest.Liveness{}), Transport: network})
	var callCount atomic.Int32
	network.Handle(methodList, transport.ScopeCluster, func(request *transport.Request) {
		reply := ListReply{NegativeAnswer: int64(answerAbsent)}
		if callCount.Add(1) == 1 {
			// A member gives this answer while it reads a file of the group.
			reply.NegativeAnswer = int64(answerMissing)
		}
		encoded, _ := reply.MarshalVT()
		request.Reply(encoded)
	})
	node := c.nodes[members[0]]
	c.waitUntil(func(t *assert.CollectT) {
		require.True(t, node.transport.PrepareConnection(members[1], transport.ChannelBulkBacklog))
	})
	listed, err := node.Quorum.ListGroup(c.ctx, file.Key.GetGroup(), nil, 1)
	require.NoError(t, err)
	require.Equal(t, getInfos(file), listed)
}
