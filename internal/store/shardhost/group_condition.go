package shardhost

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// groupCondition keeps a group that the caller's site map has replaced from answering, although its replicas may not know
// that yet. The zero value admits every group.
type groupCondition struct{ bootstrapID, minGeneration uint64 }

func (h *Host) getGroupCondition(id ids.Shard) groupCondition {
	siteMap := h.options.GetMap()
	if siteMap == nil {
		return groupCondition{}
	}
	return groupCondition{siteMap.GetBootstrapID(), siteMap.GetMinGeneration(id)}
}

func (h *Host) meetsGroupCondition(hosted *hostedReplica, condition groupCondition) bool {
	return condition == groupCondition{} || condition.bootstrapID == h.getGroupCondition(hosted.shard).bootstrapID && hosted.group.GetGeneration() >= condition.minGeneration
}

func (c groupCondition) encodeAsCall() []byte {
	encoded, _ := (&shard.Call{BootstrapId: c.bootstrapID, MinGeneration: c.minGeneration}).MarshalVT() // It cannot fail.
	return encoded
}

// takeGroupCondition removes the condition from a call that this node has decoded.
func takeGroupCondition(call *shard.Call) groupCondition {
	condition := groupCondition{call.BootstrapId, call.MinGeneration}
	call.BootstrapId, call.MinGeneration = 0, 0
	return condition
}
