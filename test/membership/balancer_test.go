package membership

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

const (
	healthCheckInterval = 50 * time.Millisecond
	healthCheckTimeout  = time.Second
)

// loadBalancer fronts one site, and follows cluster.json and the readiness checks. It repeats a
// request only if the connection was refused, so it hides no failure of a running node.
type loadBalancer struct {
	directory, site string
	transport       *http.Transport
	backends        atomic.Pointer[[]*url.URL]
}

// startLoadBalancer returns the load balancer's URL.
func startLoadBalancer(t *testing.T, directory, site string) string {
	b := &loadBalancer{directory: directory, site: site, transport: &http.Transport{MaxIdleConnsPerHost: 32}}
	b.backends.Store(new([]*url.URL))
	b.checkBackends(t.Context())
	var checks sync.WaitGroup
	checks.Go(func() {
		for history.Sleep(t.Context(), healthCheckInterval) {
			b.checkBackends(t.Context())
		}
	})
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(*httputil.ProxyRequest) {}, Transport: b,
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	t.Cleanup(func() {
		checks.Wait()
		server.Close()
		b.transport.CloseIdleConnections()
	})
	return server.URL
}

// checkBackends keeps the previous backends if no node is ready.
func (b *loadBalancer) checkBackends(ctx context.Context) {
	file, err := clusterfile.Read(filepath.Join(b.directory, clusterfile.Name))
	if err != nil {
		return
	}
	var ready []*url.URL
	for _, address := range file.GetURLs(b.site) {
		if backend, err := url.Parse(address); err == nil && b.isReady(ctx, address) {
			ready = append(ready, backend)
		}
	}
	if len(ready) > 0 {
		b.backends.Store(&ready)
	}
}

func (b *loadBalancer) isReady(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := b.transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

func (b *loadBalancer) RoundTrip(request *http.Request) (response *http.Response, err error) {
	var body []byte
	if request.Body != nil {
		if body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	backends, err := *b.backends.Load(), errors.New("no node has been ready")
	for _, index := range rand.Perm(len(backends)) {
		attempt := request.Clone(request.Context())
		attempt.URL.Scheme, attempt.URL.Host = backends[index].Scheme, backends[index].Host
		if request.Body != nil {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err = b.transport.RoundTrip(attempt)
		if networkError, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError || networkError.Op != "dial" {
			break
		}
	}
	return response, err
}
