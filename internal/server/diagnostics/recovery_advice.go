package diagnostics

import (
	"slices"
	"strings"
)

// AwaitsRecovery reports whether a node or shard of the site waits for disks, or names `serafin site recover` as its wait.
func (s *SiteReport) AwaitsRecovery() bool {
	const command = "serafin site recover"
	return strings.Contains(s.ShardDoubt, command) || slices.ContainsFunc(s.Nodes, func(node NodeReport) bool {
		return len(node.AwaitedDisks) > 0 || node.State == NodeNotAdmitted && strings.Contains(node.NotReadyReason, command)
	})
}
