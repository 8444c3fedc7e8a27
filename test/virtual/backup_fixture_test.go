package virtual

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// backupFixture is a repository in memory.
type backupFixture struct {
	t          *testing.T
	store      *objectstoretest.Memory
	repository *repository.Repository
	key        *repository.Key
}

func newBackupFixture(t *testing.T) *backupFixture {
	f := &backupFixture{t: t, store: objectstoretest.NewMemory()}
	key, err := repository.GenerateKey()
	require.NoError(t, err)
	f.key = key
	require.NoError(t, repository.Create(t.Context(), f.store, key))
	f.repository, err = repository.Open(t.Context(), f.store, key)
	require.NoError(t, err)
	return f
}

// newSession takes nil for the commands that need no cluster.
func (f *backupFixture) newSession(cluster *testcluster.Cluster) backup.Session {
	session := backup.Session{Repository: f.repository, Concurrency: 8, RetryTimeout: 10 * time.Second, Notes: f.t.Output()}
	if cluster != nil {
		var err error
		session.Cluster, err = clusterapi.NewClient(cluster.File, session.RetryTimeout)
		require.NoError(f.t, err)
		f.t.Cleanup(session.Cluster.Close)
	}
	return session
}

func (f *backupFixture) runBackup(cluster *testcluster.Cluster) map[backup.Outcome]int64 {
	f.t.Helper()
	report, err := f.newSession(cluster).RunBackup(f.t.Context(), backup.RunOptions{})
	require.NoError(f.t, err)
	return report.Counts
}

func (f *backupFixture) verifyRepository() error {
	_, err := f.newSession(nil).VerifyRepository(f.t.Context())
	return err
}

func openKeyAdministrator(cluster *testcluster.Cluster) (*admin.KeyAdministrator, error) {
	return admin.OpenKeyAdministrator(cluster.Directory, cluster.File, io.Discard)
}

func (f *backupFixture) restoreInto(cluster *testcluster.Cluster, options backup.RestoreOptions) (map[backup.Outcome]int64, error) {
	options.OpenAuthority = func() (backup.Authority, error) { return openKeyAdministrator(cluster) }
	session := f.newSession(cluster)
	session.Concurrency = 64
	report, err := session.RestoreEnvelopes(f.t.Context(), options)
	return report.Counts, err
}

// findObjectKeys returns the sorted keys that contain part.
func (f *backupFixture) findObjectKeys(part string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.store.CopyObjects())), func(key string) bool { return !strings.Contains(key, part) })
}

func (f *backupFixture) searchRepository(envelopes ...*scenario.MarkedEnvelopes) *scenario.MarkerSearch {
	keyPath, search := filepath.Join(f.t.TempDir(), "backup.key"), scenario.NewMarkerSearch(envelopes...)
	require.NoError(f.t, f.key.WriteFile(keyPath))
	require.NoError(f.t, search.SearchRepository(f.t.Context(), f.store, keyPath))
	return search
}

// findEnvelopeObjectKeys returns the bundles and the tombstone of an envelope.
func (f *backupFixture) findEnvelopeObjectKeys(envelopeID string) []string {
	return slices.DeleteFunc(f.findObjectKeys(envelopeID[1:]), func(key string) bool { return !strings.HasPrefix(key, "envelopes/") })
}

// startNewCluster returns an empty cluster with other keys, nodes and shards than that of a scenario.
func startNewCluster(t *testing.T, original *testcluster.Cluster, adjustments ...func(*testcluster.Options)) *testcluster.Cluster {
	options := testcluster.Options{Directory: filepath.Join(original.Directory, "new"), NodesPerSite: 4, ShardCount: 5, RTT: 30 * time.Millisecond}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	virtual := virtualcluster.Start(t, options, 1)
	cluster := testcluster.Attach(t, options.Directory, virtual.File, virtual.ApplyFault)
	return cluster
}

func selectEnvelopes(t *testing.T, envelopeIDs ...string) (selection backup.Selection) {
	for _, text := range envelopeIDs {
		id, err := ids.ParseEnvelopeID(text)
		require.NoError(t, err)
		selection.EnvelopeIDs = append(selection.EnvelopeIDs, id)
	}
	return selection
}

func newRandomContent(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

// lease is an envelope with one signer, whose signed file starts with the document.
type lease struct {
	id     string
	create client.CreateRequest
	sign   client.ActionRequest
}

func createLease(t *testing.T, api *client.Client) lease {
	document := newRandomContent(20 << 10)
	created := lease{
		create: client.CreateRequest{
			IdempotencyKey: rand.Text(), Title: "Lease", Documents: []client.File{client.NewFile("lease.pdf", document)},
			Parties: []client.Party{{ID: "p1", Name: "A. Tenant", Email: "tenant@example.com"}},
		},
		sign: client.ActionRequest{
			IdempotencyKey: rand.Text(), Type: client.StepSign, PartyID: "p1", Files: []client.File{client.NewFile("signed.pdf", slices.Concat(document, newRandomContent(1<<10)))},
		},
	}
	receipt, err := api.CreateEnvelope(t.Context(), created.create)
	require.NoError(t, err)
	created.id = receipt.EnvelopeID
	return created
}

func signLease(t *testing.T, api *client.Client, open lease) lease {
	receipt, err := api.ApplyAction(t.Context(), open.id, open.sign)
	require.NoError(t, err)
	require.Equal(t, client.StatusCompleted, receipt.Status)
	return open
}

// completeLeases uses both sites in turn.
func completeLeases(t *testing.T, cluster *testcluster.Cluster, count int) (leases []lease) {
	clients := []*client.Client{cluster.NewSiteClient("a"), cluster.NewSiteClient("b")}
	for index := range count {
		leases = append(leases, signLease(t, clients[index%2], createLease(t, clients[index%2])))
	}
	return leases
}

// sendNotices creates count envelopes of one document, and voids them.
func sendNotices(t *testing.T, api *client.Client, document []byte, count int) (envelopeIDs []string) {
	request := client.BulkRequest{IdempotencyKey: rand.Text(), Title: "Notice", Documents: []client.File{client.NewFile("notice.pdf", document)}}
	for index := range count {
		request.Rows = append(request.Rows, client.BulkRow{Parties: []client.Party{{ID: "p1", Name: fmt.Sprint("Tenant ", index), Email: "tenant@example.com"}}})
	}
	require.NoError(t, api.SendBulk(t.Context(), request, func(result client.BulkResult) error {
		envelopeIDs = append(envelopeIDs, result.Receipt.EnvelopeID)
		return nil
	}))
	for _, id := range envelopeIDs {
		_, err := api.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepVoid})
		require.NoError(t, err)
	}
	return envelopeIDs
}

func readAllRecords(t *testing.T, api *client.Client) (records []*client.Record) {
	for summary, err := range api.IterateEnvelopes(t.Context(), client.ListQuery{}) {
		require.NoError(t, err)
		record, err := api.GetEnvelope(t.Context(), summary.ID)
		require.NoError(t, err)
		records = append(records, record)
	}
	require.NotEmpty(t, records)
	return records
}

// requireRestored checks the steps, the seal against the cluster's published keys, and the bytes of every file.
func requireRestored(t *testing.T, api *client.Client, expectedRecords ...*client.Record) {
	t.Helper()
	keys, err := api.GetKeys(t.Context())
	require.NoError(t, err)
	for _, expected := range expectedRecords {
		record, err := api.GetEnvelope(t.Context(), expected.ID)
		require.NoError(t, err)
		require.NoError(t, record.Verify(keys))
		if record.Status == client.StatusExpired && expected.Status != client.StatusExpired {
			record.Steps = record.Steps[:len(record.Steps)-1]
		}
		require.Equal(t, expected.Steps, record.Steps)
		require.Equal(t, expected.Seal, record.Seal)
		for _, step := range record.Steps {
			for _, file := range step.Files {
				var content bytes.Buffer
				_, err := api.DownloadFile(t.Context(), file.SHA256, &content)
				require.NoError(t, err)
				require.Equal(t, file.SHA256, client.NewFile("", content.Bytes()).SHA256)
			}
		}
	}
}

// requireNothingMissed checks that a comparison with the idle cluster finds no change that the cursors have passed.
func (f *backupFixture) requireNothingMissed(cluster *testcluster.Cluster) {
	f.t.Helper()
	report, err := f.newSession(cluster).RunBackup(f.t.Context(), backup.RunOptions{IsFull: true})
	require.NoError(f.t, errors.Join(err, f.verifyRepository()))
	for _, outcome := range []backup.Outcome{backup.OutcomeStored, backup.OutcomePurged, backup.OutcomePolicies} {
		require.Zero(f.t, report.Counts[outcome], outcome)
	}
}
