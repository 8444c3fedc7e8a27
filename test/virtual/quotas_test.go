package virtual

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// usageLag is the limit for a cluster with few shards.
const usageLag = 3 * time.Second

func requireUsage(t *testing.T, s *scenario.Scenario, envelopeCount, fileBytes int64) {
	t.Helper()
	for _, site := range history.Sites {
		tenant := getTenant(t, s, site)
		require.Equal(t, []int64{envelopeCount, fileBytes}, []int64{tenant.EnvelopeCount, tenant.FileBytes}, "site %s", site)
	}
}

func requireQuotaExceeded(t *testing.T, operation *history.Operation) {
	t.Helper()
	require.True(t, operation.Status == http.StatusForbidden && operation.Code == client.CodeQuotaExceeded, "%s", operation)
}

func TestQuotaRefusesOnlyNewEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		sendBulk := func(key string) error {
			bulk := client.BulkRequest{
				IdempotencyKey: key, Documents: []client.File{client.NewFile("policy.pdf", make([]byte, 5000))},
				Rows: slices.Repeat([]client.BulkRow{{Parties: workload.NewParties(1)}}, 500),
			}
			return s.NewClient().SendBulk(t.Context(), bulk, func(result client.BulkResult) error {
				require.Nil(t, result.Problem)
				return nil
			})
		}
		require.NoError(t, sendBulk("first"))
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(7000 + getTenant(t, s, "a").RecordBytes)})
		create := s.NewCreate(history.NewFile(3000))
		id := s.WaitForSuccess("a", create).EnvelopeID
		requireUsage(t, s, 501, 8000)
		time.Sleep(usageLag)
		for _, node := range s.File.Nodes {
			requireQuotaExceeded(t, s.SendOnce(node.Name, s.NewCreate(history.NewFile(100))))
			require.Equal(t, id, s.WaitForSuccess(node.Name, create).EnvelopeID)
			require.True(t, s.NewCreate(history.NewFile(100))(s.Recorder.PickTarget("other", node.Name)).IsSuccess())
		}
		requireCode(t, client.CodeQuotaExceeded, sendBulk("second"))
		require.NoError(t, sendBulk("first"))
		s.WaitForSuccess("b", s.NewUpload(history.NewFile(100_000)))
		s.WaitForSuccess("b", s.NewAction(id, client.StepSign, history.NewFile(2000)))
		s.WaitForSuccess("a", s.NewAction(id, client.StepVoid))
		requireUsage(t, s, 501, 10_000)

		s.InjectFaults("wipe a", "start a")
		s.WaitForRecovery()
		requireQuotaExceeded(t, s.SendOnce("a", s.NewCreate(history.NewFile(100))))
		s.WaitForSuccess("a", s.NewPurge(id))
		time.Sleep(usageLag)
		requireUsage(t, s, 500, 5000)
		s.WaitForSuccess("a1", s.NewCreate(history.NewFile(100)))
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
		requireQuotaExceeded(t, s.SendOnce("a1", s.NewCreate(history.NewFile(100))))
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(0))})
		s.WaitForSuccess("a1", s.NewCreate(history.NewFile(100)))

		var listed []string
		for tenant, err := range s.GetOperator().ListTenants(t.Context()) {
			require.NoError(t, err)
			listed = append(listed, fmt.Sprint(tenant.Name, " ", tenant.EnvelopeCount))
		}
		require.ElementsMatch(t, []string{"demo 502", "other 8"}, listed)
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestQuotaLimitsUnreferencedUploads(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		create := s.NewCreate(history.NewFile(1000))
		id := s.WaitForSuccess("a", create).EnvelopeID
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(2000))})
		var files []history.File
		for _, node := range []string{"a1", "a2", "a3"} {
			files = append(files, history.NewFile(custody.MinUploadAllowance/3+1000))
			s.WaitForSuccess(node, s.NewUpload(files[len(files)-1]))
		}
		time.Sleep(usageLag)
		requireQuotaExceeded(t, s.SendOnce("a1", s.NewUpload(history.NewFile(100))))
		s.WaitForSuccess("a1", create)
		s.WaitForSuccess("a1", s.NewAction(id, client.StepSign, history.NewFile(100)))

		view := s.Recorder.NewRequest(client.StepView)
		view.PartyID, view.Files = "p1", files[:1]
		s.WaitForSuccess("b", s.NewWrite(id, view))
		time.Sleep(2 * usageLag)
		s.WaitForSuccess("a1", s.NewUpload(history.NewFile(100)))
	}, scenario.WithoutCleanup)
}

func TestRenewedUploadCountsAgainstTheQuota(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		upload := s.NewUpload(history.NewFile(custody.MinUploadAllowance + 1))
		s.WaitForSuccess("a", upload)
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
		s.WaitForSuccess("a", upload)
		time.Sleep(usageLag)
		requireQuotaExceeded(t, s.SendOnce("a", s.NewUpload(history.NewFile(100))))
	}, scenario.WithoutCleanup, withOneShard)
}
