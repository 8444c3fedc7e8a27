package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadinessIntervalFindsANodeThatOnlyFailsItsProbe(t *testing.T) {
	unready := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(unready.Close)
	pool := newTestClient(t, Options{ReadinessInterval: time.Millisecond}, []string{unready.URL}).sites[0]
	require.Eventually(t, func() bool { return pool.selectHealthyNode(nil) == nil }, time.Minute, time.Millisecond)
}
