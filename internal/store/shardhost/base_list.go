package shardhost

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/net/transport"
)

// methodListBases takes a shard (4 bytes) and an envelope key, and returns concatenated ids.FileInfo values. It needs cluster version 5.
const methodListBases = transport.MethodShardListBases

// ListBases calls done once, within blob.BaseListTimeout, with the result of shard.Replica.ListBases on this
// site's leader. Any failure gives an empty list. Neither function may block.
func (a *FileAnnouncer) ListBases(id ids.Shard, key ids.EnvelopeKey, done func([]ids.FileInfo)) {
	var once sync.Once
	timer := eventloop.AfterFunc(blob.BaseListTimeout, func() { once.Do(func() { done(nil) }) })
	finish := func(files []ids.FileInfo) {
		timer.Stop()
		once.Do(func() { done(files) })
	}
	switch leader := a.chooseLeader(a.router.self.GetSite(), id); leader {
	case 0:
		finish(nil)
	case a.router.self:
		a.listLocalBases(id, key, finish)
	default:
		a.router.host.options.Transport.StartCall(leader, transport.ChannelRequest, methodListBases, time.Second, func(reply []byte, _ error) {
			files := make([]ids.FileInfo, len(reply)/binary.Size(ids.FileInfo{}))
			_, _ = binary.Decode(reply, binary.BigEndian, files) // reply is long enough.
			finish(files)
		}, binary.BigEndian.AppendUint32(nil, uint32(id)), key[:])
	}
}

func (a *FileAnnouncer) listLocalBases(id ids.Shard, key ids.EnvelopeKey, done func([]ids.FileInfo)) {
	if hosted := a.router.host.findReplica(id); hosted != nil {
		hosted.runTask(func() { done(hosted.replica.ListBases(key)) })
	} else {
		done(nil)
	}
}

func (a *FileAnnouncer) handleListBases(request *transport.Request) {
	id, key, isValid := a.cutShard(request.Payload, ids.EnvelopeKeyLength)
	if !isValid {
		request.Fail(fmt.Errorf("request of %d bytes names no shard and envelope", len(request.Payload)))
		return
	}
	a.listLocalBases(id, ids.EnvelopeKey(key), func(files []ids.FileInfo) { request.Answer(binary.Append(nil, binary.BigEndian, files)) })
}
