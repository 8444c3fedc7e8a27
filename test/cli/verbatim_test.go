package cli_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func (w *workspace) getParty(envelopeID any, index int) object {
	return w.runJSON("get", envelopeID.(string))["parties"].([]any)[index].(object)
}

func TestInputIsStoredAsGivenOrRefused(t *testing.T) {
	const name = "Wei\u3000Lin \"Wendy\""
	cluster := testcluster.Start(t, testcluster.Options{})
	t.Run("Name", func(t *testing.T) {
		w := newWorkspace(t, cluster)
		require.Equal(t, name, w.getParty(w.runJSON("send", "lease.pdf", "--signer", name+" <w@example.com>")["envelope_id"], 0)["name"])
	})
	t.Run("CSV", func(t *testing.T) {
		w := newWorkspace(t, cluster)
		w.writeFile("rows.csv", "Signer::Name,Signer::Email,CC::Email,approver_1_email\n\"Wei\u3000Lin \"\"Wendy\"\"\",w@example.com,c@example.com,a@example.com\n")
		id := w.runJSONLines("bulk-send", "rows.csv", "lease.pdf")[0]["envelope_id"]
		require.Equal(t, []any{name, "cc", "approver"}, []any{w.getParty(id, 0)["name"], w.getParty(id, 1)["role"], w.getParty(id, 2)["role"]})
	})
	t.Run("Reassign", func(t *testing.T) {
		w := newWorkspace(t, cluster)
		id := w.sendEnvelope()
		w.runText("reassign", id, "p1", "Deputy <first@example.com>")
		for _, site := range []string{"b", "a"} {
			require.EqualValues(t, 3, w.runJSON("reassign", id, "p1", "second@example.com", "--idempotency-key", "k", "--site", site)["version"])
		}
		require.Subset(t, w.getParty(id, 0), object{"name": "Deputy", "email": "second@example.com"})
	})
	t.Run("RepeatedFlag", func(t *testing.T) {
		w := newWorkspace(t, cluster)
		w.requireFailure("is repeated", "node", "--config", "config", "--data-dir", "first", "--data-dir", "second")
		w.requireFailure("is repeated", "list", "--site", "a", "--site", "b")
		w.requireFailure("is repeated", "send", "lease.pdf", "--signer", "w@example.com", "--metadata", "k=1", "--metadata", "k=2")
	})
	t.Run("Form", func(t *testing.T) {
		form := "--x\r\nContent-Disposition: form-data; name=\"file\"\r\n\r\nlease\r\n--x--\r\n"
		for name, value := range map[string]string{"Content-Type": "multipart/form-data; boundary=x", "content-type": "multipart/mixed; boundary=x", "Content-Encoding": "gzip", "Content-Range": "bytes 0-9/99"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.File.Nodes[0].URL+"/v1/files", strings.NewReader(form))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+cluster.File.Tokens[testcluster.Tenant])
			request.Header.Set(name, value)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusBadRequest, response.StatusCode, value)
		}
	})
	t.Run("ActionByAddress", func(t *testing.T) { checkActionByAddress(t, cluster) })
	t.Run("PurgeOfOpenEnvelope", func(t *testing.T) { checkPurgeOfOpenEnvelope(t, cluster) })
}
