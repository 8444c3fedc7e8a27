package sitemap

// This file decides when a site can do without the files of a node that is down. docs/deployment.md has the rules.

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// downtime is what this process has seen of a node that is down.
type downtime struct {
	// startTime is not before the node's failure.
	startTime time.Time
	// wasSeenUp is false if all other nodes may have restarted, on any disks, since the node's files were copied.
	wasSeenUp bool
	// hasOutlastedGracePeriod means that no upload which only the node holds has to be kept without a reference.
	hasOutlastedGracePeriod bool
}

// fileEvidence holds the results of Options.IsPeerComplete and Options.CheckFileAudit. False means unknown.
type fileEvidence struct {
	isPeerComplete bool
	// auditedNodes holds the result of listNodesAwaitingAudit if the audit was clean, so no referenced file needs them.
	auditedNodes []ids.NodeID
}

// needsPeerEvidence reports whether the switch of a file group may depend on fileEvidence.isPeerComplete.
func (input repairInput) needsPeerEvidence() bool {
	return slices.ContainsFunc(input.current.Files.Groups, func(group *FileGroupRecord) bool {
		return len(group.Next) > 0 && len(group.Nodes)-countNodesIn(convertNodes[ids.NodeID](group.Nodes), input.expiredNodes) < placement.FileWriteQuorum
	})
}

// listNodesAwaitingAudit returns the members for which only a clean audit is missing, and the time after which that must begin.
func (input repairInput) listNodesAwaitingAudit() (nodes []ids.NodeID, notBefore time.Time) {
	copyingNodes, vacatedNodes := input.current.getCopyingNodes(), input.current.listVacatedNodes()
	for _, member := range input.current.Members {
		node := ids.NodeID(member.Node)
		down, isVacated := input.downtimes[node], slices.Contains(vacatedNodes, node)
		areUploadsCopied := down.wasSeenUp && !member.HasUncopiedFiles && len(member.StrayGroups) == 0
		switch {
		case slices.Contains(input.upNodes, node) && member.HasUncopiedFiles:
		case !slices.Contains(input.expiredNodes, node) || member.AreFilesGivenUp:
			continue
		case isVacated && areUploadsCopied:
		case down.hasOutlastedGracePeriod && (isVacated || slices.Contains(copyingNodes, node)):
		default:
			continue
		}
		if nodes = append(nodes, node); down.startTime.After(notBefore) {
			notBefore = down.startTime
		}
	}
	return nodes, notBefore
}

// selectNodesWithoutLastCopies returns those of removableNodes whose files the site does not need.
func (input repairInput) selectNodesWithoutLastCopies() []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(input.removableNodes), func(node ids.NodeID) bool {
		member := input.current.findMember(node)
		if slices.Contains(input.upNodes, node) {
			return member.GetHasUncopiedFiles()
		}
		return !member.GetAreFilesGivenUp() && !slices.Contains(input.fileEvidence.auditedNodes, node)
	})
}
