package timing_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func BenchmarkLink(b *testing.B) {
	f := startFixture(b)
	for _, s := range []shape{fileShapes[0], fileShapes[1], fileShapes[3]} {
		request := s.newRequest()
		id, hash := f.createEnvelope(b, request), request.Documents[0].SHA256
		options := client.LinkOptions{Name: "lease.pdf", EnvelopeID: id}
		compareInterfaces(b, "create/"+s.name, interfaces{
			http: func(b *testing.B) func() { return f.preparePost(b, "/v1/files/"+hash.String()+"/links", options) },
			client: prepareCall(func(b *testing.B) error {
				_, err := f.client.CreateDownloadLink(b.Context(), hash, options)
				return err
			}),
			cli: f.prepareCommand("link", id),
		})
		link, err := f.client.CreateDownloadLink(b.Context(), hash, options)
		require.NoError(b, err)
		compareInterfaces(b, "download/"+s.name, interfaces{http: f.prepareGet(link.Path)})
		compareInterfaces(b, "download-with-token/"+s.name, interfaces{http: f.prepareGet("/v1/files/" + hash.String())})
	}
	compareInterfaces(b, "create/500-files", interfaces{cli: f.prepareCommand("link", f.createEnvelope(b, shape{"", 1, 500, 1000}.newRequest()))})
}

// BenchmarkPartyList lists the one envelope of a signer, and the 100,000 of an address that gets a copy of each.
func BenchmarkPartyList(b *testing.B) {
	const copiedEmail = "office@example.com"
	f := startFixture(b)
	request := f.newBulkRequest(b, largeRowCount)
	for index := range request.Rows {
		request.Rows[index].Parties = append(request.Rows[index].Parties, client.Party{ID: "copy", Email: copiedEmail, Role: client.RoleCC})
	}
	f.sendBulk(b, request)
	signerEmail := newParty(largeRowCount / 2).Email
	for index, query := range []client.ListQuery{{PartyEmail: signerEmail}, {PartyEmail: copiedEmail}, {PartyEmail: copiedEmail, PendingEmail: signerEmail}} {
		path, arguments := "/v1/envelopes?party_email="+url.QueryEscape(query.PartyEmail), []string{"list", "--json", "--party-email", query.PartyEmail}
		if query.PendingEmail != "" {
			path, arguments = fmt.Sprint(path, "&pending_email=", url.QueryEscape(query.PendingEmail)), append(arguments, "--pending-email", query.PendingEmail)
		}
		compareInterfaces(b, []string{"1", "first-50", "intersection"}[index], interfaces{f.prepareGet(path), prepareCall(func(b *testing.B) error {
			_, err := f.client.ListEnvelopes(b.Context(), query)
			return err
		}), f.prepareCommand(arguments...)})
	}
	compareInterfaces(b, "all", interfaces{
		http:   f.preparePaging("/v1/envelopes?party_email=" + url.QueryEscape(copiedEmail) + "&"),
		client: f.prepareIteration(client.ListQuery{PartyEmail: copiedEmail}),
		cli:    f.prepareCommand("list", "--party-email", copiedEmail, "--limit", "0", "--json"),
	})
}
