package siteadmin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"serafin.example/store/internal/ctxtime"
)

const (
	// settledPollCount reports without a wait end a recovery. A single one could fall between two of its stages.
	settledPollCount = 6
	// stalledRecoveryTimeout is how long the waits may stay the same. Merging reports its progress in them.
	stalledRecoveryTimeout = 30 * time.Second
	waitPrintInterval      = 3 * time.Second
)

// RecoverSite states that the missing disks of site will not return, until all its shards serve again.
func (o Operator) RecoverSite(ctx context.Context, site string) error {
	previousWaits, changeTime, printTime := "", time.Now(), time.Now()
	for settledCount := 0; settledCount < settledPollCount; {
		list, err := o.Client.RequestRecovery(ctx, site)
		if err != nil {
			return fmt.Errorf("recover site %s: %w", site, err)
		}
		waits := strings.Join(list, "\n  ")
		if settledCount++; waits != "" {
			settledCount = 0
		}
		if waits != previousWaits {
			previousWaits, changeTime = waits, time.Now()
		}
		switch {
		case time.Since(changeTime) > stalledRecoveryTimeout:
			return fmt.Errorf("site %s has made no progress for %s; nothing was discarded, and the command can be repeated. It waits for:\n  %s", site, stalledRecoveryTimeout, waits)
		case waits != "" && changeTime.After(printTime) && time.Since(printTime) > waitPrintInterval:
			fmt.Fprintf(o.Output, "Waiting for:\n  %s\n", waits)
			printTime = time.Now()
		}
		if err := ctxtime.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
	}
	fmt.Fprintf(o.Output, "Site %s has recovered. `serafin status` reports any fork or loss.\n", site)
	return nil
}
