package erasure

// Repair spreads the purged files of a restored disk within a second, and their receivers fall back to the site's watermark.
// So a starting node has that lowered at once: it may be gone before the leader's next poll.

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/net/transport"
)

const minAnnouncementDelay = 20 * time.Millisecond

// readProgress returns the zero value for a missing or damaged file, which the next pass replaces.
func readProgress(fs vfs.FS, path string) (stored progress) {
	if content, err := atomicfile.ReadFile(fs, path); err != nil || json.Unmarshal(content, &stored) != nil {
		return progress{}
	}
	return stored
}

// AnnounceWatermark returns once the site's watermark is not above this node's stored one, or ctx has ended. It should start before
// the node serves files, and needs only FS, ProgressPath, Transport, SiteMap and IsUp.
func AnnounceWatermark(ctx context.Context, options Options) {
	for delay := minAnnouncementDelay; !sendWatermark(ctx, options) && clock.Sleep(ctx, delay) == nil; {
		delay = min(delay+delay/2, maxCheckInterval)
	}
}

func sendWatermark(ctx context.Context, options Options) (isDone bool) {
	if !options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return false
	}
	stored := readProgress(options.FS, options.ProgressPath)
	if stored.IsDiskNew {
		return true
	}
	payload, _ := json.Marshal(stored.inheritWatermark(time.Time{}).ErasedBefore) // The time was decoded from JSON, or is a constant.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for range options.Transport.StreamReplies(ctx, options.SiteMap.GetMap().GetNodes(), options.IsUp, transport.MethodErasureLowerWatermark, payload) {
		return true
	}
	return false
}

// serveAnnouncement takes a node's watermark as JSON, and succeeds only on the leader of the site map.
func (s *Service) serveAnnouncement(payload []byte) error {
	var watermark time.Time
	if err := json.Unmarshal(payload, &watermark); err != nil {
		return err
	}
	if !s.options.SiteMap.IsLeader() {
		return errors.New("this node does not lead the site map")
	}
	if !watermark.Before(s.options.SiteMap.GetMap().GetErasedBefore()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	return s.options.SiteMap.SetErasedBefore(ctx, watermark)
}
