package api

import (
	"cmp"
	"errors"
	"io"
	"os"

	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
)

// initialBufferSize is the first capacity for a body of unknown length.
const initialBufferSize = 2048

// bodyReader reads the request body, reports progress, and fails if the client stalls. Its errors
// are io.EOF or a *problem.Error. It never returns io.ErrUnexpectedEOF, which callers of io.ReadFull
// cannot distinguish from the regular end of a file.
type bodyReader struct {
	call       *call
	readLength int64
	// unread has bytes that Read returns a second time.
	unread []byte
	// err is the result of every further Read.
	err error
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if len(r.unread) > 0 {
		length := copy(buffer, r.unread)
		r.unread = r.unread[length:]
		return length, nil
	}
	if r.err != nil {
		return 0, r.err
	}
	c := r.call
	span := timing.StartSpan(c.ctx)
	pause := watchdog.StartPause(c.ctx)
	length, err := c.exchange.ReadBody(buffer)
	pause.EndPause()
	span.EndSpan(timing.StageBody, 0)
	c.meter.chargeBytes(c.ctx, length)
	if r.readLength += int64(length); length > 0 {
		// A small body may have arrived long before the store reads it, so only the wait for it extends the timeout.
		watchdog.ReportFile(c.ctx, max(r.readLength, c.request.ContentLength))
	}
	switch {
	case err == nil:
		// HTTP/2 reports io.EOF only to a further read, which a caller that knows the length omits.
		if length > 0 && r.readLength == c.request.ContentLength {
			c.finishBody()
		}
	case errors.Is(err, io.EOF):
		r.err = err
		c.finishBody()
	case errors.Is(err, os.ErrDeadlineExceeded):
		r.err = problem.Unavailablef(problem.ReasonTimeout, "the request body made no progress for at least %s", c.limits.progressTimeout)
	default:
		r.err = problem.Errorf(problem.InvalidRequest, "the request body is truncated or has an invalid transfer encoding")
	}
	return length, r.err
}

// getFailure returns the error that ended the body early, or nil.
func (r *bodyReader) getFailure() error {
	if errors.Is(r.err, io.EOF) {
		return nil
	}
	return r.err
}

// readJSONBody buffers the request body and charges its memory. The result is valid until
// the response is written.
func (c *call) readJSONBody(maxLength int64) ([]byte, error) {
	if c.hasSmallBody() {
		if err := c.reserveMemory(jsonMemoryFactor * c.request.ContentLength); err != nil {
			return nil, err
		}
		return c.readSmallBody()
	}
	return c.readAll(&c.body, c.request.ContentLength, maxLength)
}

func (c *call) hasSmallBody() bool {
	return c.request.ContentLength >= 0 && c.request.ContentLength <= maxCallBufferSize
}

// readSmallBody reads the whole body into c.buffer.
func (c *call) readSmallBody() ([]byte, error) {
	data := c.reserveBuffer(c.request.ContentLength)
	_, err := io.ReadFull(&c.body, data)
	// ReadFull drops an error that arrives with the last bytes.
	return data, cmp.Or(err, c.body.getFailure())
}

// readAll buffers JSON text and charges its memory. declaredLength is -1 if unknown.
func (c *call) readAll(reader io.Reader, declaredLength, maxLength int64) ([]byte, error) {
	if declaredLength > maxLength {
		return nil, newLengthError(declaredLength, maxLength)
	}
	// The extra byte detects the end, or an excess, without another allocation.
	capacity := declaredLength + 1
	if declaredLength < 0 {
		capacity = initialBufferSize
	}
	var data []byte
	for int64(len(data)) <= maxLength {
		if err := c.reserveMemory(jsonMemoryFactor * (capacity - int64(len(data)))); err != nil {
			return nil, err
		}
		var err error
		if data, err = iobuffer.AppendToCapacity(append(make([]byte, 0, capacity), data...), reader); err != nil {
			return nil, err
		}
		if len(data) < cap(data) {
			return data, nil
		}
		if capacity *= 2; capacity >= maxLength {
			capacity = maxLength + 1
		}
	}
	return nil, problem.Errorf(problem.TooLarge, "the JSON body exceeds the limit of %d bytes", maxLength)
}

func newLengthError(declaredLength, maxLength int64) error {
	return problem.Errorf(problem.TooLarge, "header Content-Length is %d; the limit is %d bytes", declaredLength, maxLength)
}

// fileReader fails once its source has delivered more than service.MaxFileSize bytes.
type fileReader struct {
	source io.Reader
	size   int64
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer)
	if r.size += int64(length); r.size > storeapi.MaxFileSize {
		return 0, problem.Errorf(problem.TooLarge, "the file exceeds the limit of %d bytes", storeapi.MaxFileSize)
	}
	return length, err
}
