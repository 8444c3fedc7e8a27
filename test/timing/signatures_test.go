package timing_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

const signatureSize = 60_000

// BenchmarkSignedVersion uploads a stored file plus signatureSize bytes. The command line also signs with it.
func BenchmarkSignedVersion(b *testing.B) {
	f := startFixture(b)
	for _, s := range fileShapes[1:] {
		content, baseSize := newContent(s.fileSize), s.fileSize-signatureSize
		base, signature := client.NewFile("base.pdf", content[:baseSize]), content[baseSize:]
		_, err := f.client.UploadFile(b.Context(), base)
		require.NoError(b, err)
		base.Content = nil
		compareInterfaces(b, s.name, interfaces{
			http: func(b *testing.B) func() {
				copy(signature, newContent(signatureSize))
				path := "/v1/files/" + client.NewFile("", content).SHA256.String() + "?base=" + base.SHA256.String()
				return func() { f.sendRequest(b, http.MethodPut, path, signature, io.Discard) }
			},
			client: func(b *testing.B) func() {
				copy(signature, newContent(signatureSize))
				return func() {
					_, err := f.client.UploadFile(b.Context(), client.NewFile("", content).WithBase(base))
					require.NoError(b, err)
				}
			},
			cli: func(b *testing.B) func() {
				copy(signature, newContent(signatureSize))
				path := filepath.Join(b.TempDir(), "signed.pdf")
				require.NoError(b, os.WriteFile(path, content, 0o600))
				id := f.createEnvelope(b, client.CreateRequest{Title: s.name, Parties: []client.Party{newParty(0)}, Documents: []client.File{base}})
				return f.prepareCommand("sign", id, "p1", "--file", path)(b)
			},
		})
	}
}
