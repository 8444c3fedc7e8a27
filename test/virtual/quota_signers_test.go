package virtual

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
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

func setUnrecordedQuota(t *testing.T, s *scenario.Scenario, quotaBytes int64) {
	t.Helper()
	_, err := s.GetOperator().UpdateTenant(t.Context(), "unrecorded", client.TenantUpdate{QuotaBytes: &quotaBytes})
	require.NoError(t, err)
}

func newRandomFile(size int) (client.File, []byte) {
	content := make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	return client.NewFile(rand.Text(), content), content
}

func newFileOverAllowance() client.File {
	file, _ := newRandomFile(custody.MinUploadAllowance + 1<<20)
	return file
}

func uploadSmallFile(t *testing.T, c *client.Client, envelopeID string) error {
	file, _ := newRandomFile(100)
	_, err := c.UploadFileForEnvelope(t.Context(), envelopeID, file)
	return err
}

func createUnrecordedEnvelope(t *testing.T, c *client.Client, documents ...client.File) string {
	t.Helper()
	receipt, err := c.CreateEnvelope(t.Context(), client.CreateRequest{Documents: documents, Parties: workload.NewParties(2)})
	require.NoError(t, err)
	return receipt.EnvelopeID
}

func signWithSmallFile(t *testing.T, c *client.Client, envelopeID string) error {
	file, _ := newRandomFile(100)
	_, err := c.ApplyAction(t.Context(), envelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1", Files: []client.File{file}})
	return err
}

func TestUnlistedFilesOfAnOpenEnvelopeRefuseNoSigner(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		c, document := s.NewUnrecordedClient("a"), client.NewFile("document", []byte("document"))
		firstID, secondID := createUnrecordedEnvelope(t, c, document), createUnrecordedEnvelope(t, c, document)
		setUnrecordedQuota(t, s, 1)
		require.NoError(t, uploadSmallFile(t, c, ""))
		_, err := c.UploadFileForEnvelope(t.Context(), firstID, newFileOverAllowance())
		require.NoError(t, err)
		_, err = c.ApplyAction(t.Context(), firstID, client.ActionRequest{Type: client.StepSign, PartyID: "p1", ExpectedVersion: 5, Files: []client.File{newFileOverAllowance()}})
		requireCode(t, client.CodeVersionConflict, err)
		time.Sleep(usageLag)
		for _, id := range []string{firstID, secondID} {
			require.NoError(t, uploadSmallFile(t, c, id))
			require.NoError(t, signWithSmallFile(t, c, id))
		}
		require.NoError(t, uploadSmallFile(t, c, ""))
	}, scenario.WithoutCleanup, withOneShard)
}

func TestUploadsForAnEnvelopeThatIsNotOpenFillTheAllowance(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		t.Run(fmt.Sprint("purged_", isPurged), func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				c, document := s.NewUnrecordedClient("a"), client.NewFile("document", []byte("document"))
				openID, closedID := createUnrecordedEnvelope(t, c, document), createUnrecordedEnvelope(t, c, document)
				_, err := c.ApplyAction(t.Context(), closedID, client.ActionRequest{Type: client.StepVoid})
				require.NoError(t, err)
				expectedCode := client.CodeInvalidTransition
				if isPurged {
					require.NoError(t, c.PurgeEnvelope(t.Context(), closedID))
					expectedCode = client.CodePurged
				}
				setUnrecordedQuota(t, s, 1)
				require.NoError(t, uploadSmallFile(t, c, ""))
				time.Sleep(usageLag)
				_, err = c.UploadFileForEnvelope(t.Context(), closedID, newFileOverAllowance())
				require.NoError(t, err)
				time.Sleep(usageLag)
				otherTenantID := s.NewCreate(history.NewFile(10))(s.Recorder.PickTarget("other", "a")).EnvelopeID
				for _, id := range []string{"", closedID, otherTenantID} {
					requireCode(t, client.CodeQuotaExceeded, uploadSmallFile(t, c, id))
				}
				requireCode(t, expectedCode, signWithSmallFile(t, c, closedID))
				require.NoError(t, uploadSmallFile(t, c, openID))
				require.NoError(t, signWithSmallFile(t, c, openID))
			}, scenario.WithoutCleanup, withOneShard)
		})
	}
}

func TestListedFileAndRepeatedUploadAreAcceptedOverTheAllowance(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		c, counted := s.NewUnrecordedClient("a"), newFileOverAllowance()
		listed, listedContent := newRandomFile(100_000)
		createUnrecordedEnvelope(t, c, listed)
		setUnrecordedQuota(t, s, 1)
		for range 2 {
			_, err := c.UploadFile(t.Context(), counted)
			require.NoError(t, err)
			time.Sleep(usageLag)
		}
		_, err := c.UploadStream(t.Context(), bytes.NewReader(listedContent))
		require.NoError(t, err)
		refused, refusedContent := newRandomFile(100_000)
		_, err = c.UploadStream(t.Context(), bytes.NewReader(refusedContent))
		requireCode(t, client.CodeQuotaExceeded, err)
		_, err = c.DownloadFile(t.Context(), refused.SHA256, new(bytes.Buffer))
		requireCode(t, client.CodeNotFound, err)
	}, scenario.WithoutCleanup, withOneShard)
}

func TestDocumentOfAPurgedEnvelopeIsNoUnreferencedUpload(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		c, document := s.NewUnrecordedClient("a"), newFileOverAllowance()
		setUnrecordedQuota(t, s, 100<<20)
		_, err := c.UploadFile(t.Context(), document)
		require.NoError(t, err)
		time.Sleep(usageLag)
		id := createUnrecordedEnvelope(t, c, document)
		_, err = c.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepVoid})
		require.NoError(t, err)
		require.NoError(t, c.PurgeEnvelope(t.Context(), id))
		setUnrecordedQuota(t, s, 1)
		time.Sleep(usageLag)
		require.NoError(t, uploadSmallFile(t, c, ""))
	}, scenario.WithoutCleanup, withOneShard)
}

func TestUploadThatTheOtherSiteListsLateStopsCounting(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id, file := s.CreateEnvelope("a"), history.NewFile(custody.MinUploadAllowance+1)
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
		s.WaitForSuccess("a", s.NewUpload(file))
		for range 6 {
			time.Sleep(usageLag)
			requireQuotaExceeded(t, s.SendOnce("a", s.NewUpload(history.NewFile(100))))
		}
		s.WaitForSuccess("b", s.NewAction(id, client.StepSign, file))
		time.Sleep(usageLag)
		require.True(t, s.SendOnce("a", s.NewUpload(history.NewFile(100))).IsSuccess())
	}, scenario.WithoutCleanup, withOneShard)
}

func TestOldQuotaVerdictRefusesNoCreateBesideASlowMeter(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id, nodes := s.WaitForSuccess("a", s.NewCreate(history.NewFile(5000))).EnvelopeID, []string{"a1", "a2", "a3"}
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(4000))})
		for _, node := range nodes {
			requireQuotaExceeded(t, s.SendOnce(node, s.NewCreate(history.NewFile(10))))
		}
		time.Sleep(usageLag)
		s.WaitForSuccess("a", s.NewAction(id, client.StepVoid))
		s.WaitForSuccess("a", s.NewPurge(id))
		s.InjectFaults("slow a 60ms")
		time.Sleep(usageLag)
		for _, node := range nodes {
			require.True(t, s.WaitForAnswer(node, s.NewCreate(history.NewFile(10))).IsSuccess(), node)
		}
		s.InjectFaults("slow a 0s")
	}, withOneShard)
}

func TestQuotaCountsRecords(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		c, metadata := s.NewUnrecordedClient("a"), map[string]string{}
		for index := range 50 {
			metadata[fmt.Sprint(index)] = strings.Repeat("x", 1000)
		}
		setUnrecordedQuota(t, s, 10_000)
		request := client.CreateRequest{Documents: []client.File{client.NewFile("document", []byte("document"))}, Parties: workload.NewParties(1), Metadata: metadata}
		create, err := c.CreateEnvelope(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(usageLag)
		for _, site := range []string{"a", "b"} {
			_, err = s.NewUnrecordedClient(site).CreateEnvelope(t.Context(), request)
			requireCode(t, client.CodeQuotaExceeded, err)
		}
		signature := client.ActionRequest{Type: client.StepSign, PartyID: "p1", Metadata: metadata, Files: []client.File{client.NewFile("signature", []byte("signature"))}}
		_, err = c.ApplyAction(t.Context(), create.EnvelopeID, signature)
		require.NoError(t, err)
		require.NoError(t, c.PurgeEnvelope(t.Context(), create.EnvelopeID))
		time.Sleep(usageLag)
		_, err = c.CreateEnvelope(t.Context(), request)
		require.NoError(t, err)
	}, scenario.WithoutCleanup, withOneShard)
}

func TestMultipartCreateIsNotRefusedForItsOwnFiles(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		documents := []client.File{newFileOverAllowance()}
		for range 6 {
			document, _ := newRandomFile(2 << 20)
			documents = append(documents, document)
		}
		setUnrecordedQuota(t, s, 1000)
		s.InjectFaults("slow a --bandwidth-mbit 30")
		createUnrecordedEnvelope(t, s.NewUnrecordedClient("a"), documents...)
	}, scenario.WithoutCleanup, withOneShard)
}

func TestRefusedUploadsDelayNoOtherTenant(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		flooding, listed := s.NewUnrecordedClient("a"), history.NewFile(1000)
		s.WaitForSuccess("a1", s.NewCreate(listed))
		setUnrecordedQuota(t, s, 1)
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
		_, err := flooding.UploadFile(t.Context(), newFileOverAllowance())
		require.NoError(t, err)
		s.WaitForSuccess("a1", s.NewUpload(history.NewFile(custody.MinUploadAllowance+1)))
		time.Sleep(usageLag)
		requireQuotaExceeded(t, s.SendOnce("a1", s.NewUpload(history.NewFile(100))))
		s.InjectFaults("slow a2 10ms", "slow a3 10ms")
		var flood sync.WaitGroup
		for range 900 {
			flood.Go(func() { _ = uploadSmallFile(t, flooding, "") }) // Each is refused.
		}
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		s.WaitForSuccess("a1", s.NewUpload(listed))
		require.Less(t, time.Since(startTime), 500*time.Millisecond)
		flood.Wait()
	}, scenario.WithoutCleanup)
}

func TestQuotaHoldsWhileAShardHasNoLeader(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.WaitForSuccess("a", s.NewCreate(history.NewFile(5000)))
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(4000))})
		requireQuotaExceeded(t, s.SendOnce("a5", s.NewCreate(history.NewFile(10))))
		s.InjectFaults("kill witness", "kill a1", "kill a2")
		for range 20 {
			time.Sleep(usageLag)
			require.False(t, s.SendOnce("a5", s.NewCreate(history.NewFile(10))).IsSuccess())
		}
		s.InjectFaults("start witness", "start a1", "start a2")
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestUnknownEnvelopeOfAnAbsentSiteDoesNotLiftTheAllowance(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		c, unknownID := s.NewUnrecordedClient("a"), s.CreateEnvelope("b") // It belongs to another tenant.
		openID := createUnrecordedEnvelope(t, s.NewUnrecordedClient("b"), client.NewFile("document", []byte("document")))
		setUnrecordedQuota(t, s, 1)
		s.InjectFaults("kill b")
		time.Sleep(usageLag)
		_, err := c.UploadFileForEnvelope(t.Context(), unknownID, newFileOverAllowance())
		require.NoError(t, err)
		time.Sleep(usageLag)
		requireCode(t, client.CodeUnavailable, uploadSmallFile(t, c, unknownID))
		require.NoError(t, uploadSmallFile(t, c, openID))
		require.NoError(t, signWithSmallFile(t, c, openID))
		s.InjectFaults("start b")
	}, scenario.WithoutCleanup, withOneShard)
}

func TestTenantWithAQuotaTakesAHoldWithoutHalfOfASite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1 << 40))})
		s.InjectFaults("kill a3", "kill a4")
		time.Sleep(usageLag)
		updateTenant(t, s, client.TenantUpdate{Holds: []string{"case"}})
		s.InjectFaults("start a3", "start a4")
	}, withOneShard, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}
