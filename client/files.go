package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
)

const (
	filesPath      = "/v1/files"
	copyBufferSize = 64 << 10
	// streamIdleTimeout allows for replicating a file of unknown size, at most 256 MiB.
	streamIdleTimeout = 256 * time.Second
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

func copyWithPooledBuffer(destination io.Writer, source io.Reader) (int64, error) {
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	return io.CopyBuffer(destination, source, buffer[:])
}

// NewFile returns a File with data as its content.
func NewFile(name string, data []byte) File {
	return File{Name: name, SHA256: sha256.Sum256(data), Content: bytes.NewReader(data), Size: int64(len(data))}
}

// NewFileFromReader hashes the first size bytes of content, such as an *os.File, and returns a File
// that is streamed from it. content must not change while the File is in use.
func NewFileFromReader(name string, content io.ReaderAt, size int64) (File, error) {
	file := File{Name: name, Content: content, Size: size}
	if size < 0 {
		return File{}, fmt.Errorf("file %q: size %d is negative", name, size)
	}
	hasher := sha256.New()
	if _, err := copyWithPooledBuffer(hasher, file.openContent()); err != nil {
		return File{}, fmt.Errorf("hash file %q: %w", name, err)
	}
	hasher.Sum(file.SHA256[:0])
	return file, nil
}

// GetReference returns the file without its content, for a request that follows an upload.
func (f File) GetReference() File {
	f.Content = nil
	return f
}

func (f File) openContent() io.Reader { return &contentReader{content: f.Content, size: f.Size} }

// contentReader reads exactly size bytes, and fails if content is shorter.
type contentReader struct {
	content      io.ReaderAt
	offset, size int64
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if r.offset >= r.size {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), r.size-r.offset)]
	byteCount, err := r.content.ReadAt(buffer, r.offset)
	r.offset += int64(byteCount)
	if errors.Is(err, io.EOF) && r.offset < r.size {
		err = fmt.Errorf("content ends after %d of %d bytes", r.offset, r.size)
	}
	return byteCount, err
}

// UploadFile stores the content of file.
func (c *Client) UploadFile(ctx context.Context, file File) (FileReceipt, error) {
	return c.UploadFileForEnvelope(ctx, "", file)
}

// UploadFileForEnvelope is UploadFile with a hint, unless envelopeID is empty. If file starts with a file of that
// envelope, as a signed PDF starts with its previous version, only the further bytes cross the link between the sites.
// After a single_site receipt it also sends file to the other site, which may be the envelope's home and unable to fetch it.
func (c *Client) UploadFileForEnvelope(ctx context.Context, envelopeID string, file File) (FileReceipt, error) {
	receipt, upload, err := c.sendUpload(ctx, envelopeID, file)
	if err == nil && envelopeID != "" && receipt.Durability == SingleSite && c.retryTimeout > 0 {
		c.repeatAtOtherSites(ctx, upload)
	}
	return receipt, err
}

// repeatAtOtherSites ignores failures, because upload has succeeded and a site that is down must not delay it.
// After a 429 it waits for Retry-After, unless that ends after failoverPeriod.
func (c *Client) repeatAtOtherSites(ctx context.Context, upload *call) {
	firstSite, startTime := upload.site.pool, time.Now()
	for _, site := range c.sites {
		var target *node
		var err error
		for attemptCount := 0; site != firstSite && attemptCount < len(site.nodes); attemptCount++ {
			if target = site.selectHealthyNode(target); target == nil {
				break
			}
			if problem, ok := errors.AsType[*Problem](err); ok && problem.Status == http.StatusTooManyRequests {
				delay := cmp.Or(problem.RetryAfter, defaultRetryAfter)
				if time.Since(startTime)+delay > min(c.retryTimeout, failoverPeriod) || clock.Sleep(ctx, delay) != nil {
					break
				}
			}
			if err = c.runAttempt(ctx, target, upload); !isRetryable(err) {
				break
			}
		}
	}
}

// sendUpload also returns its call, which can be attempted again at another site.
func (c *Client) sendUpload(ctx context.Context, envelopeID string, file File) (FileReceipt, *call, error) {
	if file.Content == nil {
		return FileReceipt{}, nil, fmt.Errorf("upload file %q: Content is nil", file.Name)
	}
	body, err := newSegmentedBody("application/octet-stream", []segment{{file: file}})
	if err != nil {
		return FileReceipt{}, nil, err
	}
	upload := &call{method: http.MethodPut, path: getFilePath(file.SHA256), body: body, fileHash: &file.SHA256, query: encodeEnvelopeHint(envelopeID)}
	receipt, err := sendForJSON[FileReceipt](ctx, c, upload)
	if err != nil {
		return FileReceipt{}, nil, err
	}
	return receipt, upload, checkFileReceipt(receipt, file.SHA256, file.Size)
}

// UploadStream stores the bytes of content, whose size and hash are not known in advance. It is
// retried only until the first read from content; prefer UploadFile where the content is seekable.
// It returns after its last read from content has, unless that read still blocks 1 s after ctx has ended.
func (c *Client) UploadStream(ctx context.Context, content io.Reader) (FileReceipt, error) {
	stream := &singleUseStream{content: content, hasher: sha256.New()}
	receipt, err := sendForJSON[FileReceipt](ctx, c, &call{
		method: http.MethodPost, path: filesPath, extraIdleTimeout: streamIdleTimeout, canRetry: stream.isUnread, expectsContinue: true,
		body: requestBody{contentType: "application/octet-stream", streamSize: -1, openStream: stream.open},
	})
	if err != nil {
		return FileReceipt{}, err
	}
	sentHash, sentSize := stream.getDigest()
	return receipt, checkFileReceipt(receipt, sentHash, sentSize)
}

func checkFileReceipt(receipt FileReceipt, sentHash Hash, sentSize int64) error {
	if receipt.SHA256 != sentHash || receipt.Size != sentSize {
		return newVerificationError("receipt has hash %s and size %d, expected %s and %d", receipt.SHA256, receipt.Size, sentHash, sentSize)
	}
	return nil
}

func encodeEnvelopeHint(envelopeID string) (query string) {
	if envelopeID == "" {
		return ""
	}
	return "envelope=" + url.QueryEscape(envelopeID)
}

// GetFileSize returns the size of a stored file.
func (c *Client) GetFileSize(ctx context.Context, fileHash Hash) (int64, error) {
	var size int64
	err := c.send(ctx, &call{method: http.MethodHead, path: getFilePath(fileHash), fileHash: &fileHash, handleResponse: func(response *http.Response) error {
		size = response.ContentLength
		return nil
	}})
	// A response to HEAD has no body to carry the code.
	if problem, ok := errors.AsType[*Problem](err); ok && problem.Status == http.StatusNotFound {
		problem.Code = CodeNotFound
	}
	return size, err
}

// DownloadFile streams a file to destination and returns the number of bytes written. An
// interrupted download resumes at its offset. The hash is verified at the end, so the caller must
// discard what was written if there is an error.
func (c *Client) DownloadFile(ctx context.Context, fileHash Hash, destination io.Writer) (int64, error) {
	return c.DownloadFileOfEnvelope(ctx, "", fileHash, destination)
}

// DownloadFileOfEnvelope is DownloadFile with a hint, unless envelopeID is empty. If that envelope lists the file and is
// archived, the store finds the file without a search.
func (c *Client) DownloadFileOfEnvelope(ctx context.Context, envelopeID string, fileHash Hash, destination io.Writer) (int64, error) {
	download := &download{envelopeID: envelopeID, destination: destination, hasher: newPipelinedHasher(), length: -1}
	if err := c.runDownload(ctx, fileHash, download); err != nil {
		return download.byteCount, err
	}
	if actual := download.hasher.finishHash(); actual != fileHash {
		return download.byteCount, newVerificationError("download of file %s has hash %s", fileHash, actual)
	}
	return download.byteCount, nil
}

// DownloadRange streams length bytes from offset, or fewer if the file ends first, and returns
// their number. A part of a file cannot be verified against its hash.
func (c *Client) DownloadRange(ctx context.Context, fileHash Hash, offset, length int64, destination io.Writer) (int64, error) {
	return c.DownloadRangeOfEnvelope(ctx, "", fileHash, offset, length, destination)
}

// DownloadRangeOfEnvelope is DownloadRange with the hint of DownloadFileOfEnvelope.
func (c *Client) DownloadRangeOfEnvelope(ctx context.Context, envelopeID string, fileHash Hash, offset, length int64, destination io.Writer) (int64, error) {
	if offset < 0 || length <= 0 || offset+length < 0 {
		return 0, fmt.Errorf("range with offset %d and length %d is invalid", offset, length)
	}
	download := &download{envelopeID: envelopeID, destination: destination, offset: offset, length: length}
	err := c.runDownload(ctx, fileHash, download)
	return download.byteCount, err
}

func (c *Client) runDownload(ctx context.Context, fileHash Hash, download *download) error {
	request := &call{method: http.MethodGet, path: getFilePath(fileHash), fileHash: &fileHash, getRange: download.getRange, query: encodeEnvelopeHint(download.envelopeID)}
	request.handleResponse = func(response *http.Response) error {
		if download.getRange() != "" {
			contentRange, position := response.Header.Get("Content-Range"), download.offset+download.byteCount
			if !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", position)) {
				return newVerificationError("file %s: Content-Range %q does not start at offset %d", fileHash, contentRange, position)
			}
		}
		byteCount, err := copyWithPooledBuffer(download, response.Body)
		request.hasAdvanced = byteCount > 0
		if download.byteCount == download.length && !isCallbackError(err) && !errors.Is(err, ErrVerification) {
			return nil
		}
		return err
	}
	err := c.send(ctx, request)
	// A chunked response can break after the file's last byte.
	if download.byteCount > 0 && HasCode(err, CodeRangeNotSatisfiable) {
		return nil
	}
	return err
}

// download is the position of a download across attempts.
type download struct {
	envelopeID  string
	destination io.Writer
	hasher      *pipelinedHasher // nil for a range
	offset      int64
	length      int64 // -1 for the whole file
	byteCount   int64
}

func (d *download) getRange() string {
	switch {
	case d.length >= 0:
		return fmt.Sprintf("bytes=%d-%d", d.offset+d.byteCount, d.offset+d.length-1)
	case d.byteCount > 0:
		return fmt.Sprintf("bytes=%d-", d.byteCount)
	default:
		return ""
	}
}

func (d *download) Write(data []byte) (int, error) {
	if d.length >= 0 && d.byteCount+int64(len(data)) > d.length {
		return 0, newVerificationError("response exceeds the requested length %d", d.length)
	}
	byteCount, err := d.destination.Write(data)
	d.byteCount += int64(byteCount)
	if d.hasher != nil {
		d.hasher.addBytes(data[:byteCount])
	}
	if err != nil {
		return byteCount, &callbackError{fmt.Errorf("write downloaded bytes: %w", err)}
	}
	return byteCount, nil
}

func getFilePath(fileHash Hash) string { return filesPath + "/" + fileHash.String() }
