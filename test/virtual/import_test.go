package virtual

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/manifest"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/store/auditlog"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

var importCreateTime = time.Date(2021, 3, 1, 9, 0, 0, 0, time.UTC)

func newImportRequest(externalID string, status client.EnvelopeStatus) client.ImportRequest {
	return client.ImportRequest{
		Source: "OldSign", ExternalID: externalID, Status: status, CreatedAt: importCreateTime, EndedAt: importCreateTime.Add(72 * time.Hour), Title: "Lease",
		Parties: []client.ImportParty{
			{Party: client.Party{ID: "p1", Email: "ada@example.com"}, Status: client.PartySigned, ActedAt: importCreateTime.Add(time.Hour)},
			{Party: client.Party{ID: "p2", Email: "bob@example.com", Role: client.RoleApprover, Order: 2}},
		},
		Documents: []client.File{client.NewFile("lease.pdf", newRandomContent(20<<10))},
	}
}

func importEnvelope(t *testing.T, api *client.Client, request client.ImportRequest) client.Receipt {
	t.Helper()
	receipt, err := api.ImportEnvelope(t.Context(), request)
	require.NoError(t, err)
	return receipt
}

func listSummaries(t *testing.T, api *client.Client, query client.ListQuery) (summaries []client.EnvelopeSummary) {
	t.Helper()
	for summary, err := range api.IterateEnvelopes(t.Context(), query) {
		require.NoError(t, err)
		summaries = append(summaries, summary)
	}
	return summaries
}

func TestImportNeverLooksLikeASignatureMadeHere(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		a, b, ctx := s.NewSiteClient("a"), s.NewSiteClient("b"), t.Context()
		keys, err := b.GetKeys(ctx)
		require.NoError(t, err)
		for status, expectedPartyStatus := range map[client.EnvelopeStatus]client.PartyStatus{client.StatusCompleted: client.PartyApproved, client.StatusExpired: client.PartyWaiting} {
			request, startTime := newImportRequest(string(status), status), time.Now()
			known, err := b.CheckImport(ctx, request)
			require.True(t, known == nil && err == nil, "%v, %v", known, err)
			receipt := importEnvelope(t, a, request)
			require.Equal(t, []any{1, status, client.TwoSite}, []any{receipt.Version, receipt.Status, receipt.Durability})
			require.Equal(t, receipt, importEnvelope(t, b, request))
			known, err = b.CheckImport(ctx, request)
			require.NoError(t, err)
			require.Equal(t, &receipt, known)

			record, err := b.GetEnvelope(ctx, receipt.EnvelopeID)
			require.NoError(t, err)
			require.NoError(t, record.Verify(keys))
			require.Equal(t, &client.Import{Source: "OldSign", Status: status, CreatedAt: request.CreatedAt, EndedAt: request.EndedAt, Parties: []client.PartyOutcome{
				{ID: "p1", Status: client.PartySigned, ActedAt: request.Parties[0].ActedAt}, {ID: "p2", Status: expectedPartyStatus},
			}}, record.Import)
			require.Equal(t, []any{client.StepImport, ""}, []any{record.Steps[0].Type, record.Seal})
			require.WithinDuration(t, startTime, record.Steps[0].Time, 5*time.Second)
			seal, err := jose.ParseSignedCompact(record.ImportSeal, []jose.SignatureAlgorithm{jose.EdDSA})
			require.NoError(t, err)
			require.JSONEq(t, fmt.Sprintf(`{"envelope_id":%q,"import_hash":"%s","version":1}`, record.ID, receipt.StepHash), string(seal.UnsafePayloadWithoutVerification()))
			requireForgeriesFail(t, record, keys)

			summary := listSummaries(t, b, client.ListQuery{ExternalID: request.ExternalID, Status: status, CreatedBefore: request.EndedAt})[0]
			require.Equal(t, []any{record.Import, request.CreatedAt, record.Steps[0].Time}, []any{summary.Import, summary.CreatedAt, summary.UpdatedAt})
			_, err = a.ApplyAction(ctx, record.ID, client.ActionRequest{Type: client.StepApprove, PartyID: "p2"})
			requireCode(t, client.CodeInvalidTransition, err)
			request.Title = "Loan"
			_, err = b.ImportEnvelope(ctx, request)
			requireCode(t, client.CodeIdempotencyKeyReused, err)
			require.ErrorContains(t, err, `of source "OldSign" was already imported with other content`)
		}
		require.Empty(t, listSummaries(t, a, client.ListQuery{PendingEmail: "bob@example.com"}))
		require.Len(t, listSummaries(t, a, client.ListQuery{PartyEmail: "bob@example.com"}), 2)
		page, err := a.ReadEvents(ctx, client.EventQuery{})
		require.NoError(t, err)
		require.Len(t, page.Events, 2)
		for _, event := range page.Events {
			require.Equal(t, []any{client.StepImport, 0, string(event.Status)}, []any{event.Type, len(event.PendingPartyIDs), event.ExternalID})
		}
		records := listAuditRecords(t, s, "b", "operation=import")
		require.True(t, slices.ContainsFunc(records, func(record auditlog.Record) bool { return record.Outcome == auditlog.Succeeded }))
		require.Len(t, records, 4, "one shared record per site, and two refusals")
	})
}

// requireForgeriesFail changes the top-level members, which no hash covers.
func requireForgeriesFail(t *testing.T, record *client.Record, keys *client.KeySet) {
	encoded, err := record.MarshalJSON()
	require.NoError(t, err)
	for old, replacement := range map[string]string{
		`"import_seal"`: `"seal"`, `"import":`: `"other":`, `OldSign`: `NewSign`, `"acted_at":"2021`: `"acted_at":"2020`,
		`"status":"` + string(record.Status): `"status":"voided`, `"signer","status":"signed"`: `"signer","status":"waiting"`,
	} {
		forged, err := client.ParseRecord([]byte(strings.Replace(string(encoded), old, replacement, 1)))
		require.NoError(t, err)
		require.ErrorIs(t, forged.Verify(keys), client.ErrVerification, replacement)
	}
}

func TestImportIsSubjectToRetentionHoldsAndQuotas(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		api, ctx, request := s.NewClient(), t.Context(), newImportRequest("1", client.StatusCompleted)
		updateTenant(t, s, client.TenantUpdate{RetainSeconds: new(int64(5))})
		id := importEnvelope(t, api, request).EnvelopeID
		requireCode(t, client.CodeRetained, api.PurgeEnvelope(ctx, id))
		requireUsage(t, s, 1, request.Documents[0].Size)
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(1))})
		_, err := api.ImportEnvelope(ctx, newImportRequest("2", client.StatusCompleted))
		requireCode(t, client.CodeQuotaExceeded, err)
		require.Equal(t, id, importEnvelope(t, api, request).EnvelopeID)
		updateTenant(t, s, client.TenantUpdate{QuotaBytes: new(int64(0))})

		require.NoError(t, api.PlaceHold(ctx, id, "case-1"))
		time.Sleep(5 * time.Second)
		requireCode(t, client.CodeRetained, api.PurgeEnvelope(ctx, id))
		require.NoError(t, errors.Join(api.ReleaseHold(ctx, id, "case-1"), api.PurgeEnvelope(ctx, id)))
		_, err = api.CheckImport(ctx, request)
		requireCode(t, client.CodePurged, err)
		_, err = api.ImportEnvelope(ctx, request)
		requireCode(t, client.CodePurged, err)
		request.IdempotencyKey = "corrected"
		require.NotEqual(t, id, importEnvelope(t, api, request).EnvelopeID)
	})
}

func TestImportSurvivesArchivingAndRestore(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		backups, api := newBackupFixture(t), f.NewClient()
		requests := []client.ImportRequest{newImportRequest("1", client.StatusCompleted), newImportRequest("2", client.StatusVoided)}
		for _, request := range requests {
			f.envelopeIDs = append(f.envelopeIDs, importEnvelope(t, api, request).EnvelopeID)
		}
		records := readAllRecords(t, api)
		f.waitUntilArchived("a", "b")
		f.WaitForStatus("a", "has evicted all files", func(status client.SiteStatus) bool { return status.FilesStored == 0 })
		require.Zero(t, f.auditArchive("a", true).DamagedCount)
		requireRestored(t, api, records...)
		backups.runBackup(f.Cluster)
		require.NoError(t, backups.verifyRepository())
		f.ApplyFaults("wipe a", "wipe b", "wipe witness")

		restored := startNewCluster(t, f.Cluster)
		_, err := backups.restoreInto(restored, backup.RestoreOptions{})
		require.NoError(t, err)
		api = restored.NewSiteClient("b")
		requireRestored(t, api, records...)
		for index, request := range requests {
			require.Equal(t, f.envelopeIDs[index], importEnvelope(t, api, request).EnvelopeID)
		}
		require.Len(t, listSummaries(t, api, client.ListQuery{CreatedBefore: importCreateTime.Add(time.Second)}), len(requests))
	}, withArchiveAfter(0))
}

// No purge would ever erase the bundle of the voided attempt, which has another envelope id.
func TestVoidedImportLeavesNoBundle(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		request := newImportRequest("voided", client.StatusCompleted)
		f.waitUntilArchived("a", "b")
		_, err := f.NewSiteClient("a").UploadFile(t.Context(), request.Documents[0])
		require.NoError(t, err)
		request.Documents[0] = request.Documents[0].GetReference()
		// These give every shard of site a a lease, under which it appends the next import although it is cut off.
		manifestImport := newManifestFixture(t, 60)
		manifestImport.requireCompleteImport(f.NewSiteClient("a"), nil)
		f.InjectFaults("cut a b", "cut a witness")
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		_, err = f.NewSiteClient("a").ImportEnvelope(ctx, request)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		importEnvelope(t, f.NewSiteClient("b"), request)
		f.InjectFaults("heal")
		f.WaitUntilHealthy()
		require.Len(t, listSummaries(t, f.NewSiteClient("a"), client.ListQuery{ExternalID: request.ExternalID}), 1)
		require.Zero(t, f.auditArchive("a", false).UnknownCount)
		f.waitForArchive("a", "has the envelope of site b", func(status *archiveapi.Status) bool { return int(status.EnvelopeCount) == len(manifestImport.lines)+1 })
	}, withArchiveAfter(0))
}

func TestPurgedImportIsErased(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		request, content := newImportRequest(rand.Text(), client.StatusCompleted), newRandomContent(scenario.SmallFileSize)
		request.Source, request.Documents = rand.Text(), []client.File{client.NewFile("lease.pdf", content)}
		f.envelopeID = importEnvelope(t, f.NewClient(), request).EnvelopeID
		f.markers = [][]byte{[]byte(request.Source[4:20]), []byte(request.ExternalID[4:20]), content[:32]}
		require.NotEmpty(t, f.findMarkerFiles("b", f.markers[0]))
		f.purgeEnvelope()
		f.requireErasureOnceReported()
	})
}

// manifestFixture is a manifest with one file per line.
type manifestFixture struct {
	t         *testing.T
	directory *manifest.Directory
	lines     []string
}

func newManifestFixture(t *testing.T, lineCount int) *manifestFixture {
	f, path := &manifestFixture{t: t}, t.TempDir()
	for index := range lineCount {
		require.NoError(t, os.WriteFile(filepath.Join(path, fmt.Sprint(index)), newRandomContent(scenario.SmallFileSize), 0o600))
		f.lines = append(f.lines, fmt.Sprintf(`{"source":"OldSign","external_id":"%d","status":"completed","created_at":"2021-03-01T09:00:00Z",`+
			`"ended_at":"2021-03-04T17:00:00Z","parties":[{"id":"p1"}],"documents":[{"path":"%[1]d"}]}`, index))
	}
	var err error
	f.directory, err = manifest.OpenDirectory(path)
	require.NoError(t, err)
	t.Cleanup(func() { f.directory.Close() })
	return f
}

// runImport is one run of the command, which is interrupted after timeout. It calls atThird after a third of the results, and then reverses the lines.
func (f *manifestFixture) runImport(api *client.Client, timeout time.Duration, atThird func()) (counts map[manifest.Outcome]int, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	defer slices.Reverse(f.lines)
	counts, resultCount := map[manifest.Outcome]int{}, 0
	options := manifest.Options{Store: api, Directory: f.directory, Concurrency: 16}
	return counts, manifest.ImportManifest(ctx, strings.NewReader(strings.Join(f.lines, "\n")), options, func(result manifest.Result) error {
		counts[result.Outcome]++
		if resultCount++; resultCount == len(f.lines)/3 && atThird != nil {
			atThird()
		}
		return nil
	})
}

func (f *manifestFixture) requireCompleteImport(api *client.Client, atThird func()) (counts map[manifest.Outcome]int) {
	f.t.Helper()
	counts, err := f.runImport(api, testcluster.Timeout, atThird)
	require.NoError(f.t, err)
	require.Equal(f.t, len(f.lines), counts[manifest.Imported]+counts[manifest.AlreadyImported], counts)
	return counts
}

// requireOneEnvelopePerLine checks each site once both are in sync.
func (f *manifestFixture) requireOneEnvelopePerLine(s *scenario.Scenario) {
	f.t.Helper()
	s.WaitUntilHealthy()
	f.requireCompleteImport(s.NewClient(), nil)
	for _, site := range []string{"a", "b"} {
		api := s.NewSiteClient(site)
		require.Equal(f.t, len(f.lines), f.requireCompleteImport(api, nil)[manifest.AlreadyImported])
		var records []*client.Record
		s.WaitUntil("a list is complete", func() error {
			page, err := api.ListEnvelopes(f.t.Context(), client.ListQuery{Limit: 1000})
			if err != nil || !page.IsComplete {
				return errors.Join(err, client.ErrIncompleteList)
			}
			require.Len(f.t, page.Envelopes, len(f.lines))
			records = readAllRecords(f.t, api)
			return nil
		})
		requireRestored(f.t, api, records...)
	}
}

func TestManifestImportContinuesThroughFailover(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newManifestFixture(t, 120)
		f.requireCompleteImport(s.NewClient(), func() { s.InjectFaults("power-off a") })
		s.InjectFaults("start a")
		f.requireOneEnvelopePerLine(s)
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

// No run knows of an earlier one, so none sends Serafin-Tried-Other-Site.
func TestManifestImportResumesAtTheOtherSiteWithoutDuplicates(t *testing.T) {
	for name, test := range map[string]struct {
		faults, repairs []string
		isTakenOver     bool
	}{
		"site killed":   {[]string{"kill a"}, []string{"start a"}, true},
		"site isolated": {[]string{"cut a b", "cut a witness"}, []string{"heal"}, true},
		"link cut":      {[]string{"cut a b"}, []string{"heal"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				f := newManifestFixture(t, 90)
				_, err := f.runImport(s.NewSiteClient("a"), 6*time.Second, func() { s.InjectFaults(test.faults...) })
				require.ErrorIs(t, err, context.DeadlineExceeded)
				if test.isTakenOver {
					f.requireCompleteImport(s.NewSiteClient("b"), nil)
				} else {
					counts, err := f.runImport(s.NewSiteClient("b"), 6*time.Second, nil)
					require.ErrorIs(t, err, context.DeadlineExceeded)
					require.Zero(t, counts[manifest.Imported])
				}
				s.InjectFaults(test.repairs...)
				f.requireOneEnvelopePerLine(s)
			})
		})
	}
}

func TestSimultaneousImportsAtBothSitesMakeOneEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f := newManifestFixture(t, 60)
		other := &manifestFixture{t, f.directory, slices.Clone(f.lines)}
		otherErr := make(chan error)
		go func() {
			_, err := other.runImport(s.NewSiteClient("b"), testcluster.Timeout, nil)
			otherErr <- err
		}()
		f.requireCompleteImport(s.NewSiteClient("a"), nil)
		require.NoError(t, <-otherErr)
		f.requireOneEnvelopePerLine(s)
	})
}
