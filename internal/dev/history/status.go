package history

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"serafin.example/store/client"
)

const (
	statusPollInterval   = 100 * time.Millisecond
	statusRequestTimeout = 5 * time.Second
)

// ReadStatus makes one attempt to get the status of the target's site.
func (r *Recorder) ReadStatus(ctx context.Context, target Target) *Operation {
	operation := &Operation{Kind: Status, Target: target}
	if body, isSuccess := r.fetchAnswer(ctx, operation, httpRequest{method: http.MethodGet, path: "/v1/status"}); isSuccess {
		var status client.SiteStatus
		if json.Unmarshal(body, &status) != nil || status.Site != target.Site {
			operation.Defect = fmt.Sprintf("the body %.200q is not a status of site %s", body, target.Site)
		} else {
			operation.SiteStatus = &status
		}
	}
	return r.addOperation(operation)
}

// WaitForStatus polls the status of site until isExpected accepts it or ctx ends.
func (r *Recorder) WaitForStatus(ctx context.Context, site string, isExpected func(client.SiteStatus) bool) error {
	var lastFailure error
	for {
		err := r.checkStatus(ctx, site, isExpected)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastFailure == nil {
			lastFailure = err
		}
		if !Sleep(ctx, statusPollInterval) {
			return lastFailure
		}
	}
}

// checkStatus returns an error unless site answers with a status that isExpected accepts.
func (r *Recorder) checkStatus(ctx context.Context, site string, isExpected func(client.SiteStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	status, err := r.members.Load().statusClient.GetStatus(ctx, site)
	if err != nil {
		return fmt.Errorf("get the status of site %s: %w", site, err)
	}
	if !isExpected(status) {
		return fmt.Errorf("the status of site %s is %+v", site, status)
	}
	return nil
}

// IsRepaired reports that all nodes of a site are up and everything has three copies there.
func IsRepaired(status client.SiteStatus) bool {
	return status.NodesUp == status.NodesTotal && status.UnderReplicated == 0 && status.ShardsUnavailable == 0
}

// IsRecovered reports that a site is repaired and in sync.
func IsRecovered(status client.SiteStatus) bool {
	return IsRepaired(status) && status.State == client.StateInSync
}

// WaitForRecovery reports whether both sites become repaired and in sync within timeout, and records a failure.
func (r *Recorder) WaitForRecovery(ctx context.Context, timeout time.Duration) bool {
	defer r.ReportProgress(ctx, "the recovery of both sites")()
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, site := range Sites {
		err := r.WaitForStatus(waitContext, site, IsRecovered)
		if err != nil {
			r.AddRecoveryError(fmt.Errorf("no recovery within %s: %w", timeout, r.addFindings(ctx, err)))
			return false
		}
	}
	return true
}
