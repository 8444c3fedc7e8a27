package timing_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

const largeRowCount = 100_000

func (f *fixture) newBulkRequest(b *testing.B, rowCount int) client.BulkRequest {
	document := client.NewFile("policy.pdf", newContent(4<<10))
	_, err := f.client.UploadFile(b.Context(), document)
	require.NoError(b, err)
	request := client.BulkRequest{Title: "Policy", Documents: []client.File{document.GetReference()}}
	for index := range rowCount {
		request.Rows = append(request.Rows, client.BulkRow{Parties: []client.Party{newParty(index)}})
	}
	return request
}

func (f *fixture) sendBulk(b *testing.B, request client.BulkRequest) {
	require.NoError(b, f.client.SendBulk(b.Context(), request, func(result client.BulkResult) error {
		if result.Problem != nil {
			return result.Problem
		}
		return nil
	}))
}

func writeCSV(b *testing.B, rowCount int) string {
	content := []byte("Name,Email\n")
	for index := range rowCount {
		party := newParty(index)
		content = fmt.Appendf(content, "%s,%s\n", party.Name, party.Email)
	}
	path := filepath.Join(b.TempDir(), "rows.csv")
	require.NoError(b, os.WriteFile(path, content, 0o600))
	return path
}

func BenchmarkBulkSend(b *testing.B) {
	f := startFixture(b)
	for _, rowCount := range []int{100, largeRowCount} {
		compareInterfaces(b, fmt.Sprint(rowCount), interfaces{
			http: func(b *testing.B) func() { return f.preparePost(b, "/v1/bulk-sends", f.newBulkRequest(b, rowCount)) },
			client: func(b *testing.B) func() {
				request := f.newBulkRequest(b, rowCount)
				return func() { f.sendBulk(b, request) }
			},
			cli: func(b *testing.B) func() {
				return f.prepareCommand("bulk-send", writeCSV(b, rowCount), writeFiles(b, 1, 4<<10)[0], "--title", rand.Text(), "--json")(b)
			},
		})
		compareInterfaces(b, fmt.Sprint(rowCount, "-dry-run"), interfaces{cli: func(b *testing.B) func() {
			return prepareProcess(nil, "bulk-send", writeCSV(b, rowCount), writeFiles(b, 1, 4<<10)[0], "--dry-run")(b)
		}})
	}
}

// preparePaging reads all pages of path, which ends with "?" or "&", and decodes only what leads to the next page.
func (f *fixture) preparePaging(path string) operation {
	return func(b *testing.B) func() {
		return func() {
			for query := "limit=1000"; ; {
				var body bytes.Buffer
				var page struct {
					NextCursor string `json:"next_cursor"`
					Cursor     string `json:"cursor"`
					HasMore    bool   `json:"has_more"`
				}
				f.sendRequest(b, http.MethodGet, path+query, nil, &body)
				require.NoError(b, json.Unmarshal(body.Bytes(), &page))
				if page.NextCursor == "" && !page.HasMore {
					return
				}
				query = "limit=1000&cursor=" + url.QueryEscape(page.NextCursor+page.Cursor)
			}
		}
	}
}

func (f *fixture) prepareIteration(query client.ListQuery) operation {
	return prepareCall(func(b *testing.B) error {
		for _, err := range f.client.IterateEnvelopes(b.Context(), query) {
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// BenchmarkRead reads lists and the change feed of 100,000 envelopes.
func BenchmarkRead(b *testing.B) {
	f := startFixture(b)
	f.sendBulk(b, f.newBulkRequest(b, largeRowCount))
	prepareList := func(query client.ListQuery) operation {
		return prepareCall(func(b *testing.B) error {
			_, err := f.client.ListEnvelopes(b.Context(), query)
			return err
		})
	}
	email := newParty(largeRowCount / 2).Email
	compareInterfaces(b, "list/50", interfaces{f.prepareGet("/v1/envelopes"), prepareList(client.ListQuery{}), f.prepareCommand("list", "--json")})
	compareInterfaces(b, "list/inbox", interfaces{
		f.prepareGet("/v1/envelopes?pending_email=" + url.QueryEscape(email)), prepareList(client.ListQuery{PendingEmail: email}),
		f.prepareCommand("list", "--pending-email", email, "--json"),
	})
	compareInterfaces(b, "list/all", interfaces{
		http:   f.preparePaging("/v1/envelopes?"),
		client: f.prepareIteration(client.ListQuery{}),
		cli:    f.prepareCommand("list", "--limit", "0", "--json"),
	})
	compareInterfaces(b, "feed/100", interfaces{http: f.prepareGet("/v1/events"), client: prepareCall(func(b *testing.B) error {
		_, err := f.client.ReadEvents(b.Context(), client.EventQuery{})
		return err
	})})
	compareInterfaces(b, "feed/all", interfaces{
		http: f.preparePaging("/v1/events?"),
		client: prepareCall(func(b *testing.B) (err error) {
			for page := (client.EventPage{HasMore: true}); page.HasMore && err == nil; {
				page, err = f.client.ReadEvents(b.Context(), client.EventQuery{Cursor: page.Cursor, Limit: 1000})
			}
			return err
		}),
		cli: f.prepareCommand("feed", "--json"),
	})
}
