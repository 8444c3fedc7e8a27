package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsDisplaceOnlyEachOther(t *testing.T) {
	const limit = 16
	for name, prepare := range map[string]func(*testClient){
		"silent": func(*testClient) {},
		"keep-alive": func(c *testClient) {
			c.sendText(getRequest)
			c.receiveResponse("GET")
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(echoRequest)
			options.GetConnectionLimit = func() int { return limit }
			_, address := startServer(t, options)
			active := openClient(t, address)
			active.sendText("POST /slow HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n")
			require.Equal(t, "100 ", active.receiveResponse("POST"))
			var idle []*testClient
			for index := range 3 * limit {
				idle = append(idle, openClient(t, address))
				prepare(idle[index])
			}
			idle[0].requireClosed()
			active.sendText("x")
			require.Equal(t, "200 /slow||x", active.receiveResponse("POST"))
			newest := openClient(t, address)
			newest.sendText(getRequest)
			require.Equal(t, "200 /next||", newest.receiveResponse("GET"))
		})
	}
}

func TestRefusedClientMayFinishASlowBody(t *testing.T) {
	const bodyTimeout = 3 * time.Second
	options := newOptions(func(exchange Exchange) { exchange.WriteHeader(http.StatusTooManyRequests, 0) })
	options.BodyTimeout = bodyTimeout
	_, address := startServer(t, options)
	client := openClient(t, address)
	client.sendText("PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 70\r\n\r\n")
	for range 70 {
		time.Sleep(bodyTimeout / 30)
		client.sendText("x")
	}
	require.Equal(t, "429 ", client.receiveResponse("PUT"))
}
