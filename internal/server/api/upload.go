package api

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func (c *call) putFile() error {
	hash, err := c.getPathHash()
	if err != nil {
		return err
	}
	return c.storeFile(storeapi.FileContent{ExpectedHash: &hash, MaxSize: c.request.ContentLength})
}

// postFile refuses a form, an encoded body and a range, which would be stored as the file. In putFile the hash rules that out.
func (c *call) postFile() error {
	headers := c.exchange.CopyHeaders()
	for _, contentType := range headers.Values("Content-Type") {
		if contentType = strings.ToLower(contentType); hasMultipartFraming(contentType) {
			return problem.Errorf(problem.InvalidRequest, "the body must be the file's bytes, not %.80q; with curl, use --data-binary @FILE instead of -F", contentType)
		}
	}
	for _, encoding := range headers.Values("Content-Encoding") {
		if encoding != "" && !strings.EqualFold(encoding, "identity") {
			return problem.Errorf(problem.InvalidRequest, "header Content-Encoding %.80q is not supported; the body must be the file's bytes", encoding)
		}
	}
	if len(c.exchange.GetHeader("Content-Range")) > 0 || c.exchange.CountHeaders("Content-Range") > 1 {
		return problem.Errorf(problem.InvalidRequest, "header Content-Range is not supported; the body must be the whole file")
	}
	return c.storeFile(storeapi.FileContent{MaxSize: c.request.ContentLength})
}

// hasMultipartFraming takes a lowercase contentType. Without a boundary, multipart/related is the media type of an MHTML file.
func hasMultipartFraming(contentType string) bool {
	return isMultipart([]byte(contentType)) || strings.HasPrefix(contentType, "multipart/mixed") ||
		strings.HasPrefix(contentType, "multipart/") && strings.Contains(contentType, "boundary")
}

func (c *call) getPathHash() (ids.Hash, error) {
	hash, err := ids.ParseHash(c.pathValue)
	if err != nil {
		return ids.Hash{}, problem.Errorf(problem.InvalidRequest, "path parameter sha256 is invalid: %v", err)
	}
	return hash, nil
}

// parseEnvelopeHint returns the zero value without the query parameter envelope.
func (c *call) parseEnvelopeHint() (ids.EnvelopeKey, error) {
	query, _ := url.ParseQuery(c.request.RawQuery) // Other parameters are ignored, also malformed ones.
	if !query.Has("envelope") {
		return ids.EnvelopeKey{}, nil
	}
	id, err := ids.ParseEnvelopeID(query.Get("envelope"))
	if err != nil {
		return ids.EnvelopeKey{}, problem.Errorf(problem.InvalidRequest, "envelope is %.80q; expected the id of an envelope", query.Get("envelope"))
	}
	return ids.NewEnvelopeKey(c.identity.Tenant, id), nil
}

func (c *call) storeFile(content storeapi.FileContent) (err error) {
	if content.EnvelopeHint, err = c.parseEnvelopeHint(); err != nil {
		return err
	}
	if c.request.ContentLength > storeapi.MaxFileSize {
		return newLengthError(c.request.ContentLength, storeapi.MaxFileSize)
	}
	if err := c.reserveUploadBuffer(); err != nil {
		return err
	}
	content.Body = &fileReader{source: &c.body}
	receipt, err := c.Store.PutFile(c.ctx, c.identity.Tenant, content)
	if err != nil {
		return err
	}
	c.hasStoredData = true
	hash, status := receipt.Key.GetHash().String(), http.StatusOK
	if receipt.IsNew {
		status = http.StatusCreated
		c.exchange.AddHeader("Location", "/v1/files/"+hash)
	}
	c.writeAppended(status, func(buffer []byte) []byte {
		buffer = append(append(buffer, `{"sha256":"`...), hash...)
		buffer = strconv.AppendInt(append(buffer, `","size":`...), receipt.Size, 10)
		buffer = append(append(buffer, `,"durability":"`...), receipt.Durability...)
		return append(buffer, `"}`...)
	})
	return nil
}

// reserveUploadBuffer charges the memory in which the store buffers the request body.
func (c *call) reserveUploadBuffer() error {
	size := int64(storeBufferSize)
	if c.request.ContentLength >= 0 {
		size = min(size, c.request.ContentLength)
	}
	return c.reserveMemory(size)
}
