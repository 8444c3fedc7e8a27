package features_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/testcluster"
)

// responseDropper loses the response to each POST to one of baseURLs.
type responseDropper struct {
	http.RoundTripper
	baseURLs []string
	// lastBody is that of the last lost response.
	lastBody []byte
}

func (d *responseDropper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.RoundTripper.RoundTrip(request)
	if err != nil || request.Method != http.MethodPost || !slices.Contains(d.baseURLs, "http://"+request.URL.Host) {
		return response, err
	}
	defer response.Body.Close()
	d.lastBody, err = io.ReadAll(response.Body)
	return nil, errors.Join(err, io.ErrUnexpectedEOF)
}

func TestStrictRepeatWaitsForAnIsolatedSite(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	options, err := clusterclient.NewOptions(f.File)
	require.NoError(t, err)
	dropper := &responseDropper{RoundTripper: options.Transport, baseURLs: f.File.GetURLs("a")}
	options.Transport, options.Token, options.DisableRetries, options.StrictRepeats = dropper, f.File.Tokens[testcluster.Tenant], true, client.StrictAfterUnknownOutcome
	api, err := client.New(options)
	require.NoError(t, err)
	siteA, err := api.RestrictToSite("a")
	require.NoError(t, err)
	siteB, err := api.RestrictToSite("b")
	require.NoError(t, err)

	create := newRequest(1)
	create.IdempotencyKey = "create"
	bulk := client.BulkRequest{IdempotencyKey: "bulk", Documents: create.Documents, Rows: slices.Repeat([]client.BulkRow{{Parties: create.Parties}}, 8)}
	writes := []func(*client.Client) ([]string, error){
		func(site *client.Client) ([]string, error) {
			receipt, err := site.CreateEnvelope(t.Context(), create)
			return []string{receipt.EnvelopeID}, err
		},
		func(site *client.Client) (envelopeIDs []string, err error) {
			err = site.SendBulk(t.Context(), bulk, func(result client.BulkResult) error {
				envelopeIDs = append(envelopeIDs, result.Receipt.EnvelopeID)
				return nil
			})
			return envelopeIDs, err
		},
	}

	earlierID := createEnvelope(t, f.a, newRequest(1))
	f.ApplyFaults("cut a b", "cut a witness")
	applyAction(t, f.b, earlierID, newSign("p1")) // It needs the takeover.
	lostResponses := make([]string, len(writes))
	for index, write := range writes {
		f.WaitUntil("site a has created the envelopes", func() error {
			dropper.lastBody = nil
			if _, err := write(siteA); !bytes.Contains(dropper.lastBody, []byte(`"envelope_id"`)) || bytes.Contains(dropper.lastBody, []byte(`"error"`)) {
				return err
			}
			return nil
		})
		lostResponses[index] = string(dropper.lastBody)
		f.WaitUntil("site b reports the doubt", func() error {
			_, err := write(siteB)
			require.Error(t, err)
			if refusal, isRefusal := errors.AsType[*client.Problem](err); isRefusal && refusal.Reason == "key_in_doubt" {
				return nil
			}
			return err
		})
	}

	documentPath := filepath.Join(t.TempDir(), "lease.txt")
	require.NoError(t, os.WriteFile(documentPath, []byte("lease"), 0o600))
	runSend := func(flags ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), append([]string{
			"send", documentPath, "--signer", "ada@example.com", "--idempotency-key", "command", "--json", "--retry-timeout", "0",
			"--cluster", filepath.Join(f.Directory, clusterfile.Name), "--tenant", testcluster.Tenant,
		}, flags...)...).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("%w: %s", err, output)
		}
		var receipt client.Receipt
		err = json.Unmarshal(output, &receipt)
		return receipt.EnvelopeID, err
	}
	var sentID, repeatedID string
	f.WaitUntil("site a accepts the command", func() (err error) {
		sentID, err = runSend("--site", "a")
		return err
	})
	_, err = runSend("--site", "b", "--strict-repeat")
	require.ErrorContains(t, err, "503")

	f.ApplyFaults("heal")
	f.WaitUntil("site b answers the command", func() (err error) {
		repeatedID, err = runSend("--site", "b", "--strict-repeat")
		return err
	})
	require.Equal(t, sentID, repeatedID)
	for index, write := range writes {
		var envelopeIDs []string
		f.WaitUntil("site b answers", func() (err error) {
			envelopeIDs, err = write(siteB)
			return err
		})
		require.NotEmpty(t, envelopeIDs)
		for _, id := range envelopeIDs {
			require.Contains(t, lostResponses[index], `"envelope_id":"`+id+`"`)
		}
	}
}
