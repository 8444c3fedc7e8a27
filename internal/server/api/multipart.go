package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"slices"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const (
	multipartMediaType = "multipart/form-data"
	requestPartName    = "request"
	// maxPartHeaderLength replaces the limit of 10 MiB in mime/multipart.
	maxPartHeaderLength = 64 << 10
	// maxEpilogueLength bounds what is read after the final boundary before the request is submitted.
	maxEpilogueLength = 64 << 10
	// maxPaddingLength bounds the spaces after a final boundary that no line break follows.
	maxPaddingLength = 128
	// readBufferSize avoids a system call for each 4 KiB that mime/multipart reads.
	readBufferSize = 64 << 10
)

var readBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}

func isMultipart(contentType []byte) bool {
	mediaType, _, _ := bytes.Cut(contentType, []byte(";"))
	return bytes.EqualFold(bytes.TrimSpace(mediaType), []byte(multipartMediaType))
}

func parseBoundary(contentType []byte) (string, error) {
	_, parameters, err := mime.ParseMediaType(string(contentType))
	if err != nil || parameters["boundary"] == "" {
		return "", problem.Errorf(problem.InvalidRequest, "header Content-Type %.200q has no valid boundary", contentType)
	}
	return parameters["boundary"], nil
}

func (c *call) readMultipart(contentType []byte, envelopeKey ids.EnvelopeKey, parse requestParser) (*envelope.Request, []storeapi.StagedFile, error) {
	boundary, err := parseBoundary(contentType)
	if err != nil {
		return nil, nil, err
	}
	if err := c.reserveUploadBuffer(); err != nil {
		return nil, nil, err
	}
	buffered := readBuffers.Get().(*bufio.Reader)
	buffered.Reset(&c.body)
	defer func() {
		buffered.Reset(nil)
		readBuffers.Put(buffered)
	}()
	return c.readRequestParts(newPartReader(buffered, boundary), envelopeKey, parse)
}

// readRequestParts parses the first part, and stages the others only if that one is valid.
func (c *call) readRequestParts(parts *partReader, envelopeKey ids.EnvelopeKey, parse requestParser) (*envelope.Request, []storeapi.StagedFile, error) {
	name, found, err := parts.openNextPart()
	if err != nil {
		return nil, nil, err
	}
	if !found || name != requestPartName {
		return nil, nil, problem.Errorf(problem.InvalidRequest, "the first part is named %.80q; expected %q", name, requestPartName)
	}
	data, err := c.readAll(parts, httpserver.UnknownLength, maxJSONLength)
	if err != nil {
		return nil, nil, err
	}
	request, err := parse(data)
	if err != nil {
		return nil, nil, err
	}
	staged, err := c.stageParts(parts, storeapi.StageTarget{Key: envelopeKey, Request: request, Quota: new(storeapi.QuotaDecision)})
	if err == nil {
		err = parts.discardEpilogue()
	}
	if err != nil {
		storeapi.AbandonFiles(staged)
	}
	return request, staged, err
}

// partReader reads the parts of a multipart body in turn. Its errors are io.EOF or a *problem.Error.
type partReader struct {
	body      io.Reader
	detector  truncationDetector
	input     io.LimitedReader
	multipart *multipart.Reader
	current   *multipart.Part
}

func newPartReader(body io.Reader, boundary string) *partReader {
	r := &partReader{body: body, detector: truncationDetector{source: body, finalBoundary: "--" + boundary + "--"}}
	r.input.R = &r.detector
	r.multipart = multipart.NewReader(&r.input, boundary)
	return r
}

func (r *partReader) openNextPart() (name string, found bool, err error) {
	r.input.N = maxPartHeaderLength
	r.current, err = r.multipart.NextPart()
	switch {
	case r.input.N == 0:
		return "", false, problem.Errorf(problem.InvalidRequest, "the header of a part exceeds %d bytes", maxPartHeaderLength)
	case err == io.EOF: // Not errors.Is: NextPart wraps io.EOF if the last line is not the final boundary.
		return "", false, nil
	case err != nil:
		return "", false, newMultipartError(err)
	}
	r.input.N = math.MaxInt64
	return r.current.FormName(), true, nil
}

func (r *partReader) Read(buffer []byte) (int, error) {
	length, err := r.current.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = newMultipartError(err)
	}
	return length, err
}

// discardEpilogue reads the rest of the body, so that invalid framing refuses the request before it is submitted.
func (r *partReader) discardEpilogue() error {
	_, err := io.Copy(io.Discard, io.LimitReader(r.body, maxEpilogueLength))
	return err
}

// truncationDetector returns io.EOF only directly after finalBoundary. Otherwise NextPart would report a
// body that ends inside a part's header as complete.
type truncationDetector struct {
	source        io.Reader
	finalBoundary string
	tail          []byte
	byteCount     int64
}

func (d *truncationDetector) Read(buffer []byte) (int, error) {
	length, err := d.source.Read(buffer)
	d.byteCount += int64(length)
	tailLength := len(d.finalBoundary) + maxPaddingLength
	d.tail = append(d.tail, buffer[max(length-tailLength, 0):length]...)
	d.tail = slices.Delete(d.tail, 0, max(len(d.tail)-tailLength, 0))
	if errors.Is(err, io.EOF) && !bytes.HasSuffix(bytes.TrimRight(d.tail, " \t"), []byte(d.finalBoundary)) {
		err = io.ErrUnexpectedEOF
	}
	return length, err
}

func newMultipartError(err error) error {
	return problem.Errorf(problem.InvalidRequest, "the multipart body is malformed: %.200q", err.Error())
}
