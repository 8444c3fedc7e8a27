package coordinator

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodGetBackupTime returns the result of sitemap.Map.GetBackupTime in the binary form of time.Time. Release 0.3 refuses it.
	methodGetBackupTime    = transport.MethodCoordinatorGetBackupTime
	backupTimePollInterval = 5 * time.Second
)

func (c *SiteController) serveBackupTime([]byte) ([]byte, error) {
	return c.options.SiteMap.GetMap().GetBackupTime().MarshalBinary()
}

// runBackupTimeAdoption lets a site that was rebuilt, or was down during a backup, learn the time of the last one
// from its peer. It returns when ctx ends.
func (c *SiteController) runBackupTimeAdoption(ctx context.Context) {
	for clock.Sleep(ctx, backupTimePollInterval) == nil {
		liveNodes, peerNodes := c.selectLiveNodes(c.options.SiteMap.GetMap().GetNodes()), c.selectLiveNodes(c.options.GetPeerNodes())
		// Two nodes ask, since one may have lost its route.
		if !slices.Contains(liveNodes[:min(len(liveNodes), 2)], c.options.Transport.GetSelf()) || len(peerNodes) == 0 || c.isFenced() {
			continue
		}
		if err := c.adoptBackupTime(ctx, peerNodes[rand.IntN(len(peerNodes))]); err != nil {
			slog.Debug("the other site's time of the last backup was not adopted", "error", err)
		}
	}
}

func (c *SiteController) adoptBackupTime(ctx context.Context, peerNode ids.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, backupTimePollInterval)
	defer cancel()
	reply, err := c.options.Transport.Call(ctx, peerNode, transport.ChannelControl, methodGetBackupTime)
	if err != nil {
		return err
	}
	var peerTime time.Time
	if err := peerTime.UnmarshalBinary(reply); err != nil || !peerTime.After(c.options.SiteMap.GetMap().GetBackupTime()) {
		return err
	}
	return c.options.SiteMap.RecordBackupTime(ctx, peerTime)
}
