package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/client"
)

const (
	// SlowRequestDuration is the silence above which a request is reported unless a fault explains it.
	SlowRequestDuration = time.Second
	// silenceTimeout abandons a request. It exceeds the 4 s within which a running node must answer.
	silenceTimeout = 6 * time.Second
	// A request over maxTimedBodySize may make progress on the link between the sites that no client sees.
	maxTimedBodySize = 1 << 20
)

// httpRequest is a request without its target.
type httpRequest struct {
	method, path string
	header       map[string]string
	body         []byte
	// pollTime is the silence that a long poll asks for.
	pollTime time.Duration
	// readHeader, unless nil, receives the header of the answer.
	readHeader func(http.Header)
}

// timedBody tracks the gaps between the parts of an answer.
type timedBody struct {
	io.Reader
	operation *Operation
	recorder  *Recorder
	timeout   *time.Timer
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	count, err := b.Reader.Read(buffer)
	b.recordProgress()
	return count, err
}

func (b *timedBody) recordProgress() {
	now := b.recorder.GetTime()
	b.operation.Silence, b.operation.End = max(b.operation.Silence, now-b.operation.End), now
	b.timeout.Reset(silenceTimeout)
}

// streamAnswer sends request and sets the times and the outcome of operation. It passes the body of a
// 2xx answer to consume. An error of consume means that the answer is incomplete.
func (r *Recorder) streamAnswer(ctx context.Context, operation *Operation, request httpRequest, consume func(io.Reader) error) {
	// In virtual time the request would otherwise start at the instant of the previous answer, and count as concurrent with it.
	time.Sleep(time.Nanosecond)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body := &timedBody{operation: operation, recorder: r, timeout: time.AfterFunc(silenceTimeout, cancel)}
	defer body.timeout.Stop()
	operation.Start = r.GetTime()
	operation.End = operation.Start
	var connectionTime atomic.Int64
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectionTime.Store(int64(r.GetTime())) }}
	var interimMutex sync.Mutex
	isWaiting := true
	trace.Got1xxResponse = func(int, textproto.MIMEHeader) error {
		interimMutex.Lock()
		defer interimMutex.Unlock()
		if isWaiting {
			body.recordProgress()
		}
		return nil
	}
	response, err := r.sendRequest(httptrace.WithClientTrace(ctx, trace), operation.Target, request)
	interimMutex.Lock()
	isWaiting = false // The transport can still read an interim response after a cancellation.
	interimMutex.Unlock()
	body.recordProgress()
	operation.Silence = max(operation.Silence-request.pollTime, 0)
	if len(request.body) > maxTimedBodySize {
		operation.Silence = 0
	}
	if operation.Silence > SlowRequestDuration {
		operation.ConnectDuration = cmp.Or(time.Duration(connectionTime.Load()), operation.End) - operation.Start
		if err == nil {
			operation.AnswerID = response.Header.Get("X-Request-Id")
		}
	}
	if err == nil {
		defer response.Body.Close()
		body.Reader, operation.Status = response.Body, response.StatusCode
		if request.readHeader != nil {
			request.readHeader(response.Header)
		}
		if operation.IsSuccess() {
			err = consume(body)
		} else {
			err = readProblem(operation, response.Header, body)
		}
	}
	if err != nil {
		networkError, isNetworkError := errors.AsType[*net.OpError](err)
		operation.Status, operation.Detail = 0, err.Error()
		// The transport repeats a GET on a new connection, but no request that has an effect.
		operation.IsUnsent = isNetworkError && networkError.Op == "dial"
	}
}

// fetchAnswer is streamAnswer for an answer that is needed whole. It reports a complete 2xx answer.
func (r *Recorder) fetchAnswer(ctx context.Context, operation *Operation, request httpRequest) (body []byte, isSuccess bool) {
	r.streamAnswer(ctx, operation, request, func(reader io.Reader) (err error) {
		body, err = io.ReadAll(reader)
		return err
	})
	return body, operation.IsSuccess()
}

func (r *Recorder) sendRequest(ctx context.Context, target Target, request httpRequest) (*http.Response, error) {
	outgoing, err := http.NewRequestWithContext(ctx, request.method, r.members.Load().urls[target.Node]+request.path, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	// Without GetBody, the transport makes no hidden second attempt of a write.
	outgoing.GetBody = nil
	outgoing.Header.Set("Authorization", "Bearer "+r.GetCluster().Tokens[target.Tenant])
	for name, value := range request.header {
		outgoing.Header.Set(name, value)
	}
	return r.transport.RoundTrip(outgoing)
}

func readProblem(operation *Operation, header http.Header, reader io.Reader) error {
	body, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	var problem client.Problem
	if json.Unmarshal(body, &problem) != nil || header.Get("Content-Type") != "application/problem+json" {
		operation.Defect = fmt.Sprintf("the body %.200q is not a problem document", body)
		return nil
	}
	setProblem(operation, problem)
	if operation.IsRetryable() && header.Get("Retry-After") == "" {
		operation.Defect = "a retryable answer has no Retry-After header"
	}
	return nil
}

func setProblem(operation *Operation, problem client.Problem) {
	operation.Code, operation.Detail = problem.Code, strings.TrimSpace(problem.Reason+" "+problem.Detail)
	operation.IsNotApplied = problem.IsNotApplied
	if problem.Retryable != operation.IsRetryable() || operation.Status == http.StatusServiceUnavailable && problem.Reason == "" {
		operation.Defect = fmt.Sprintf("the problem has retryable %t and reason %q", problem.Retryable, problem.Reason)
	}
}
