package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// throttledConnection writes one byte per byteInterval.
type throttledConnection struct {
	net.Conn
	byteInterval time.Duration
}

func (c *throttledConnection) Write(data []byte) (int, error) {
	for index := range data {
		if _, err := c.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
		time.Sleep(c.byteInterval)
	}
	return len(data), nil
}

// As after a lost segment, bytes arrive but Read returns none, because their TLS record is incomplete.
func TestArrivingSegmentsExtendTheBodyTimeout(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	options := newOptions(echoRequest)
	options.BodyTimeout, options.TLSConfig = 4*time.Second, &tls.Config{Certificates: certificateSource.TLS.Certificates}
	_, address := startServer(t, options)
	client := openClient(t, address)
	require.NoError(t, client.SetDeadline(time.Now().Add(4*testDeadline)))
	throttled := &throttledConnection{Conn: client.Conn}
	secured := tls.Client(throttled, &tls.Config{ServerName: "example.com", RootCAs: certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs})
	client.Conn = secured
	client.reader.Reset(secured)

	body := strings.Repeat("x", 100)
	client.sendText(strings.TrimSuffix(formatPost("/a", body), body))
	throttled.byteInterval = 50 * time.Millisecond
	_, err := io.WriteString(client, body)
	require.NoError(t, err)
	require.Equal(t, "200 /a||"+body, client.receiveResponse(http.MethodPost))
}
