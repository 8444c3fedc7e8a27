package blob

import (
	"context"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

// OpenChecked is Open after a successful checkFile. A read from another node of this site overlaps checkFile,
// but no byte is returned or fetched from the peer site before it has succeeded. See journal/file-round-trips.md.
func (d *Downloader) OpenChecked(ctx context.Context, key ids.FileKey, checkFile func() error) (storeapi.FileReader, int64, error) {
	if isReplica(d.getFileNodes(key.GetGroup()), d.self) {
		if err := checkFile(); err != nil {
			return nil, 0, err
		}
		return exportReader(d.openCounted(ctx, key, approveEveryFetch))
	}
	var check errgroup.Group
	check.Go(checkFile)
	reader, err := d.openCounted(ctx, key, check.Wait)
	if checkErr := check.Wait(); checkErr != nil {
		if err == nil {
			_ = reader.Close() // It cannot fail.
		}
		return nil, 0, checkErr
	}
	return exportReader(reader, err)
}
