package diagnostics

import (
	"slices"
	"time"

	"serafin.example/store/internal/domain/storeapi"
)

const (
	minRateWindow = time.Second
	maxRateWindow = 30 * time.Second
)

type measurement struct {
	time time.Time
	owed Backlog
	// storedFileGap is the peer's count of stored files minus the site's. Live writes add to both.
	storedFileGap int64
	// coverage differs between measurements that sum over different shards or nodes.
	coverage [3]int
}

// backlogHistory holds the recent measurements of a site that is catching up, at least minRateWindow apart.
type backlogHistory struct {
	measurements []measurement
	// hasEstimate is set if the latest report had an earlier measurement to compare with.
	hasEstimate bool
}

func (h *backlogHistory) needsSecondMeasurement() bool {
	return len(h.measurements) > 0 && !h.hasEstimate
}

// updateEstimate records the amount that site owes, and sets its Rate and SecondsLeft.
func (h *backlogHistory) updateEstimate(site, peer *SiteReport, now time.Time) {
	if site.State != storeapi.CatchingUp || site.Owed == (Backlog{}) {
		*h = backlogHistory{}
		return
	}
	latest := measurement{now, site.Owed, peer.FilesStored - site.FilesStored, [3]int{site.Shards.Led, site.NodesUp, peer.NodesUp}}
	h.measurements = slices.DeleteFunc(h.measurements, func(earlier measurement) bool {
		// Live writes raise the owed files during a transfer too. Only a rise without any progress, as when a
		// rebuilt site learns what it lacks, precedes the transfer.
		hasProgressed := latest.storedFileGap < earlier.storedFileGap || latest.owed.Records < earlier.owed.Records
		return now.Sub(earlier.time) > maxRateWindow || earlier.coverage != latest.coverage || earlier.owed.Files < latest.owed.Files && !hasProgressed
	})
	if h.hasEstimate = len(h.measurements) > 0 && now.Sub(h.measurements[0].time) >= minRateWindow; h.hasEstimate {
		site.Rate, site.SecondsLeft = estimateCompletion(h.measurements[0], latest)
	}
	if len(h.measurements) == 0 || now.Sub(h.measurements[len(h.measurements)-1].time) >= minRateWindow {
		h.measurements = append(h.measurements, latest)
	}
}

// estimateCompletion returns the time for the slower of records and files, or nil if either is owed and not falling.
func estimateCompletion(before, after measurement) (*BacklogRate, *float64) {
	// A shard settles its owed files a page at a time, which on a slow link takes many seconds. The
	// count of stored files moves with each file, unless the site had the files already.
	fetchedFileCount := before.storedFileGap - after.storedFileGap
	if fetchedFileCount <= 0 {
		fetchedFileCount = before.owed.Files - after.owed.Files
	}
	seconds, secondsLeft, isFalling := after.time.Sub(before.time).Seconds(), 0.0, true
	computeRate := func(completedCount, owedCount int64) float64 {
		if owedCount == 0 || completedCount <= 0 {
			isFalling = isFalling && owedCount == 0
			return 0
		}
		secondsLeft = max(secondsLeft, seconds*float64(owedCount)/float64(completedCount))
		return float64(completedCount) / seconds
	}
	rate := &BacklogRate{Records: computeRate(before.owed.Records-after.owed.Records, after.owed.Records), Files: computeRate(fetchedFileCount, after.owed.Files)}
	rate.Bytes = rate.Files * float64(after.owed.Bytes) / float64(max(after.owed.Files, 1))
	switch {
	case *rate == BacklogRate{}:
		return nil, nil
	case !isFalling:
		return rate, nil
	default:
		return rate, &secondsLeft
	}
}
