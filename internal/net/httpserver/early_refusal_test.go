package httpserver

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermanentRefusalReachesAClientWithASlowBody(t *testing.T) {
	const bodyTimeout = 3 * time.Second
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusGone} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			t.Parallel()
			options := newOptions(func(exchange Exchange) { exchange.WriteHeader(status, 0) })
			options.BodyTimeout = bodyTimeout
			_, address := startServer(t, options)
			client := openClient(t, address)
			client.sendText("PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 70\r\n\r\n")
			for range 70 {
				time.Sleep(bodyTimeout / 30)
				client.sendText("x")
			}
			require.Equal(t, strconv.Itoa(status)+" ", client.receiveResponse("PUT"))
		})
	}
}
