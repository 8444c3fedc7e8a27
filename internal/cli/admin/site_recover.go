package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

const (
	// settledPollCount reports without a wait end a recovery. A single one could fall between two of its stages.
	settledPollCount = 6
	// stalledRecoveryTimeout is how long the waits may show no progress. Merging reports its progress in them.
	stalledRecoveryTimeout = 30 * time.Second
	// refusalTimeout is how long a refused request is repeated, because nodes that are starting may have the missing copies.
	refusalTimeout    = 5 * time.Second
	waitPrintInterval = 3 * time.Second
)

// RecoverSite states that the missing disks of site will not return, until all its shards serve again.
// Unless isLossConfirmed is set, it fails if the site may have acknowledged steps that no present copy has.
func (o SiteOperator) RecoverSite(ctx context.Context, site string, isLossConfirmed bool) error {
	progress, changeTime, printTime := recoveryProgress{seenWaits: map[string]bool{}}, time.Now(), time.Now()
	for settledCount := 0; settledCount < settledPollCount; {
		list, err := o.requestRecovery(ctx, site, isLossConfirmed)
		if err != nil {
			return fmt.Errorf("recover site %s: %w", site, err)
		}
		waits := strings.Join(list, "\n  ")
		if settledCount++; waits != "" {
			settledCount = 0
		}
		if progress.observeWaits(list) {
			changeTime = time.Now()
		}
		switch {
		case waits == "":
		case time.Since(changeTime) > stalledRecoveryTimeout:
			return fmt.Errorf("site %s has made no progress for %s; nothing was discarded, and the command can be repeated. It waits for:\n  %s%s",
				site, stalledRecoveryTimeout, waits, o.describePeerRecovery(ctx, site))
		case changeTime.After(printTime) && time.Since(printTime) > waitPrintInterval:
			fmt.Fprintf(o.Output, "Waiting for:\n  %s\n", waits)
			printTime = time.Now()
		}
		if err := clock.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
	}
	fmt.Fprintf(o.Output, "Site %s has recovered. `serafin status` reports any fork or loss.\n", site)
	return nil
}

func (o SiteOperator) requestRecovery(ctx context.Context, site string, isLossConfirmed bool) (waits []string, err error) {
	if isLossConfirmed {
		return o.Client.RequestRecoveryWithDataLoss(ctx, site)
	}
	request := o.Client.RequestRecovery
	if o.AreDisksNewest {
		request = o.Client.RequestRecoveryOnNewestDisks
	}
	for deadline := time.Now().Add(refusalTimeout); ; {
		waits, err = request(ctx, site)
		if !client.HasCode(err, client.CodeInvalidTransition) || time.Now().After(deadline) || clock.Sleep(ctx, statusPollInterval) != nil {
			return waits, err
		}
	}
}

// describePeerRecovery returns a line to append if the other site is known to wait for its own recovery, and otherwise "".
func (o SiteOperator) describePeerRecovery(ctx context.Context, site string) string {
	parsed, err := ids.ParseSite(site)
	if err != nil || o.AwaitsRecovery == nil || !o.AwaitsRecovery(ctx, parsed.GetPeer()) {
		return ""
	}
	return fmt.Sprintf("\nSite %[1]s waits for a recovery too, which can block site %[2]s. Start its nodes on their newest disks or, "+
		"if those are lost, run `serafin site recover %[1]s`. Then repeat this command", parsed.GetPeer(), site)
}
