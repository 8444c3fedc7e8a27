package httpserver

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

// BenchmarkServers compares servers that read a 4 KiB body and send a receipt, with the API's timeouts.
func BenchmarkServers(b *testing.B) {
	body, receipt := make([]byte, 4096), bytes.Repeat([]byte("r"), 200)
	request := []byte(formatPost("/v1/envelopes", string(body), "Authorization: Bearer "+strings.Repeat("t", 300), "Idempotency-Key: key"))
	handleExchange := func(exchange Exchange) {
		_, _ = io.ReadFull(readerFunction(exchange.ReadBody), body)
		exchange.AddHeader("Content-Type", "application/json")
		exchange.WriteHeader(http.StatusOK, int64(len(receipt)))
		_ = exchange.WriteBody(receipt)
	}
	options := newOptions(handleExchange)
	library := &fasthttp.Server{
		StreamRequestBody: true, ReadBufferSize: maxHeaderLength, ReadTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Hour,
		Handler: func(ctx *fasthttp.RequestCtx) {
			_, _ = io.ReadFull(ctx.RequestBodyStream(), body)
			ctx.SetContentType("application/json")
			ctx.SetBody(receipt)
		},
	}
	for name, serve := range map[string]func(net.Listener) error{
		"httpserver": New(options).Serve, "netHTTP": newHTTP2Server(&options, nil).server.Serve, "fasthttp": library.Serve,
	} {
		b.Run(name, func(b *testing.B) {
			listener := openListener(b)
			go func() { _ = serve(listener) }() // It ends with the listener.
			client := openClient(b, listener.Addr().String())
			var response bytes.Buffer
			client.reader.Reset(io.TeeReader(client, &response))
			client.sendText(string(request))
			client.receiveResponse("POST")
			b.ReportAllocs()
			var err error
			for err == nil && b.Loop() {
				if _, err = client.Write(request); err == nil {
					_, err = io.ReadFull(client, response.Bytes())
				}
			}
			require.NoError(b, err)
		})
	}
}
