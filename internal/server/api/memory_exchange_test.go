package api

import (
	"net/http"
	"strings"

	"serafin.example/store/internal/net/httpserver"
)

// memoryExchange is an httpserver.Exchange without a connection.
type memoryExchange struct {
	request testRequest
	header  map[string][]byte
	body    strings.Reader
	status  int
	output  []byte
}

func (f *fixture) newMemoryExchange(request testRequest) *memoryExchange {
	e := &memoryExchange{request: request, header: map[string][]byte{"Authorization": []byte("Bearer " + f.tenantToken)}}
	for name, value := range request.headers {
		e.header[name] = []byte(value)
	}
	return e
}

// runOn returns the status. It can be repeated.
func (e *memoryExchange) runOn(s *server) int {
	e.body.Reset(e.request.body)
	e.output = e.output[:0]
	s.serveExchange(e)
	return e.status
}

func (e *memoryExchange) GetRequest() httpserver.Request {
	return httpserver.Request{Method: e.request.method, Path: e.request.path, ContentLength: int64(len(e.request.body))}
}

func (e *memoryExchange) GetHeader(name string) []byte         { return e.header[name] }
func (*memoryExchange) CopyHeaders() http.Header               { return http.Header{} }
func (e *memoryExchange) ReadBody(buffer []byte) (int, error)  { return e.body.Read(buffer) }
func (*memoryExchange) GetClientState() httpserver.ClientState { return httpserver.ClientState{} }
func (*memoryExchange) WatchDisconnect(func())                 {}
func (*memoryExchange) AddHeader(_, _ string)                  {}
func (e *memoryExchange) WriteHeader(status int, _ int64)      { e.status = status }
func (*memoryExchange) WriteInterimResponse(int) error         { return nil }
func (*memoryExchange) Flush() error                           { return nil }

func (e *memoryExchange) WriteBody(data []byte) error {
	e.output = append(e.output, data...)
	return nil
}

func (e *memoryExchange) CountHeaders(name string) int {
	if _, isPresent := e.header[name]; isPresent {
		return 1
	}
	return 0
}
