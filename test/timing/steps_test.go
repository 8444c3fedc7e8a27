package timing_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// prepareAction times one action with a new file, or without a file if fileSize is 0. prepareEnvelope returns
// the envelope, and the hash that the file replaces, which may be zero.
func (f *fixture) prepareAction(request client.ActionRequest, fileSize int, prepareEnvelope func(*testing.B) (string, client.Hash)) interfaces {
	prepareRequest := func(b *testing.B) (string, client.ActionRequest) {
		envelopeID, replacedHash := prepareEnvelope(b)
		prepared := request
		if fileSize > 0 {
			prepared.Files = []client.File{client.NewFile("0.pdf", newContent(fileSize))}
			prepared.Files[0].Replaces = replacedHash
		}
		return envelopeID, prepared
	}
	return interfaces{
		http: func(b *testing.B) func() {
			envelopeID, prepared := prepareRequest(b)
			var body bytes.Buffer
			writer := multipart.NewWriter(&body)
			encoded, err := json.Marshal(prepared)
			require.NoError(b, errors.Join(err, writer.WriteField("request", string(encoded))))
			for _, file := range prepared.Files {
				content, err := io.ReadAll(io.NewSectionReader(file.Content, 0, file.Size))
				require.NoError(b, errors.Join(err, writer.WriteField(file.SHA256.String(), string(content))))
			}
			require.NoError(b, writer.Close())
			return func() {
				f.sendRequest(b, http.MethodPost, "/v1/envelopes/"+envelopeID+"/actions", body.Bytes(), io.Discard, "Content-Type", writer.FormDataContentType())
			}
		},
		client: func(b *testing.B) func() {
			envelopeID, prepared := prepareRequest(b)
			return func() {
				_, err := f.client.ApplyAction(b.Context(), envelopeID, prepared)
				require.NoError(b, err)
			}
		},
		cli: func(b *testing.B) func() {
			envelopeID, replacedHash := prepareEnvelope(b)
			arguments := []string{string(request.Type), envelopeID}
			if fileSize > 0 {
				arguments = append(arguments, request.PartyID, "--file", writeFiles(b, 1, fileSize)[0])
			}
			if replacedHash != (client.Hash{}) {
				arguments = append(arguments, "--replaces", replacedHash.String())
			}
			return f.prepareCommand(arguments...)(b)
		},
	}
}

// BenchmarkReplaces times a signature with and without the precondition, and a void in awaiting_seal.
func BenchmarkReplaces(b *testing.B) {
	f := startFixture(b)
	sign := client.ActionRequest{Type: client.StepSign, PartyID: "p1"}
	for _, s := range []shape{{"small", 1, 1, 4 << 10}, {"large", 1, 498, 4 << 10}} {
		create := s.newRequest()
		create.SealMode = client.SealManual
		for _, replacedHash := range []client.Hash{{}, create.Documents[0].SHA256} {
			compareInterfaces(b, fmt.Sprint(s.name, "-replaces-", replacedHash != client.Hash{}), f.prepareAction(sign, s.fileSize, func(b *testing.B) (string, client.Hash) {
				return f.createEnvelope(b, create), replacedHash
			}))
		}
		compareInterfaces(b, s.name+"-void", f.prepareAction(client.ActionRequest{Type: client.StepVoid}, 0, func(b *testing.B) (string, client.Hash) {
			envelopeID := f.createEnvelope(b, create)
			_, err := f.client.ApplyAction(b.Context(), envelopeID, sign)
			require.NoError(b, err)
			return envelopeID, client.Hash{}
		}))
	}
}

func BenchmarkBulkVoid(b *testing.B) {
	f := startFixture(b)
	for _, rowCount := range []int{100, 50_000} {
		sendRows := func(b *testing.B) (bulkSendID string) {
			require.NoError(b, f.client.SendBulk(b.Context(), f.newBulkRequest(b, rowCount), func(result client.BulkResult) error {
				bulkSendID = result.Receipt.BulkSendID
				return nil
			}))
			time.Sleep(1100 * time.Millisecond) // The void must not inherit the window of the send.
			return bulkSendID
		}
		expected := client.BulkVoidReport{VoidedCount: rowCount, IsComplete: true}
		compareInterfaces(b, fmt.Sprint(rowCount), interfaces{
			http: func(b *testing.B) func() {
				path := "/v1/bulk-sends/" + sendRows(b) + "/void?cursor="
				return func() {
					for cursor := ""; ; {
						var body bytes.Buffer
						var answer struct {
							client.BulkVoidReport
							NextCursor string `json:"next_cursor"`
						}
						f.sendRequest(b, http.MethodPost, path+cursor, nil, &body)
						require.NoError(b, json.Unmarshal(body.Bytes(), &answer))
						if cursor = answer.NextCursor; cursor == "" {
							require.Equal(b, expected, answer.BulkVoidReport)
							return
						}
					}
				}
			},
			client: func(b *testing.B) func() {
				request := client.BulkVoidRequest{BulkSendID: sendRows(b)}
				return func() {
					report, err := f.client.VoidBulkSend(b.Context(), request)
					require.NoError(b, err)
					require.Equal(b, expected, report)
				}
			},
			cli: func(b *testing.B) func() { return f.prepareCommand("void", "--bulk-send-id", sendRows(b))(b) },
		})
	}
}

// BenchmarkBulkAnswer compares the two formats of a bulk send's answer.
func BenchmarkBulkAnswer(b *testing.B) {
	f := startFixture(b)
	for _, rowCount := range []int{100, 50_000} {
		for _, format := range []string{"x-ndjson", "json"} {
			compareInterfaces(b, fmt.Sprint(rowCount, "-", format), interfaces{http: func(b *testing.B) func() {
				body, err := json.Marshal(f.newBulkRequest(b, rowCount))
				require.NoError(b, err)
				return func() {
					f.sendRequest(b, http.MethodPost, "/v1/bulk-sends", body, io.Discard, "Accept", "application/"+format)
				}
			}})
		}
	}
}
