package recovery

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/test/testcluster"
)

func TestReplacesAndNewVoidsWaitForTheClusterVersion(t *testing.T) {
	f := startRelease(t, clusterversion.FinalRules)
	api, original, signed := f.NewSiteClient("a"), client.NewFile("lease.pdf", []byte("lease")), client.NewFile("signed.pdf", []byte("signed lease"))
	row, receipts := client.BulkRow{Parties: []client.Party{{ID: "p1"}}}, make([]client.Receipt, 3)
	bulk := client.BulkRequest{SealMode: client.SealManual, Documents: []client.File{original}, Rows: []client.BulkRow{row, row, row}}
	require.NoError(t, api.SendBulk(t.Context(), bulk, func(result client.BulkResult) error {
		receipts[result.RowIndex] = result.Receipt
		return nil
	}))
	_, err := api.ApplyAction(t.Context(), receipts[0].EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
	require.NoError(t, err)
	for _, site := range testcluster.Sites {
		f.launcher.SetExecutable(f.current, site+"1", site+"2", site+"3")
		f.InjectFaults("stop "+site, "start "+site)
		f.WaitUntilHealthy()
	}

	signed.Replaces = original.SHA256
	var report client.BulkVoidReport
	requests := []func(context.Context) error{
		func(ctx context.Context) error {
			_, err := api.ApplyAction(ctx, receipts[0].EnvelopeID, client.ActionRequest{IdempotencyKey: "void", Type: client.StepVoid})
			return err
		},
		func(ctx context.Context) error {
			_, err := api.ApplyAction(ctx, receipts[1].EnvelopeID, client.ActionRequest{IdempotencyKey: "sign", Type: client.StepSign, PartyID: "p1", Files: []client.File{signed}})
			return err
		},
		func(ctx context.Context) (err error) {
			report, err = api.VoidBulkSend(ctx, client.BulkVoidRequest{BulkSendID: receipts[0].BulkSendID})
			return err
		},
	}
	for _, sendRequest := range requests {
		f.WaitUntil("the refusal names the cluster version", func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			err := sendRequest(ctx)
			if require.Error(t, err); strings.Contains(err.Error(), "needs cluster version 5") {
				return nil
			}
			return err
		})
	}

	f.launcher.SetExecutable(f.current, "witness")
	f.InjectFaults("stop witness", "start witness")
	for _, sendRequest := range requests {
		f.WaitUntil("the request succeeds", func() error { return sendRequest(t.Context()) })
	}
	require.Equal(t, client.BulkVoidReport{VoidedCount: 3, IsComplete: true}, report)
	page, err := api.ReadEvents(t.Context(), client.EventQuery{Limit: 1})
	require.NoError(t, err)
	require.Equal(t, receipts[0].BulkSendID, page.Events[0].BulkSendID)
}
