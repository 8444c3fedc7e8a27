package shard

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// localPageInterval keeps the check of a long owed list from competing with the requests of a site that serves alone.
	localPageInterval = 50 * time.Millisecond
	// localPassInterval is the pause before an unchanged list is checked again, since a client can upload an owed file.
	localPassInterval = 30 * time.Second
)

// localOwedCheck is the state of settleLocalFiles.
type localOwedCheck struct {
	// cursor is the next key of the pass, or nil between passes.
	cursor []byte
	// checkedCount is the number of owed records at the start of the last pass, less those that it has settled. It is -1 after a failure.
	checkedCount int64
	nextPageTime time.Time
}

// settleLocalFiles replaces the fetch while the peer is gone: it settles the records whose files this site has, such as
// those that a merge appends. The rest is then what the site lacks.
func (d *owedFileFetcher) settleLocalFiles() {
	check, recordCount := &d.localCheck, d.machine.header.Owed.GetRecordCount()
	if recordCount == 0 {
		*check = localOwedCheck{}
		return
	}
	dueTime := check.nextPageTime
	if check.cursor == nil && check.checkedCount == recordCount {
		dueTime = dueTime.Add(localPassInterval)
	}
	if d.batchCount > 0 || !d.isDue(dueTime) {
		return
	}
	if check.cursor == nil {
		check.checkedCount = recordCount
	}
	var items []owedItem
	items, check.cursor = readOwedPage(d.machine.storage, check.cursor, owedBatchBytes)
	d.batchCount++
	d.pinPresentFiles(items, func(absent []ids.FileInfo, err error) {
		interval := localPageInterval
		if check.cursor == nil {
			interval = owedRetryInterval
		}
		if err != nil {
			items, check.checkedCount, interval = nil, -1, owedRetryInterval
		}
		settled := slices.DeleteFunc(items, func(item owedItem) bool {
			return slices.ContainsFunc(getOwedFiles([]owedItem{item}), func(file ids.FileInfo) bool { return slices.Contains(absent, file) })
		})
		check.checkedCount -= int64(len(settled))
		check.nextPageTime = d.environment.GetTime().Add(interval)
		d.settleBatch(settled)
	})
}
