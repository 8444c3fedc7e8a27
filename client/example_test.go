package client_test

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"

	"serafin.example/store/client"
)

// This example signs a document. It needs a running cluster.
func Example() {
	ctx := context.Background()
	api, err := client.New(client.Options{
		Token: os.Getenv("SERAFIN_TOKEN"),
		Sites: []client.Site{
			{Name: "a", URLs: []string{"https://a1.example.com", "https://a2.example.com"}},
			{Name: "b", URLs: []string{"https://b1.example.com", "https://b2.example.com"}},
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	created, err := api.CreateEnvelope(ctx, client.CreateRequest{
		Title:     "Lease",
		Parties:   []client.Party{{ID: "p1", Name: "A. Tenant", Email: "tenant@example.com"}},
		Documents: []client.File{client.NewFile("lease.pdf", []byte("%PDF-1.4 ..."))},
	})
	if err != nil {
		log.Fatal(err)
	}
	signed, err := api.ApplyAction(ctx, created.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(signed.Status, signed.Durability)
}

// An archived record is verified without a server.
func ExampleRecord_Verify() {
	recordJSON, err := os.ReadFile("testdata/record.json")
	if err != nil {
		log.Fatal(err)
	}
	keysJSON, err := os.ReadFile("testdata/keys.json")
	if err != nil {
		log.Fatal(err)
	}
	record, err := client.ParseRecord(recordJSON)
	if err != nil {
		log.Fatal(err)
	}
	keys, err := client.ParseKeySet(keysJSON)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(record.Status, len(record.Steps), record.Verify(keys))
	// Output: completed 4 <nil>
}

func ExampleClient_SendBulk() {
	api, stopServer := startExampleServer(http.StatusOK,
		`{"row":1,"envelope_id":"e1","version":1,"status":"sent","durability":"two_site"}`,
		`{"row":0,"envelope_id":"e0","version":1,"status":"sent","durability":"two_site"}`)
	defer stopServer()

	request := client.BulkRequest{
		IdempotencyKey: "policy-update-7",
		Title:          "Policy update",
		Documents:      []client.File{client.NewFile("policy.pdf", []byte("%PDF-1.4 ...")).GetReference()},
		Rows: []client.BulkRow{
			{Parties: []client.Party{{ID: "p1", Name: "Ada", Email: "ada@example.com"}}},
			{Parties: []client.Party{{ID: "p1", Name: "Ben", Email: "ben@example.com"}}},
		},
	}
	err := api.SendBulk(context.Background(), request, func(result client.BulkResult) error {
		if result.Problem != nil {
			return result.Problem
		}
		fmt.Println(request.Rows[result.RowIndex].Parties[0].Name, result.Receipt.EnvelopeID)
		return nil
	})
	fmt.Println(err)
	// Output:
	// Ben e1
	// Ada e0
	// <nil>
}

func ExampleHasCode() {
	api, stopServer := startExampleServer(http.StatusConflict, `{"code":"version_conflict","retryable":false}`)
	defer stopServer()

	_, err := api.ApplyAction(context.Background(), "e1", client.ActionRequest{Type: client.StepSign, PartyID: "p1", ExpectedVersion: 2})
	if client.HasCode(err, client.CodeVersionConflict) {
		fmt.Println("the envelope has changed; read it again")
	}
	// Output: the envelope has changed; read it again
}

// startExampleServer returns a client of a server that gives one fixed response.
func startExampleServer(status int, lines ...string) (api *client.Client, stopServer func()) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		for _, line := range lines {
			fmt.Fprintln(writer, line)
		}
	}))
	api, err := client.New(client.Options{Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
	if err != nil {
		log.Fatal(err)
	}
	return api, server.Close
}
