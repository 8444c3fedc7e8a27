package scenario

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/server/diagnostics"
)

// MarkedKind selects the requests of CreateMarkedEnvelopes.
type MarkedKind int

// The kinds.
const (
	MarkedSignature MarkedKind = iota
	MarkedLargeFile
	MarkedBulkSend
	MarkedImport
	MarkedKindCount
)

// MarkedEnvelopes are terminal envelopes with a random marker in each text and file.
type MarkedEnvelopes struct {
	IDs []string
	// Markers maps the name of a field to its marker.
	Markers map[string][]byte
}

func (m *MarkedEnvelopes) newText(fieldName string) string {
	text := strings.ToLower(rand.Text())
	m.Markers[fieldName] = []byte(text[4:20])
	return text
}

func (m *MarkedEnvelopes) newContent(fieldName string, size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	m.Markers[fieldName] = content[size/2:][:32]
	return content
}

func (m *MarkedEnvelopes) newParty(prefix string) client.Party {
	return client.Party{ID: "p1", Name: m.newText(prefix + "name"), Email: m.newText(prefix+"email") + "@example.com"}
}

func (m *MarkedEnvelopes) newMetadata(prefix string) map[string]string {
	return map[string]string{m.newText(prefix + "metadata key"): m.newText(prefix + "metadata value")}
}

// NewUnrecordedClient returns a client of site for a tenant that the history does not cover.
func (s *Scenario) NewUnrecordedClient(site string) *client.Client {
	token, err := provision.IssueToken(admin.FindOperatorDirectory(s.Directory), auth.Claims{TenantName: "unrecorded", Scopes: auth.AllScopes}, 24*time.Hour)
	require.NoError(s.t, err)
	return s.NewSiteClient(site).WithToken(token)
}

// RetryUntilAnswered repeats an idempotent call through any outage.
func RetryUntilAnswered(ctx context.Context, call func() error) error {
	for {
		err := call()
		if answer, isAnswer := errors.AsType[*client.Problem](err); err == nil || isAnswer && answer.Status < 500 || clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// CreateMarkedEnvelopes takes a client of one site, so that a repeat creates no second envelope.
func CreateMarkedEnvelopes(ctx context.Context, api *client.Client, kind MarkedKind) (*MarkedEnvelopes, error) {
	m, size := &MarkedEnvelopes{Markers: map[string][]byte{}}, 20<<10
	if kind == MarkedLargeFile {
		size = 1200 << 10
	}
	document := m.newContent("document", size)
	create := client.CreateRequest{
		IdempotencyKey: rand.Text(), Title: m.newText("title"), ExternalID: m.newText("external id"), Metadata: m.newMetadata(""),
		Parties: []client.Party{m.newParty("")}, Documents: []client.File{client.NewFile(m.newText("file name")+".pdf", document)},
	}
	err := RetryUntilAnswered(ctx, func() (err error) {
		m.IDs, err = sendCreate(ctx, api, kind, create)
		return err
	})
	var actions []client.ActionRequest
	switch kind {
	case MarkedBulkSend:
		actions = []client.ActionRequest{{Type: client.StepVoid, Metadata: m.newMetadata("void ")}}
	case MarkedSignature, MarkedLargeFile:
		successor := m.newParty("new ")
		actions = []client.ActionRequest{
			{Type: client.StepView, PartyID: "p1", Metadata: m.newMetadata("view ")},
			{Type: client.StepReassign, PartyID: "p1", Name: successor.Name, Email: successor.Email},
			{Type: client.StepSign, PartyID: "p1", Files: []client.File{client.NewFile("signed.pdf", slices.Concat(document, m.newContent("signature", 1<<10)))}},
		}
	}
	for _, id := range m.IDs {
		for _, action := range actions {
			if action.IdempotencyKey = rand.Text(); err == nil {
				err = RetryUntilAnswered(ctx, func() error {
					_, err := api.ApplyAction(ctx, id, action)
					return err
				})
			}
		}
	}
	return m, err
}

func sendCreate(ctx context.Context, api *client.Client, kind MarkedKind, create client.CreateRequest) (envelopeIDs []string, err error) {
	var receipt client.Receipt
	switch kind {
	case MarkedBulkSend:
		row := client.BulkRow{Parties: create.Parties, ExternalID: create.ExternalID}
		request := client.BulkRequest{IdempotencyKey: create.IdempotencyKey, Title: create.Title, Metadata: create.Metadata, Documents: create.Documents, Rows: []client.BulkRow{row, row}}
		err = api.SendBulk(ctx, request, func(result client.BulkResult) error {
			envelopeIDs = append(envelopeIDs, result.Receipt.EnvelopeID)
			return nil
		})
		return envelopeIDs, err
	case MarkedImport:
		endTime := time.Date(2021, 3, 1, 9, 0, 0, 0, time.UTC)
		receipt, err = api.ImportEnvelope(ctx, client.ImportRequest{
			Source: "OldSign", Status: client.StatusVoided, CreatedAt: endTime, EndedAt: endTime,
			Title: create.Title, ExternalID: create.ExternalID, Metadata: create.Metadata, Documents: create.Documents, Parties: []client.ImportParty{{Party: create.Parties[0]}},
		})
	default:
		receipt, err = api.CreateEnvelope(ctx, create)
	}
	return []string{receipt.EnvelopeID}, err
}

// PurgeEnvelopes repeats each purge until it has succeeded.
func (m *MarkedEnvelopes) PurgeEnvelopes(ctx context.Context, api *client.Client) (err error) {
	for _, id := range m.IDs {
		if err == nil {
			err = RetryUntilAnswered(ctx, func() error { return api.PurgeEnvelope(ctx, id) })
		}
	}
	return err
}

// MarkerSearch collects the locations of the markers of envelopes.
type MarkerSearch struct {
	Envelopes []*MarkedEnvelopes
	// Findings maps a location to the fields that it contains.
	Findings map[string][]string
}

// NewMarkerSearch returns a search without findings.
func NewMarkerSearch(envelopes ...*MarkedEnvelopes) *MarkerSearch {
	return &MarkerSearch{Envelopes: envelopes, Findings: map[string][]string{}}
}

func (s *MarkerSearch) searchContent(location string, content []byte) {
	for _, envelopes := range s.Envelopes {
		for _, fieldName := range slices.Sorted(maps.Keys(envelopes.Markers)) {
			if bytes.Contains(content, envelopes.Markers[fieldName]) {
				s.Findings[location] = append(s.Findings[location], fieldName+" of "+envelopes.IDs[0])
			}
		}
	}
}

// SearchFiles reads all files under path. label precedes each location.
func (s *MarkerSearch) SearchFiles(label string, fileSystem vfs.FS, path string) {
	visitFiles(fileSystem, path, func(path string, content []byte) { s.searchContent(label+path, content) })
}

// SearchObjects reads all objects of store. With identities it decrypts them, except for a repository's descriptor.
func (s *MarkerSearch) SearchObjects(ctx context.Context, label string, store objectstore.Store, identities ...age.Identity) error {
	for object, err := range store.List(ctx, "", "") {
		var content []byte
		if err == nil {
			content, err = objectstore.ReadAll(ctx, store, object.Key, object.Size)
		}
		if err == nil && len(identities) > 0 && object.Key != "repository.json" {
			var plaintext io.Reader
			if plaintext, err = age.Decrypt(bytes.NewReader(content), identities...); err == nil {
				content, err = io.ReadAll(plaintext)
			}
		}
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		s.searchContent(label+object.Key, append(content, object.Key...))
	}
	return nil
}

// SearchRepository decrypts the objects of a backup.
func (s *MarkerSearch) SearchRepository(ctx context.Context, store objectstore.Store, keyPath string) error {
	keyText, err := os.ReadFile(keyPath)
	if err != nil {
		return err
	}
	identities, err := age.ParseIdentities(bytes.NewReader(keyText))
	if err != nil {
		return err
	}
	return s.SearchObjects(ctx, "backup:", store, identities...)
}

// WaitForErasureReport polls the status of the cluster.
func (s *Scenario) WaitForErasureReport(description string, isExpected func(*diagnostics.Report) bool) (report *diagnostics.Report) {
	s.t.Helper()
	adminClient, err := clusterclient.NewAdminClient(s.File, s.File.OperatorToken)
	require.NoError(s.t, err)
	s.WaitUntil(description, func() error {
		report, err = clusterclient.GetFromAnyNode[diagnostics.Report](s.t.Context(), adminClient, s.File.GetURLs("a"), diagnostics.StatusPath)
		if err == nil && !isExpected(report) {
			time.Sleep(time.Second)
			return fmt.Errorf("the erasure reports are %+v and %+v", report.Sites[0].Erasure, report.Sites[1].Erasure)
		}
		return err
	})
	return report
}

// WaitUntilErasureIsReported requires that every shard has a leader, because only leaders report purges.
func (s *Scenario) WaitUntilErasureIsReported() {
	s.t.Helper()
	s.WaitForErasureReport("both sites report the erasure", func(report *diagnostics.Report) bool {
		a, b := report.Sites[0], report.Sites[1]
		return a.Erasure == nil && b.Erasure == nil && a.Shards.Led == report.ShardCount && b.Shards.Led == report.ShardCount
	})
}
