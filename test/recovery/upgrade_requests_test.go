package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/test/testcluster"
)

func TestEmptyDocumentIsRefusedUnlessItWasAcceptedBefore(t *testing.T) {
	f := startRelease(t, clusterversion.FinalRules)
	api, parties := f.NewSiteClient("a"), []client.Party{{ID: "p1"}}
	empty, lease := client.NewFile("empty.pdf", []byte{}), client.NewFile("lease.pdf", []byte("lease"))
	create := client.CreateRequest{IdempotencyKey: "accepted", Parties: parties, Documents: []client.File{empty}, SealMode: client.SealManual}
	accepted, err := api.CreateEnvelope(t.Context(), create)
	require.NoError(t, err)
	for _, site := range testcluster.Sites {
		f.launcher.SetExecutable(f.current, site+"1", site+"2", site+"3")
		f.InjectFaults("stop "+site, "start "+site)
		f.WaitUntilHealthy()
	}

	_, err = api.ApplyAction(t.Context(), accepted.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1", Files: []client.File{empty}})
	require.NoError(t, err)
	requireRefusal := func(_ client.Receipt, err error) {
		t.Helper()
		require.ErrorContains(t, err, `HTTP 400 invalid_request: the document at index 1, "empty.pdf", is an empty file`)
	}
	for _, api := range []*client.Client{api, f.NewSiteClient("b")} {
		repeated, err := api.CreateEnvelope(t.Context(), create)
		require.NoError(t, err)
		require.Equal(t, accepted.StepHash, repeated.StepHash)
		// The first list goes in a multipart body.
		for _, documents := range [][]client.File{{lease, empty}, {{SHA256: lease.SHA256, Name: lease.Name}, {SHA256: empty.SHA256, Name: empty.Name}}} {
			requireRefusal(api.CreateEnvelope(t.Context(), client.CreateRequest{IdempotencyKey: "refused", Parties: parties, Documents: documents}))
			requireRefusal(api.ApplyAction(t.Context(), accepted.EnvelopeID, client.ActionRequest{Type: client.StepSeal, Files: documents}))
			bulk := client.BulkRequest{Documents: documents, Rows: []client.BulkRow{{Parties: parties}}}
			requireRefusal(client.Receipt{}, api.SendBulk(t.Context(), bulk, func(client.BulkResult) error { return nil }))
		}
	}
	_, err = api.CreateEnvelope(t.Context(), client.CreateRequest{IdempotencyKey: "refused", Parties: parties, Documents: []client.File{lease}})
	require.NoError(t, err)
	_, err = api.ApplyAction(t.Context(), accepted.EnvelopeID, client.ActionRequest{Type: client.StepSeal, Files: []client.File{lease}})
	require.NoError(t, err)

	t.Run("strict repeat before the upgrade of the witness", func(t *testing.T) {
		options, err := clusterclient.NewOptions(f.File)
		require.NoError(t, err)
		options.Token, options.DisableRetries, options.StrictRepeats = f.File.Tokens[testcluster.Tenant], true, client.StrictAlways
		strict, err := client.New(options)
		require.NoError(t, err)
		_, err = strict.CreateEnvelope(t.Context(), client.CreateRequest{Parties: parties, Documents: []client.File{{SHA256: lease.SHA256, Name: lease.Name}}})
		require.ErrorContains(t, err, "HTTP 503 unavailable (key_in_doubt): a strict repeat needs cluster version 5")
	})
}
