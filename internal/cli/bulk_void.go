package cli

import (
	"context"
	"errors"
	"fmt"

	"serafin.example/store/client"
)

// VoidBulkSend prints the counts, also those of a void that then fails.
func (s Session) VoidBulkSend(ctx context.Context, request client.BulkVoidRequest) error {
	if isTerminal(s.notes) {
		request.ReportProgress = func(report client.BulkVoidReport) { fmt.Fprint(s.notes, eraseLine, describeVoidReport(report)) }
	}
	report, err := s.Client.VoidBulkSend(ctx, request)
	if request.ReportProgress != nil {
		fmt.Fprint(s.notes, eraseLine)
	}
	if report != (client.BulkVoidReport{}) || errors.Is(err, client.ErrIncompleteVoid) {
		s.printResult(report, "%s", describeVoidReport(report))
	}
	if refusal, isAnswered := errors.AsType[*client.Problem](err); err == nil || isAnswered && !refusal.Retryable {
		return err
	}
	return fmt.Errorf("%w\nRepeat the command to void the remaining envelopes", err)
}

func describeVoidReport(report client.BulkVoidReport) string {
	return fmt.Sprintf("%d voided, %d already terminal, %d unavailable", report.VoidedCount, report.AlreadyTerminalCount, report.UnavailableCount)
}
