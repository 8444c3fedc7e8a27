package api

import (
	"maps"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPostFileRefusesFramedOrEncodedBody(t *testing.T) {
	for protocol, startServer := range map[string]func(*fixture){"HTTP1": func(f *fixture) { f.startServer() }, "HTTP2": (*fixture).startTLSServer} {
		for name, test := range map[string]struct {
			header    http.Header
			isRefused bool
		}{
			"related":             {http.Header{"Content-Type": {`multipart/related; type="application/json"; boundary=x`}}, true},
			"byte ranges":         {http.Header{"Content-Type": {"Multipart/Byteranges; Boundary=x"}}, true},
			"second type":         {http.Header{"Content-Type": {"application/pdf", "multipart/form-data; boundary=x"}}, true},
			"first of two types":  {http.Header{"Content-Type": {"multipart/form-data; boundary=x", "application/pdf"}}, true},
			"second encoding":     {http.Header{"Content-Encoding": {"identity", "gzip"}}, true},
			"empty encoding":      {http.Header{"Content-Encoding": {"", "gzip"}}, true},
			"second range":        {http.Header{"Content-Range": {"", "bytes 0-3/99"}}, true},
			"repeated identity":   {http.Header{"Content-Encoding": {"identity", "Identity"}}, false},
			"media type of MHTML": {http.Header{"Content-Type": {"multipart/related"}}, false},
		} {
			t.Run(protocol+"/"+name, func(t *testing.T) {
				const content = "body"
				f := newFixture(t)
				startServer(f)
				request := f.buildRequest(testRequest{"POST", "/v1/files", content, nil})
				maps.Copy(request.Header, test.header)
				expectedUploadStatus, expectedDownloadStatus := http.StatusCreated, http.StatusOK
				if test.isRefused {
					expectedUploadStatus, expectedDownloadStatus = http.StatusBadRequest, http.StatusNotFound
				}
				assert.Equal(t, expectedUploadStatus, f.sendBuiltRequest(request).status)
				f.sendRequest("GET", "/v1/files/"+computeHash(content), "", nil).requireStatus(expectedDownloadStatus)
			})
		}
	}
}
