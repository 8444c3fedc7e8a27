package history

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"serafin.example/store/internal/cli/clusterclient"
)

const (
	// ProgressPrefix starts each message that ReportProgress logs.
	ProgressPrefix = "still waiting for "
	// A phase is first reported after progressDelay, and then every progressInterval.
	progressDelay, progressInterval = 15 * time.Second, 5 * time.Second
	operatorStatusPath              = "/v1/admin/status"
)

// ReportProgress logs the state of the cluster and of the requests while phase is slow, until stop is called.
func (r *Recorder) ReportProgress(ctx context.Context, phase string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		startTime := r.GetTime()
		for delay := progressDelay; Sleep(ctx, delay); delay = progressInterval {
			lines := r.describeProgress(ctx, r.GetTime()-progressInterval)
			for _, line := range lines {
				if ctx.Err() == nil {
					slog.Info(fmt.Sprintf("%s%s after %s: %s", ProgressPrefix, phase, (r.GetTime() - startTime).Round(time.Second), line))
				}
			}
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// describeProgress has a line for the operations since startTime, each fault in force, each site that has
// not recovered, and each finding.
func (r *Recorder) describeProgress(ctx context.Context, startTime time.Duration) (lines []string) {
	recorded := r.GetHistory()
	if recent := slices.DeleteFunc(recorded.Operations, func(operation *Operation) bool { return operation.End < startTime }); len(recent) > 0 {
		lines = append(lines, describeOperations(recent))
	}
	for _, fault := range recorded.Faults {
		if fault.End == Forever {
			lines = append(lines, "fault in force: "+fault.String())
		}
	}
	for _, site := range Sites {
		if err := r.checkStatus(ctx, site, IsRecovered); err != nil {
			lines = append(lines, err.Error())
		}
	}
	return append(lines, r.FetchFindings(ctx)...)
}

// describeOperations quotes the last failure of operations, or else the last operation.
func describeOperations(operations []*Operation) string {
	example, failureCount := operations[len(operations)-1], 0
	for _, operation := range operations {
		if operation.IsRetryable() {
			example, failureCount = operation, failureCount+1
		}
	}
	return fmt.Sprintf("%d of the latest %d requests failed: %s", failureCount, len(operations), example)
}

// FetchFindings returns the findings of `serafin status`. Unlike a site's status, they say why it is catching up.
func (r *Recorder) FetchFindings(ctx context.Context) (lines []string) {
	cluster := r.GetCluster()
	if cluster.OperatorToken == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	type operatorStatus struct {
		Findings []struct{ Code, Summary string }
	}
	var status *operatorStatus
	admin, err := clusterclient.NewAdminClient(cluster, cluster.OperatorToken)
	if err == nil {
		status, err = clusterclient.GetFromAnyNode[operatorStatus](ctx, admin, slices.Concat(cluster.GetURLs(Sites[0]), cluster.GetURLs(Sites[1])), operatorStatusPath)
	}
	if err != nil {
		return []string{fmt.Sprintf("get %s: %v", operatorStatusPath, err)}
	}
	for _, finding := range status.Findings {
		lines = append(lines, finding.Code+": "+finding.Summary)
	}
	return lines
}

// FindDoubt returns the finding of `serafin status` about shards in doubt at site, or "".
func (r *Recorder) FindDoubt(ctx context.Context, site string) string {
	for _, line := range r.FetchFindings(ctx) {
		if strings.HasPrefix(line, "shard_in_doubt: ") && strings.Contains(line, "shards at site "+site) {
			return line
		}
	}
	return ""
}

// IsRecoveryAdvised reports whether a shard in doubt at site waits for `serafin site recover` of that site, and not of the other one.
func (r *Recorder) IsRecoveryAdvised(ctx context.Context, site string) bool {
	doubt := r.FindDoubt(ctx, site)
	return strings.Contains(doubt, "`serafin site recover "+site)
}

// addFindings appends the present findings to err.
func (r *Recorder) addFindings(ctx context.Context, err error) error {
	if findings := r.FetchFindings(ctx); len(findings) > 0 {
		return fmt.Errorf("%w; %s", err, strings.Join(findings, " "))
	}
	return err
}

// IsDiskConfirmationAdvised is IsRecoveryAdvised for the command with --confirm-newest-disks.
func (r *Recorder) IsDiskConfirmationAdvised(ctx context.Context, site string) bool {
	return strings.Contains(r.FindDoubt(ctx, site), "`serafin site recover "+site+" --confirm-newest-disks`")
}
