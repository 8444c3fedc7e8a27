package blob

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/files/pack"
)

const (
	// The lag of the store's clock is measured every lagInterval, and every firstLagInterval until that has succeeded.
	lagInterval      = time.Second
	firstLagInterval = 20 * time.Millisecond
)

var errAgeUnmeasured = errors.New("the age of a copy cannot be measured until its node has the agreed time")

// measureClockLag reports whether the agreed time was certain.
func (r *LocalReplica) measureClockLag() bool {
	now, isCertain := r.options.ReadAgreedTime()
	if !isCertain {
		return false
	}
	if err := r.options.Packs.RecordRealTime(now); err != nil {
		slog.Warn("after the next start, a single copy may not prove a recent upload", "error", err)
	}
	return true
}

// runLagMeasurements takes the result of a first measureClockLag.
func (r *LocalReplica) runLagMeasurements(ctx context.Context, isMeasured bool) {
	for !isMeasured && clock.Sleep(ctx, firstLagInterval) == nil {
		isMeasured = r.measureClockLag()
	}
	for clock.Sleep(ctx, lagInterval) == nil {
		r.measureClockLag()
	}
}

// describeCopy never reads this node's wall clock, which may be wrong.
func (r *LocalReplica) describeCopy(info pack.Info) copyDescription {
	packs := r.options.Packs
	now, _ := r.options.ReadAgreedTime()
	maxAge, isMeasured := packs.GetMaxAge(info.UploadTime, now)
	grace := getGraceState(packs.GetTime().Sub(info.UploadTime), maxAge, r.options.GracePeriod)
	switch {
	case grace != graceRunning:
		return copyDescription{info.Origin, grace}
	case isMeasured:
		// This node has refused every delete of the copy, so a restore has not brought it back.
		return copyDescription{info.StoredOrigin, grace}
	case info.StoredOrigin == pack.OriginUpload || info.StoredOrigin != info.Origin:
		return copyDescription{info.Origin, graceUnmeasured}
	default:
		return copyDescription{info.Origin, graceUnknown}
	}
}
