package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"sync"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/service"
)

const (
	multipartMediaType = "multipart/form-data"
	requestPartName    = "request"
	// maxPartHeaderLength replaces the limit of 10 MiB in mime/multipart.
	maxPartHeaderLength = 64 << 10
	// readBufferSize avoids a system call for each 4 KiB that mime/multipart reads.
	readBufferSize = 64 << 10
	// maxConcurrentParts bounds the buffered parts of one request that wait for their disk commit.
	maxConcurrentParts = 32
)

var readBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}

func isMultipart(contentType []byte) bool {
	mediaType, _, _ := bytes.Cut(contentType, []byte(";"))
	return bytes.EqualFold(bytes.TrimSpace(mediaType), []byte(multipartMediaType))
}

// readMultipart parses the first part, and stages the others only if that one is valid.
func (c *call) readMultipart(contentType string, parse requestParser) (*envelope.Request, []service.StagedFile, error) {
	_, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || parameters["boundary"] == "" {
		return nil, nil, problem.Errorf(problem.InvalidRequest, "header Content-Type %.200q has no valid boundary", contentType)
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
	parts := newPartReader(buffered, parameters["boundary"])

	name, found, err := parts.openNextPart()
	if err != nil {
		return nil, nil, err
	}
	if !found || name != requestPartName {
		return nil, nil, problem.Errorf(problem.InvalidRequest, "the first part is named %.80q; expected %q", name, requestPartName)
	}
	data, err := c.readAll(parts, -1, maxJSONLength, &c.admission.jsonBytes)
	if err != nil {
		return nil, nil, err
	}
	request, err := parse(data)
	if err != nil {
		return nil, nil, err
	}
	staged, err := c.stageParts(parts, request.Files)
	return request, staged, err
}

// partReader reads the parts of a multipart body in turn. Its errors are io.EOF or a *problem.Error.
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

// openNextPart must follow the end of the current part.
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

// Read reads the current part.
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

// partStager passes the file parts of one request to the store.
type partStager struct {
	call  *call
	ctx   context.Context
	group *errgroup.Group
	// references has one entry for each distinct hash in the request.
	references map[ids.Hash]*fileReference
	// staged never grows beyond its capacity, so goroutines can hold pointers into it.
	staged []service.StagedFile
}

type fileReference struct{ referenceCount, partCount int }

// stageParts returns one StagedFile for each distinct hash that has a part.
func (c *call) stageParts(parts *partReader, files []*envelope.File) ([]service.StagedFile, error) {
	s := &partStager{call: c, references: map[ids.Hash]*fileReference{}, staged: make([]service.StagedFile, 0, len(files))}
	for _, file := range files {
		hash := ids.Hash(file.Sha256)
		if s.references[hash] == nil {
			s.references[hash] = &fileReference{}
		}
		s.references[hash].referenceCount++
	}
	s.group, s.ctx = errgroup.WithContext(c.ctx)
	s.group.SetLimit(maxConcurrentParts)
	readErr := s.readParts(parts)
	// A failed goroutine cancels s.ctx, so its error is the cause of readErr.
	return s.staged, cmp.Or(s.group.Wait(), readErr)
}

func (s *partStager) readParts(parts *partReader) error {
	for s.ctx.Err() == nil {
		name, found, err := parts.openNextPart()
		if err != nil || !found {
			return err
		}
		hash, err := ids.ParseHash(name)
		reference := s.references[hash]
		if err != nil || reference == nil {
			return problem.Errorf(problem.InvalidRequest, "part name %.80q is not the sha256 of a file in the request", name)
		}
		switch reference.partCount++; {
		case reference.partCount == 1:
			err = s.stagePart(hash, &fileReader{source: parts})
		case reference.partCount <= reference.referenceCount:
			err = verifyRepeatedPart(hash, &fileReader{source: parts})
		default:
			err = problem.Errorf(problem.InvalidRequest, "part %q occurs more often than the request lists that file", name)
		}
		if err != nil {
			return err
		}
	}
	return s.ctx.Err()
}

// stagePart reads the part to its end. It buffers a small part and stages it in the background, so
// that the parts of one request share disk commits. It streams a large part, the last one, and any
// part for which the node has no spare memory.
func (s *partStager) stagePart(hash ids.Hash, part io.Reader) error {
	s.staged = append(s.staged, service.StagedFile{})
	result := &s.staged[len(s.staged)-1]
	fileBytes := &s.call.admission.fileBytes
	if len(s.staged) == len(s.references) || !fileBytes.tryAcquire(transferBufferSize) {
		return s.stageFile(hash, part, result)
	}
	buffer := transferBuffers.Get().(*[transferBufferSize]byte)
	releaseBuffer := func() {
		transferBuffers.Put(buffer)
		fileBytes.releaseAmount(transferBufferSize)
	}
	prefix, isAtEnd, err := fillBuffer(buffer[:0], part)
	if isAtEnd {
		s.group.Go(func() error {
			defer releaseBuffer()
			return s.stageFile(hash, bytes.NewReader(prefix), result)
		})
		return nil
	}
	defer releaseBuffer()
	if err != nil {
		return err
	}
	return s.stageFile(hash, io.MultiReader(bytes.NewReader(prefix), part), result)
}

func (s *partStager) stageFile(hash ids.Hash, content io.Reader, result *service.StagedFile) (err error) {
	if *result, err = s.call.Store.StageFile(s.ctx, s.call.identity.Tenant, hash, content); err == nil {
		progress.Report(s.ctx)
	}
	return err
}

// verifyRepeatedPart checks a further part for a file that the request lists under several names.
func verifyRepeatedPart(expected ids.Hash, part io.Reader) error {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, part); err != nil {
		return err
	}
	if actual := ids.Hash(hasher.Sum(nil)); actual != expected {
		return problem.Errorf(problem.HashMismatch, "part %s has the SHA-256 %s", expected, actual)
	}
	return nil
}
