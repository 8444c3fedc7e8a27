// Package admin implements the operator's procedures on sites, nodes, keys and tokens. Each is safe to repeat.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

const statusPollInterval = 250 * time.Millisecond

// waitNoticeInterval is the longest time without output during a declaration.
const waitNoticeInterval = 10 * time.Second

// takeoverObstacleTimeout is how long a drain waits for the other site to become able to take over.
const takeoverObstacleTimeout = 15 * time.Second

// SiteOperator runs procedures through the API and prints their progress.
type SiteOperator struct {
	// Client has an operator's token.
	Client *client.Client
	Output io.Writer
	// AwaitsRecovery may be nil. It reports whether a site is known to wait for `serafin site recover`.
	AwaitsRecovery func(context.Context, ids.Site) bool
	// AreDisksNewest makes RecoverSite state that no node runs on a restored copy.
	AreDisksNewest bool
}

// GetPeerSite returns the name of the other site.
func GetPeerSite(site string) (string, error) {
	parsed, err := ids.ParseSite(site)
	if err != nil {
		return "", err
	}
	return parsed.GetPeer().String(), nil
}

// DrainSite moves the site's homes to the other site and returns once the site is safe to stop.
func (o SiteOperator) DrainSite(ctx context.Context, site string) error {
	if err := o.startDrain(ctx, site); err != nil {
		return err
	}
	if err := o.waitUntilDrained(ctx, site); err != nil {
		return fmt.Errorf("site %s is not safe to stop; it stays in mode draining until 'serafin site resume %s': %w", site, site, err)
	}
	fmt.Fprintf(o.Output, "Site %s is drained and safe to stop.\n", site)
	return nil
}

// startDrain repeats a postponed drain for takeoverObstacleTimeout. The mode is unchanged meanwhile.
func (o SiteOperator) startDrain(ctx context.Context, site string) error {
	for startTime := time.Now(); ; {
		err := o.setMode(ctx, site, client.ModeDraining)
		if err == nil || !strings.Contains(err.Error(), storeapi.DetailDrainPostponed) || time.Since(startTime) > takeoverObstacleTimeout {
			return err
		}
		if clock.Sleep(ctx, statusPollInterval) != nil {
			return err
		}
	}
}

func (o SiteOperator) waitUntilDrained(ctx context.Context, site string) error {
	// A node may answer with a query that began before this command, so one safe status is not enough.
	wasSafe := false
	for previousProgress, obstacleStartTime := "", time.Now(); ; {
		status, err := o.Client.GetStatus(ctx, site)
		if err != nil {
			return err
		}
		progress := fmt.Sprintf("mode %s, state %s, %d of %d shards handed off, %d taken over",
			status.Mode, status.State, status.ShardsHandedOff, status.ShardsTotal, status.ShardsTakenOver)
		if status.TakeoverObstacle != "" {
			progress += "; " + status.TakeoverObstacle
		}
		if progress != previousProgress {
			fmt.Fprintln(o.Output, progress)
			previousProgress = progress
		}
		isSafe := isDrained(status) && status.TakeoverObstacle == ""
		switch {
		case isSafe && wasSafe:
			return nil
		case status.TakeoverObstacle == "":
			obstacleStartTime = time.Now()
		case time.Since(obstacleStartTime) > takeoverObstacleTimeout:
			return errors.New(status.TakeoverObstacle)
		}
		wasSafe = isSafe
		if err := clock.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
	}
}

func isDrained(status client.SiteStatus) bool {
	return status.Mode == client.ModeDraining && status.State == client.StateInSync &&
		status.ShardsTotal > 0 && status.ShardsHandedOff == status.ShardsTotal && status.ShardsTakenOver == 0
}

// ResumeSite returns a draining or fenced site to normal operation.
func (o SiteOperator) ResumeSite(ctx context.Context, site string) error {
	return o.setMode(ctx, site, client.ModeActive)
}

// FenceSite makes a site refuse requests and go silent towards the other site and the witness.
func (o SiteOperator) FenceSite(ctx context.Context, site string) error {
	if err := o.setMode(ctx, site, client.ModeFenced); err != nil {
		return err
	}
	status, err := o.Client.GetStatus(ctx, site)
	if err != nil {
		return fmt.Errorf("list the nodes of site %s that are down: %w", site, err)
	}
	if len(status.DownNodes) > 0 {
		fmt.Fprintf(o.Output, "Nodes %v are down, and receive the fence when they return.\n", status.DownNodes)
	}
	return nil
}

func (o SiteOperator) setMode(ctx context.Context, site string, mode client.SiteMode) error {
	if err := o.Client.SetSiteMode(ctx, site, mode); err != nil {
		return fmt.Errorf("set mode %s at site %s: %w", mode, site, err)
	}
	fmt.Fprintf(o.Output, "Site %s is in mode %s.\n", site, mode)
	return nil
}

// DeclareSiteDestroyed tells the other site to give up on destroyedSite, and prints each lost step.
func (o SiteOperator) DeclareSiteDestroyed(ctx context.Context, destroyedSite string, acceptsOldDisks bool) error {
	survivingSite, err := GetPeerSite(destroyedSite)
	if err != nil {
		return err
	}
	sendDeclaration := o.Client.DeclarePeerDestroyed
	if acceptsOldDisks {
		sendDeclaration = o.Client.DeclarePeerDestroyedOnOldDisks
	}
	stopNotices := o.startWaitNotices(ctx, fmt.Sprintf("Site %s has not finished the declaration. It checks the files that it may lack, which needs two running nodes "+
		"in each of their groups. If this lasts, see `serafin status` and `serafin node list`.", survivingSite))
	lostSteps, err := sendDeclaration(ctx, survivingSite)
	stopNotices()
	isPending := errors.Is(err, client.ErrDeclarationPending)
	if err != nil && !isPending {
		return fmt.Errorf("declare site %s destroyed at site %s: %w", destroyedSite, survivingSite, err)
	}
	for _, step := range lostSteps {
		fmt.Fprintf(o.Output, "lost step: tenant=%s envelope_id=%s version=%d idempotency_key=%q\n", step.Tenant, step.EnvelopeID, step.Version, step.IdempotencyKey)
	}
	if isPending {
		fmt.Fprintf(o.Output, "Site %s: %v. Lost steps so far: %d.\nStart its nodes or run `serafin site recover %[1]s`, and repeat this command for the complete list.\n", survivingSite, err, len(lostSteps))
		return nil
	}
	fmt.Fprintf(o.Output, "Site %s has declared site %s destroyed. Lost steps reported: %d.\n", survivingSite, destroyedSite, len(lostSteps))
	return nil
}

// startWaitNotices prints notice every waitNoticeInterval. Nothing is printed once stopNotices has returned.
func (o SiteOperator) startWaitNotices(ctx context.Context, notice string) (stopNotices func()) {
	ctx, cancel := context.WithCancel(ctx)
	var printer sync.WaitGroup
	printer.Go(func() {
		for clock.Sleep(ctx, waitNoticeInterval) == nil {
			fmt.Fprintln(o.Output, notice)
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

// AcceptLostFiles tells site to give up on the files that neither site has, and prints each.
func (o SiteOperator) AcceptLostFiles(ctx context.Context, site string) error {
	hashes, err := o.Client.AcceptLostFiles(ctx, site)
	if err != nil {
		return fmt.Errorf("accept the lost files of site %s: %w", site, err)
	}
	for _, hash := range hashes {
		fmt.Fprintf(o.Output, "lost file: sha256=%s\n", hash)
	}
	fmt.Fprintf(o.Output, "Lost files accepted at site %s: %d.\n", site, len(hashes))
	return nil
}

// CheckSiteIdentity returns an error if the nodes configured for site belong to the other one. It
// prevents a mistyped URL from applying a procedure to the wrong site.
func (o SiteOperator) CheckSiteIdentity(ctx context.Context, site string) error {
	status, err := o.Client.GetStatus(ctx, site)
	if err != nil {
		return fmt.Errorf("get the status of site %s: %w", site, err)
	}
	if status.Site != site {
		return fmt.Errorf("node %s belongs to site %s, but this request must go to site %s", status.Node, status.Site, site)
	}
	return nil
}
