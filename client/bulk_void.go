package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

// ErrIncompleteVoid is the error of a VoidBulkSend after which envelopes may be open.
var ErrIncompleteVoid = errors.New("envelopes of the bulk send may still be open, because some are unavailable, the sites are not in sync, or the send is still running")

// BulkVoidRequest voids every open envelope of a bulk send.
type BulkVoidRequest struct {
	// BulkSendID is that of the send's receipts.
	BulkSendID string `json:"-"`
	// Metadata is that of each void step.
	Metadata map[string]string `json:"metadata,omitempty"`
	// ReportProgress, unless nil, gets the counts so far about once a second. They start anew if another site is tried.
	ReportProgress func(BulkVoidReport) `json:"-"`
}

// BulkVoidReport counts the envelopes of a bulk send by their state, so a repeat gives the same counts.
type BulkVoidReport struct {
	VoidedCount int `json:"voided"`
	// AlreadyTerminalCount counts the envelopes that are completed, declined or expired.
	AlreadyTerminalCount int `json:"already_terminal"`
	// UnavailableCount counts the envelopes that the site lists, but could not void.
	UnavailableCount int `json:"unavailable"`
	// IsComplete means that the counts omit no envelope, and that neither site has an open one.
	IsComplete bool `json:"complete"`
}

func (r BulkVoidReport) countTerminal() int { return r.VoidedCount + r.AlreadyTerminalCount }

// VoidBulkSend returns nil only if no envelope of the bulk send is open. If the first site cannot show that, it also tries
// the other, and then returns ErrIncompleteVoid. With any error, the report has the counts so far, and a repeat resumes.
func (c *Client) VoidBulkSend(ctx context.Context, request BulkVoidRequest) (best BulkVoidReport, err error) {
	if id, err := hex.DecodeString(request.BulkSendID); err != nil || len(id) == 0 {
		return best, fmt.Errorf("bulk send id %q is not the value from a receipt of a bulk send", request.BulkSendID)
	}
	var lastErr error
	for index := range c.sites {
		rotated := *c
		rotated.sites = slices.Concat(c.sites[index:], c.sites[:index])
		report, err := rotated.runVoidPass(ctx, request)
		if report.IsComplete {
			return report, nil
		}
		if report.countTerminal() >= best.countTerminal() && (err == nil || index == 0) {
			best = report
		}
		if lastErr = err; err != nil {
			break
		}
	}
	return best, cmp.Or(lastErr, ErrIncompleteVoid)
}

func (c *Client) runVoidPass(ctx context.Context, request BulkVoidRequest) (report BulkVoidReport, err error) {
	body, err := newJSONBody(&request)
	if err != nil {
		return report, err
	}
	for query := ""; ; {
		answer, err := sendForJSON[struct {
			BulkVoidReport
			NextCursor string `json:"next_cursor"`
		}](ctx, c, &call{method: http.MethodPost, path: "/v1/bulk-sends/" + request.BulkSendID + "/void", query: query, body: body, requiredMember: "complete"})
		if err != nil {
			return report, err
		}
		if report = answer.BulkVoidReport; answer.NextCursor == "" {
			return report, nil
		}
		if query = "cursor=" + url.QueryEscape(answer.NextCursor); request.ReportProgress != nil {
			request.ReportProgress(report)
		}
	}
}
