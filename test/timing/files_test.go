package timing_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

var fileShapes = []shape{{"1KB", 1, 1, 1000}, {"400KB", 1, 1, 400_000}, {"16MiB", 1, 1, 16 << 20}, {"256MiB", 1, 1, 256 << 20}}

// BenchmarkUpload needs 1.5 GiB of disk for each upload of 256 MiB.
func BenchmarkUpload(b *testing.B) {
	f := startFixture(b)
	for _, s := range fileShapes {
		compareInterfaces(b, s.name, interfaces{
			http: func(b *testing.B) func() {
				content := newContent(s.fileSize)
				path := "/v1/files/" + client.NewFile("", content).SHA256.String()
				return func() { f.sendRequest(b, http.MethodPut, path, content, io.Discard) }
			},
			client: func(b *testing.B) func() {
				content := newContent(s.fileSize)
				return func() {
					_, err := f.client.UploadFile(b.Context(), client.NewFile("", content))
					require.NoError(b, err)
				}
			},
			cli: f.prepareSend(s),
		})
	}
}

func BenchmarkFile(b *testing.B) {
	f := startFixture(b)
	for _, s := range fileShapes {
		request := s.newRequest()
		id, hash := f.createEnvelope(b, request), request.Documents[0].SHA256
		path := "/v1/files/" + hash.String()
		compareInterfaces(b, "download/"+s.name, interfaces{
			http: f.prepareGet(path),
			client: prepareCall(func(b *testing.B) error {
				_, err := f.client.DownloadFile(b.Context(), hash, io.Discard)
				return err
			}),
			cli: f.prepareCommand("download", id),
		})
		offset, length := int64(s.fileSize/2), int64(min(s.fileSize/4, 64<<10))
		compareInterfaces(b, "range/"+s.name, interfaces{
			http: f.prepareGet(path, "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
			client: prepareCall(func(b *testing.B) error {
				_, err := f.client.DownloadRange(b.Context(), hash, offset, length, io.Discard)
				return err
			}),
		})
		f.compareExport(b, s.name, id)
	}
}
