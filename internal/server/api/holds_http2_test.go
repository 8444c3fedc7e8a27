package api

import (
	"net/http"
	"testing"

	"serafin.example/store/internal/base/problem"
)

func TestReleaseNeedsNoRevisionHeaderOverEitherProtocol(t *testing.T) {
	for protocol, startServer := range map[string]func(*fixture){"HTTP1": func(f *fixture) { f.startServer() }, "HTTP2": (*fixture).startTLSServer} {
		t.Run(protocol, func(t *testing.T) {
			f := newFixture(t)
			startServer(f)
			path := f.createEnvelope() + "/holds/case"
			f.sendRequest(http.MethodPut, path, "", nil).requireStatus(http.StatusNoContent)
			f.sendRequest(http.MethodDelete, path, "", headers{holdsRevisionHeaderName: "x"}).requireProblem(http.StatusBadRequest, problem.InvalidRequest)
			f.sendRequest(http.MethodDelete, path, "", nil).requireStatus(http.StatusNoContent)
		})
	}
}
