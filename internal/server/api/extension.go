package api

import (
	"io"
	"net/http"
	"net/url"
	"strings"

	"serafin.example/store/internal/net/httpserver"
)

// Route is a path that another package serves. It shares the authentication, admission control and
// error format of the built-in routes.
type Route struct {
	// Pattern is a path with at most one wildcard: {name} for a segment, or a final {name...} for the rest.
	Pattern string
	Access  Access
	// Handlers maps HTTP methods to handlers. GET also serves HEAD.
	Handlers map[string]Handler
	Policies Policies
}

// Handler serves one method of a Route. It returns an error only if it has written nothing; the
// client then gets a problem document, which reveals only the text of a *problem.Error. The request's
// context ends after 3.8 s without a call of progress.Report.
type Handler func(http.ResponseWriter, *http.Request) error

func (r Route) toInternalRoute() route {
	converted := route{pattern: r.Pattern, access: r.Access, operations: operations{}, policies: r.Policies}
	for method, handle := range r.Handlers {
		converted.operations[method] = func(c *call) error { return c.runStandardHandler(handle) }
	}
	return converted
}

// newStandardRequest presents the request in the types of net/http.
func (c *call) newStandardRequest() *http.Request {
	request := (&http.Request{
		Method: c.request.Method, URL: &url.URL{Path: c.request.Path, RawQuery: c.request.RawQuery}, Pattern: c.route.pattern,
		Header: c.exchange.CopyHeaders(), Body: io.NopCloser(&c.body), ContentLength: c.request.ContentLength,
	}).WithContext(c.ctx)
	request.SetPathValue(c.route.wildcardName, c.pathValue)
	if name := c.route.lastWildcardName; name != "" {
		request.SetPathValue(name, c.getLastSegment())
	}
	return request
}

func (c *call) runStandardHandler(handle Handler) error {
	c.cancelOnDisconnect()
	writer := &standardWriter{call: c, header: http.Header{}}
	if err := handle(writer, c.newStandardRequest()); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusOK)
	return nil
}

// standardWriter implements http.ResponseWriter.
type standardWriter struct {
	call   *call
	header http.Header
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

func (w *standardWriter) Header() http.Header { return w.header }

func (w *standardWriter) WriteHeader(status int) {
	if w.call.status != 0 {
		return
	}
	w.header.Del("Content-Length") // The server frames the body.
	for name, values := range w.header {
		for _, value := range values {
			w.call.exchange.AddHeader(name, lineBreakReplacer.Replace(value))
		}
	}
	w.call.writeHeader(status, httpserver.UnknownLength)
}

func (w *standardWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if err := w.call.exchange.WriteBody(data); err != nil {
		return 0, err
	}
	return len(data), nil
}
