package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"sync"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/httpserver"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
)

const (
	multipartMediaType = "multipart/form-data"
	requestPartName    = "request"
	// maxPartHeaderLength replaces the limit of 10 MiB in mime/multipart.
	maxPartHeaderLength = 64 << 10
	// readBufferSize avoids a system call for each 4 KiB that mime/multipart reads.
	readBufferSize = 64 << 10
)

var readBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}

func isMultipart(contentType []byte) bool {
	mediaType, _, _ := bytes.Cut(contentType, []byte(";"))
	return bytes.EqualFold(bytes.TrimSpace(mediaType), []byte(multipartMediaType))
}

// partSource reads the parts of a multipart body in turn. Its errors are io.EOF or a *problem.Error.
type partSource interface {
	// openNextPart must follow the end of the current part.
	openNextPart() (name string, found bool, err error)
	// isAtLastPart is false if that is not known yet.
	isAtLastPart() bool
	// Read reads the current part.
	io.Reader
}

func parseBoundary(contentType []byte) (boundary []byte, isPlain bool, err error) {
	if boundary, ok := parsePlainBoundary(contentType); ok {
		return boundary, true, nil
	}
	_, parameters, err := mime.ParseMediaType(string(contentType))
	if err != nil || parameters["boundary"] == "" {
		return nil, false, problem.Errorf(problem.InvalidRequest, "header Content-Type %.200q has no valid boundary", contentType)
	}
	return []byte(parameters["boundary"]), false, nil
}

func (c *call) readMultipart(contentType []byte, envelopeKey ids.EnvelopeKey, parse requestParser) (*envelope.Request, []service.StagedFile, error) {
	boundary, isPlain, err := parseBoundary(contentType)
	if err != nil {
		return nil, nil, err
	}
	if err := c.reserveUploadBuffer(); err != nil {
		return nil, nil, err
	}
	if c.hasSmallBody() {
		body, err := c.readSmallBody()
		if err != nil {
			return nil, nil, err
		}
		if isPlain && c.plainParts.splitBody(body, boundary) {
			return c.readRequestParts(&c.plainParts, int64(len(c.plainParts.parts[0].content)), envelopeKey, parse)
		}
		return c.readRequestParts(newPartReader(bytes.NewReader(body), string(boundary)), httpserver.UnknownLength, envelopeKey, parse)
	}
	buffered := readBuffers.Get().(*bufio.Reader)
	buffered.Reset(&c.body)
	defer func() {
		buffered.Reset(nil)
		readBuffers.Put(buffered)
	}()
	return c.readRequestParts(newPartReader(buffered, string(boundary)), httpserver.UnknownLength, envelopeKey, parse)
}

// readRequestParts parses the first part, and stages the others only if that one is valid.
func (c *call) readRequestParts(parts partSource, firstPartLength int64, envelopeKey ids.EnvelopeKey, parse requestParser) (*envelope.Request, []service.StagedFile, error) {
	name, found, err := parts.openNextPart()
	if err != nil {
		return nil, nil, err
	}
	if !found || name != requestPartName {
		return nil, nil, problem.Errorf(problem.InvalidRequest, "the first part is named %.80q; expected %q", name, requestPartName)
	}
	data, err := c.readAll(parts, firstPartLength, maxJSONLength, &c.admission.jsonBytes)
	if err != nil {
		return nil, nil, err
	}
	request, err := parse(data)
	if err != nil {
		return nil, nil, err
	}
	staged, err := c.stageParts(parts, service.StageTarget{Key: envelopeKey, Request: request})
	return request, staged, err
}

// partReader is the partSource for any multipart body.
type partReader struct {
	input     io.LimitedReader
	multipart *multipart.Reader
	current   *multipart.Part
}

func newPartReader(body io.Reader, boundary string) *partReader {
	r := &partReader{input: io.LimitedReader{R: body}}
	r.multipart = multipart.NewReader(&r.input, boundary)
	return r
}

func (r *partReader) openNextPart() (name string, found bool, err error) {
	r.input.N = maxPartHeaderLength
	r.current, err = r.multipart.NextPart()
	switch {
	case r.input.N == 0:
		return "", false, problem.Errorf(problem.InvalidRequest, "the header of a part exceeds %d bytes", maxPartHeaderLength)
	case err == io.EOF: // Not errors.Is: NextPart wraps io.EOF if the final boundary is missing.
		return "", false, nil
	case err != nil:
		return "", false, newMultipartError(err)
	}
	r.input.N = math.MaxInt64
	return r.current.FormName(), true, nil
}

func (*partReader) isAtLastPart() bool { return false }

func (r *partReader) Read(buffer []byte) (int, error) {
	length, err := r.current.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = newMultipartError(err)
	}
	return length, err
}

func newMultipartError(err error) error {
	return problem.Errorf(problem.InvalidRequest, "the multipart body is malformed: %.200q", err.Error())
}
