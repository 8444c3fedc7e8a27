package api

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/net/httpserver"
)

func TestChangeOfHoldWhoseClientLeftDuringAPauseIsRefused(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		f, resumed := newFixture(t).startServer(), make(chan struct{})
		path := f.createEnvelope() + "/holds/case"
		finished := f.startGatedServer(func(httpserver.Exchange) {
			<-resumed
			time.Sleep(minAbandonedAge + minChargedWait)
		})
		connection := f.openConnection()
		connection.sendHeader(method, path, 0)
		require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
		close(resumed)
		connection.receiveResponse().requireProblem(http.StatusServiceUnavailable, problem.Unavailable)
		<-finished
	}
}
