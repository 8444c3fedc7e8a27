// Package api serves the public HTTP API, which openapi.json describes, on top of a service.Store.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/auth"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/service"
)

const (
	readHeaderTimeout = 10 * time.Second
	// idleTimeout exceeds that of common clients and load balancers, so they close first and never
	// send a request on a connection that the server is closing.
	idleTimeout     = 10 * time.Minute
	maxHeaderLength = 64 << 10
)

// Options holds the dependencies of the server.
type Options struct {
	Store    service.Store
	Verifier *auth.Verifier
	// GetSealKeys returns the keys that /v1/keys publishes, without any private part.
	GetSealKeys func() jose.JSONWebKeySet
	// Routes are served in addition to the built-in ones.
	Routes []Route
	// ObserveRequest may be nil.
	ObserveRequest RequestObserver
}

// NewServer returns the API server. The caller runs Serve or ServeTLS, and Shutdown.
func NewServer(options Options) *http.Server { return newServerWithLimits(options, defaultLimits) }

func newServerWithLimits(options Options, limits limits) *http.Server {
	shutdown := make(chan struct{})
	created := &http.Server{
		Handler:           newHandler(options, limits, shutdown),
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderLength,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	created.RegisterOnShutdown(sync.OnceFunc(func() { close(shutdown) }))
	return created
}

// server is the state that all requests share.
type server struct {
	Options
	limits    limits
	admission *admission
	// shutdown is closed when the server starts to shut down, which ends long polls.
	shutdown <-chan struct{}
}

// call is the state of one request.
type call struct {
	*server
	writer     http.ResponseWriter
	controller *http.ResponseController
	request    *http.Request
	// ctx is canceled when the client disconnects or the request makes no progress.
	ctx            context.Context
	identity       auth.Identity
	body           bodyReader
	reservations   reservations
	recorder       statusRecorder
	hasLoggedError bool
	// hasCommittedStep is set by a successful create or action.
	hasCommittedStep bool
}

// wrapHandler returns the http.HandlerFunc that runs handle and reports its error as a problem
// document. handle returns an error only if it has written nothing.
func (s *server) wrapHandler(handle func(*call) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		c := &call{server: s, writer: writer, controller: http.NewResponseController(writer), request: request}
		if s.ObserveRequest != nil {
			c.recorder = statusRecorder{writer, http.StatusOK}
			c.writer = &c.recorder
			defer c.reportRequest(time.Now())
		}
		c.openBody()
		c.runHandler(handle)
		c.drainBody()
	}
}

func (c *call) runHandler(handle func(*call) error) {
	var cancel context.CancelFunc
	c.ctx, cancel = progress.WithTimeout(c.request.Context(), c.limits.progressTimeout)
	defer cancel()
	defer c.reservations.releaseAll()
	if err := handle(c); err != nil {
		c.writeError(err)
	}
}
