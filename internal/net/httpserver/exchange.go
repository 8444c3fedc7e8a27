package httpserver

import "net/http"

// UnknownLength is the content length of a body whose end only its framing shows.
const UnknownLength = -1

// Request is the part of a request's head that every handler needs.
type Request struct {
	// Path is percent-decoded, unless it contains an encoded slash.
	Method, Path, RawQuery string
	ContentLength          int64
	// IsAfterShutdown is set if the connection was accepted while Shutdown waited for running requests.
	IsAfterShutdown bool
}

// Exchange is one request and its response. It is valid until the Handler returns, as are the byte
// slices that it returns. It is not safe for concurrent use. Header names must be in canonical case.
type Exchange interface {
	GetRequest() Request
	// GetHeader returns the first value of a request header, or nothing if it is absent.
	GetHeader(name string) []byte
	// CountHeaders returns the number of request headers with the given name.
	CountHeaders(name string) int
	// CopyHeaders returns all request headers.
	CopyHeaders() http.Header
	// ReadBody reads the request body. Its error matches os.ErrDeadlineExceeded after Options.BodyTimeout
	// without a byte. The first call answers "Expect: 100-continue".
	ReadBody(buffer []byte) (int, error)
	// WatchDisconnect calls onDisconnect from another goroutine if the client goes away before the Handler
	// returns. It costs a goroutine, so it is for requests that wait long. It does nothing while
	// the body is unread, and may be called once.
	WatchDisconnect(onDisconnect func())
	GetClientState() ClientState

	// WriteInterimResponse sends a status from 100 to 199 other than 101. It must precede AddHeader and
	// WriteHeader, and does nothing for HTTP/1.0. An error means that the client has gone.
	WriteInterimResponse(status int) error
	// AddHeader adds a response header. value must not contain a line break.
	AddHeader(name, value string)
	// WriteHeader must be called once. contentLength may be UnknownLength.
	WriteHeader(status int, contentLength int64)
	// WriteBody may buffer data. It discards the body of a response to HEAD.
	WriteBody(data []byte) error
	// Flush sends what is buffered. The server does so itself after the Handler.
	Flush() error
}

// Handler answers a request. To abort the response it panics with http.ErrAbortHandler.
type Handler func(Exchange)
