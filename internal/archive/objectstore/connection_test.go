package objectstore

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyStalledResponseTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		go func() {
			for _, piece := range []string{"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", "1", "2", "3"} {
				time.Sleep(progressTimeout - time.Second)
				_, _ = io.WriteString(remote, piece)
			}
		}()
		client := http.Client{Transport: &http.Transport{DialContext: addProgressTimeout(func(context.Context, string, string) (net.Conn, error) { return local, nil })}}
		response, err := client.Get("http://store.test/object")
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, "123", string(content))
	})
}
