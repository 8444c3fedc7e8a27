package cli_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func testLink(t *testing.T, w *workspace) {
	w.writeFile("Grüße & Co.html", "<script></script>")
	id := w.sendEnvelope("Grüße & Co.html")
	urls := strings.Fields(w.runText("link", id, "--inline"))
	require.Len(t, urls, 2)
	for index, expected := range []struct{ name, disposition string }{
		{"lease.pdf", `inline; filename="lease.pdf"; filename*=UTF-8''lease.pdf`},
		{"Grüße & Co.html", `attachment; filename="Gr__e & Co.html"; filename*=UTF-8''Gr%C3%BC%C3%9Fe%20%26%20Co.html`},
	} {
		w.cluster.WaitUntil("the link answers", func() error {
			response, err := http.Get(urls[index])
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if err != nil || response.StatusCode == http.StatusServiceUnavailable {
				return io.ErrUnexpectedEOF
			}
			require.Equal(t, w.readFile(expected.name), string(body))
			require.Equal(t, expected.disposition, response.Header.Get("Content-Disposition"))
			return nil
		})
	}
	require.Subset(t, w.runJSON("link", id, "--file", "2", "--content-type", "text/plain"), object{"number": 2.0, "content_type": "text/plain; charset=utf-8", "size": 17.0})
	w.requireFailure("--lifetime is 169h", "link", id, "--lifetime", "169h")
	w.requireFailure("--file 3", "link", id, "--file", "3")
}

func testPartyList(t *testing.T, w *workspace) {
	id := w.sendEnvelope("--cc", "copied+party@example.com")
	w.runText("void", id)
	require.Equal(t, id, w.runJSON("list", "--party-email", "Copied+Party@example.com", "--status", "voided")["id"])
}
