package node

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/blob"
)

// fileArchive implements blob.Archive with the coordinator, which starts after the files.
type fileArchive struct{ node *node }

func (a fileArchive) IsAttached() bool { return a.node.siteMap.GetMap().GetArchive() != nil }

// IsAwaited reads the archiver only once the coordinator, which is created after it, is published.
func (a fileArchive) IsAwaited() bool {
	return a.node.coordinator.Load() != nil && a.node.archiver.AwaitsOwedFiles()
}

func (a fileArchive) FindFiles(ctx context.Context, hint ids.EnvelopeKey, keys []ids.FileKey) ([]blob.ArchivedFile, error) {
	if store := a.node.coordinator.Load(); store != nil {
		return store.FindArchivedFiles(ctx, hint, keys)
	}
	return make([]blob.ArchivedFile, len(keys)), problem.Unavailablef(problem.ReasonStarting, "node %s is starting", a.node.process.Self)
}
