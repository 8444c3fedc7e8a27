package coordinator

import (
	"serafin.example/store/internal/domain/archiveapi"
)

// AddArchiveView takes the view of one node.
func (s *Summary) AddArchiveView(view archiveapi.NodeView) {
	s.ArchiveViews = append(s.ArchiveViews, &ArchiveView{ArchiveId: view.ArchiveID, MoveTimeUnixMicro: view.MoveTimeUnixMicro, Error: view.Error, PendingRepairCount: view.PendingRepairCount})
}

// findArchiveObstacle returns "" if each node of a site can serve the files for which its shards have locators.
// The result completes "the archive of the site". s may be nil.
func (s *Summary) findArchiveObstacle() string {
	for _, summary := range s.indexShards() {
		state := summary.GetHeader().GetArchive()
		if state.GetLocatorCount() == 0 {
			continue
		}
		for _, view := range s.ArchiveViews {
			switch {
			case view.ArchiveId == 0:
				return "is not attached"
			case view.Error != "":
				return "fails: " + view.Error
			case state.MayHaveVoidLocators(view.ArchiveId):
				return "was replaced, and is not complete yet"
			case state.Scrub.GetCompletedStartTimeUnixMicro() < view.MoveTimeUnixMicro:
				return "was moved, and is not read back yet"
			case view.PendingRepairCount > 0:
				// The owed list is no evidence, because a declaration and an accepted loss empty it.
				return "has damaged bundles that are not repaired yet"
			}
		}
	}
	return ""
}

// findDrainArchiveObstacle returns "" unless an archive keeps the two sites from being in sync.
func findDrainArchiveObstacle(local, peer *Summary) string {
	if obstacle := peer.findArchiveObstacle(); obstacle != "" {
		return "the archive of the other site " + obstacle
	}
	if obstacle := local.findArchiveObstacle(); obstacle != "" {
		return "the sites are not in sync while the archive of this site " + obstacle
	}
	return ""
}
