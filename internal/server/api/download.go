package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// http.ServeContent does not fit here: it sends the status before the first read, ignores read
// errors, and answers an unsatisfiable range in plain text.

const (
	contentTypeBinary = "application/octet-stream"
	// A client may keep a file, but must revalidate it, because the store can delete it.
	cacheControlFile = "private, no-cache"
)

// byteRange is the part of a file that a response carries.
type byteRange struct {
	start, length int64
	// isPartial selects status 206.
	isPartial bool
}

func (c *call) getFile() error {
	hash, err := c.getPathHash()
	if err != nil {
		return err
	}
	hint, err := c.parseEnvelopeHint()
	if err != nil {
		return err
	}
	return c.serveFile(hash, hint)
}

func (c *call) serveFile(hash ids.Hash, hint ids.EnvelopeKey) error {
	file, size, err := c.Store.OpenFile(c.ctx, ids.NewFileKey(c.identity.Tenant, hash), hint)
	if err != nil {
		return err
	}
	defer file.Close()

	entityTag := `"` + hash.String() + `"`
	if condition := string(c.exchange.GetHeader("If-None-Match")); condition == "*" || strings.Contains(condition, entityTag) {
		c.exchange.AddHeader("Etag", entityTag)
		c.exchange.AddHeader("Cache-Control", cacheControlFile)
		c.writeHeader(http.StatusNotModified, 0)
		return nil
	}
	rangeHeader := string(c.exchange.GetHeader("Range"))
	if condition := string(c.exchange.GetHeader("If-Range")); condition != "" && condition != entityTag || c.exchange.CountHeaders("Range") > 1 {
		rangeHeader = ""
	}
	selected, isSatisfiable := parseRange(rangeHeader, size)
	if !isSatisfiable {
		c.exchange.AddHeader("Content-Range", fmt.Sprintf("bytes */%d", size))
		return problem.Errorf(codeRangeNotSatisfiable, "header Range %.80q selects no byte of a file of size %d", rangeHeader, size)
	}
	writeHeader := func() { c.writeFileHeader(entityTag, selected, size) }
	if c.request.Method == http.MethodHead || selected.length == 0 {
		writeHeader()
		return nil
	}
	return c.sendRange(file, selected, writeHeader)
}

func (c *call) writeFileHeader(entityTag string, selected byteRange, size int64) {
	contentType := contentTypeBinary
	if c.link != nil {
		contentType = c.link.ContentType
		c.exchange.AddHeader("Content-Disposition", formatDisposition(*c.link))
	}
	c.addContentHeaders(contentType, cacheControlFile)
	c.exchange.AddHeader("Etag", entityTag)
	c.exchange.AddHeader("Accept-Ranges", "bytes")
	status := http.StatusOK
	if selected.isPartial {
		status = http.StatusPartialContent
		c.exchange.AddHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.start, selected.start+selected.length-1, size))
	}
	c.writeHeader(status, selected.length)
}

// sendRange calls writeHeader after the first successful read, so that a file that cannot be read at
// all still gets a problem document. A later failure aborts the connection.
func (c *call) sendRange(file storeapi.FileReader, selected byteRange, writeHeader func()) error {
	if _, err := file.Seek(selected.start, io.SeekStart); err != nil {
		return c.convertReadError(err)
	}
	for sent := int64(0); sent < selected.length; {
		data, err := file.ReadSlice(selected.length - sent)
		if err != nil {
			if err = c.convertReadError(err); sent == 0 {
				return err
			}
			panic(http.ErrAbortHandler)
		}
		c.meter.chargeBytes(c.ctx, len(data))
		if sent == 0 {
			writeHeader()
		}
		if c.streamBytes(data) != nil {
			panic(http.ErrAbortHandler)
		}
		sent += int64(len(data))
	}
	return nil
}

// convertReadError makes any failure to read an open file a 503, and logs an unexpected cause.
func (c *call) convertReadError(err error) error {
	if public, ok := errors.AsType[*problem.Error](err); c.ctx.Err() != nil || ok && public.Code == problem.Unavailable {
		return err
	}
	c.logError(err)
	return problem.Unavailablef(problem.ReasonFileUnavailable, "this site cannot read the file at present")
}

// parseRange interprets a Range header. As RFC 9110 permits, it selects the whole file if the header
// is malformed, has another unit or lists several ranges.
func parseRange(header string, size int64) (selected byteRange, isSatisfiable bool) {
	whole := byteRange{length: size}
	unit, specification, _ := strings.Cut(header, "=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(specification), "-")
	if !hasDash || !strings.EqualFold(unit, "bytes") {
		return whole, true
	}
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	switch {
	case firstText == "" && last > 0 && size == 0:
		return whole, true // Satisfiable by RFC 9110, section 14.1.1, but no Content-Range can express it.
	case firstText == "" && hasLast:
		first, last = max(size-last, 0), size-1
	case hasFirst && lastText == "":
		last = size - 1
	case hasFirst && hasLast && first <= last:
		last = min(last, size-1)
	default:
		return whole, true
	}
	return byteRange{start: first, length: last - first + 1, isPartial: true}, first < size
}

// parsePosition parses decimal digits. It saturates at the largest int64.
func parsePosition(text string) (position int64, ok bool) {
	value, _ := strconv.ParseUint(text, 10, 63) // On overflow the result is the maximum.
	return int64(value), text != "" && strings.Trim(text, "0123456789") == ""
}
