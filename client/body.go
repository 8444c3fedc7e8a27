package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"
)

// maxBufferedBodySize is the largest body that is assembled in memory. net/http sends the headers of
// a streamed body in a separate packet, which costs more than copying a small body.
const maxBufferedBodySize = 64 << 10

// maxPartHeaderSize covers a boundary and a Content-Disposition field with a hash.
const maxPartHeaderSize = 144

// blockedReadTimeout lets a canceled call return although its content, such as an idle pipe, blocks in Read.
const blockedReadTimeout = time.Second

// continueTimeout allows for a proxy that never sends the status 100.
const continueTimeout = time.Second

// segment is a part of a request body: literal bytes, then the content of file if it has any.
type segment struct {
	prefix []byte
	file   File
}

func newSegmentedBody(contentType string, segments []segment) (requestBody, error) {
	var size int64
	for _, segment := range segments {
		if segment.file.Size < 0 {
			return requestBody{}, fmt.Errorf("file %q: Size %d is negative", segment.file.Name, segment.file.Size)
		}
		size += int64(len(segment.prefix)) + segment.file.Size
	}
	if size > maxBufferedBodySize {
		return requestBody{contentType: contentType, streamSize: size, openStream: func() io.Reader { return openSegments(segments) }}, nil
	}
	data := make([]byte, 0, size)
	for _, segment := range segments {
		data = append(data, segment.prefix...)
		content := data[len(data):][:segment.file.Size]
		if _, err := io.ReadFull(segment.file.openContent(), content); err != nil {
			return requestBody{}, fmt.Errorf("read file content: %w", err)
		}
		data = data[:len(data)+len(content)]
	}
	return requestBody{contentType: contentType, data: data}, nil
}

func openSegments(segments []segment) io.Reader {
	readers := make([]io.Reader, 0, 2*len(segments))
	for _, segment := range segments {
		readers = append(readers, bytes.NewReader(segment.prefix), segment.file.openContent())
	}
	return io.MultiReader(readers...)
}

// newWriteBody encodes a create or an action: JSON, or multipart if any file has content.
func newWriteBody(request any, files []File) (requestBody, error) {
	body, err := newJSONBody(request)
	inlineFiles := selectInlineFiles(files)
	if err != nil || len(inlineFiles) == 0 {
		return body, err
	}
	// mime/multipart would produce the same framing at several times the cost.
	boundary := rand.Text()
	framing := make([]byte, 0, len(body.data)+(len(inlineFiles)+2)*maxPartHeaderSize)
	framing = append(appendPartHeader(framing, boundary, "request"), body.data...)
	segments := make([]segment, 0, len(inlineFiles)+1)
	for _, file := range inlineFiles {
		framing = appendPartHeader(append(framing, "\r\n"...), boundary, file.SHA256.String())
		segments = append(segments, segment{prefix: framing, file: file})
		framing = framing[len(framing):]
	}
	framing = append(framing, "\r\n--"+boundary+"--\r\n"...)
	return newSegmentedBody("multipart/form-data; boundary="+boundary, append(segments, segment{prefix: framing}))
}

func appendPartHeader(buffer []byte, boundary, name string) []byte {
	for _, text := range []string{"--", boundary, "\r\nContent-Disposition: form-data; name=\"", name, "\"\r\n\r\n"} {
		buffer = append(buffer, text...)
	}
	return buffer
}

// selectInlineFiles returns the files that have content, one per hash.
func selectInlineFiles(files []File) []File {
	var inlineFiles []File
	isSelected := map[Hash]bool{}
	for _, file := range files {
		if file.Content != nil && !isSelected[file.SHA256] {
			isSelected[file.SHA256] = true
			inlineFiles = append(inlineFiles, file)
		}
	}
	return inlineFiles
}

// findLargestInlineFile returns nil if no file has content.
func findLargestInlineFile(files []File) (fileHash *Hash) {
	largestSize := int64(-1)
	for index := range files {
		if file := &files[index]; file.Content != nil && file.Size > largestSize {
			fileHash, largestSize = &file.SHA256, file.Size
		}
	}
	return fileHash
}

// requestStream is the streamed body of one attempt. A transport may go on reading it after it has returned a response.
type requestStream struct {
	watchedReader
	isEnded atomic.Bool
	// readSlot is full during a Read.
	readSlot chan struct{}
	// waitForContinue, unless nil, precedes each Read.
	waitForContinue func() error
}

// expectContinue adds the field Expect to request. waitForContinue returns nil after the status 100 or continueTimeout.
// The transport waits by itself only if it has an ExpectContinueTimeout.
func expectContinue(request *http.Request) (_ *http.Request, waitForContinue func() error) {
	ctx, continued := request.Context(), make(chan struct{})
	reportContinue := sync.OnceFunc(func() { close(continued) })
	request.Header.Set("Expect", "100-continue")
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusContinue {
			reportContinue()
		}
		return nil
	}}
	return request.WithContext(httptrace.WithClientTrace(ctx, trace)), sync.OnceValue(func() error {
		select {
		case <-continued:
		case <-time.After(continueTimeout):
		case <-ctx.Done():
		}
		return ctx.Err()
	})
}

func newRequestStream(content io.Reader, watchdog *watchdog) *requestStream {
	return &requestStream{watchedReader: watchedReader{reader: content, watchdog: watchdog}, readSlot: make(chan struct{}, 1)}
}

func (s *requestStream) Read(buffer []byte) (int, error) {
	if s.waitForContinue != nil {
		if err := s.waitForContinue(); err != nil {
			return 0, err
		}
	}
	s.readSlot <- struct{}{}
	defer func() { <-s.readSlot }()
	if s.isEnded.Load() {
		return 0, errors.New("the upload attempt has ended")
	}
	return s.watchedReader.Read(buffer)
}

// endReads prevents further reads of the content, and waits until one in progress returns.
// Once ctx has ended, it waits for at most blockedReadTimeout.
func (s *requestStream) endReads(ctx context.Context) {
	s.isEnded.Store(true)
	select {
	case s.readSlot <- struct{}{}:
		<-s.readSlot
	case <-ctx.Done():
		select {
		case s.readSlot <- struct{}{}:
			<-s.readSlot
		case <-time.After(blockedReadTimeout):
		}
	}
}

// singleUseStream hashes a stream that cannot be rewound.
type singleUseStream struct {
	content io.Reader
	isRead  atomic.Bool

	mutex  sync.Mutex
	hasher hash.Hash
	size   int64
}

func (s *singleUseStream) open() io.Reader { return s }

func (s *singleUseStream) isUnread() bool { return !s.isRead.Load() }

func (s *singleUseStream) getDigest() (Hash, int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Hash(s.hasher.Sum(nil)), s.size
}

func (s *singleUseStream) Read(buffer []byte) (int, error) {
	s.isRead.Store(true)
	byteCount, err := s.content.Read(buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasher.Write(buffer[:byteCount])
	s.size += int64(byteCount)
	return byteCount, err
}
