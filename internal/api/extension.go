package api

import (
	"io"
	"net/http"
	"time"
)

// Route is a path that another package serves. It shares the authentication, admission control and
// error format of the built-in routes.
type Route struct {
	// Pattern is an http.ServeMux pattern without a method.
	Pattern string
	Access  Access
	// Handlers maps HTTP methods to handlers. GET also serves HEAD.
	Handlers map[string]Handler
}

// Handler serves one method of a Route. It returns an error only if it has written nothing; the
// client then gets a problem document, which reveals only the text of a *problem.Error. The request's
// context ends after 3.8 s without a call of progress.Report.
type Handler func(http.ResponseWriter, *http.Request) error

// RequestObserver is called after each response, from the request's goroutine. route is the matched
// pattern, or "/" if none matched. A nonstandard method is reported as "OTHER", so both have few values.
type RequestObserver func(route, method string, status int, duration time.Duration)

func (r Route) toInternalRoute() route {
	converted := route{pattern: r.Pattern, access: r.Access, operations: operations{}}
	for method, handle := range r.Handlers {
		converted.operations[method] = func(c *call) error {
			request := c.request.WithContext(c.ctx)
			request.Body = io.NopCloser(&c.body)
			return handle(c.writer, request)
		}
	}
	return converted
}

// statusRecorder retains the status of a response.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap gives http.ResponseController access to the connection.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (c *call) reportRequest(startTime time.Time) {
	method := c.request.Method
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete, http.MethodOptions:
	default:
		method = "OTHER"
	}
	c.ObserveRequest(c.request.Pattern, method, c.recorder.status, time.Since(startTime))
}
