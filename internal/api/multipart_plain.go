package api

import (
	"bytes"
)

// mime/multipart allocates a buffer per body and maps per part, which costs more than the rest of a
// small request. This file splits the form that common clients send. It rejects nothing: any other
// input goes to mime/multipart, and FuzzPlainParts checks that both agree.

const (
	plainMediaTypePrefix = multipartMediaType + "; boundary="
	maxBoundaryLength    = 70
	// maxPlainPartCount is the request and three files.
	maxPlainPartCount = 4
)

// parsePlainBoundary returns the boundary of a Content-Type with no other parameter and no quoting.
func parsePlainBoundary(contentType []byte) (boundary []byte, ok bool) {
	boundary, ok = bytes.CutPrefix(contentType, []byte(plainMediaTypePrefix))
	for _, character := range boundary {
		letter := character | 0x20
		ok = ok && ('a' <= letter && letter <= 'z' || '0' <= character && character <= '9' || character == '-' || character == '_')
	}
	return boundary, ok && len(boundary) > 0 && len(boundary) <= maxBoundaryLength
}

type plainPart struct{ name, content []byte }

// plainParts is a partSource whose parts alias the body.
type plainParts struct {
	bytes.Reader
	parts                [maxPlainPartCount]plainPart
	partCount, nextIndex int
}

func (p *plainParts) openNextPart() (name string, found bool, err error) {
	if p.nextIndex == p.partCount {
		return "", false, nil
	}
	part := p.parts[p.nextIndex]
	p.nextIndex++
	p.Reset(part.content)
	return string(part.name), true, nil
}

func (p *plainParts) isAtLastPart() bool { return p.nextIndex == p.partCount }

// splitBody reports whether all of body has the plain form.
func (p *plainParts) splitBody(body, boundary []byte) bool {
	delimiter := append(append(make([]byte, 0, len("\r\n--")+maxBoundaryLength), "\r\n--"...), boundary...)
	firstDelimiter := delimiter[len("\r\n"):]
	*p = plainParts{}
	rest, ok := bytes.CutPrefix(body, firstDelimiter)
	for ; ok && p.partCount < maxPlainPartCount; p.partCount++ {
		part := &p.parts[p.partCount]
		// mime/multipart takes content that starts with the boundary for an empty part.
		if part.name, rest, ok = cutPlainHeader(rest); !ok || bytes.HasPrefix(rest, firstDelimiter) {
			return false
		}
		part.content, rest, ok = bytes.Cut(rest, delimiter)
		if string(rest) == "--\r\n" {
			p.partCount++
			return true
		}
	}
	return false
}

// cutPlainHeader consumes the end of a delimiter line and the header of a part.
func cutPlainHeader(input []byte) (name, content []byte, ok bool) {
	name, input, ok = cutPlainValue(input, "\r\nContent-Disposition: form-data; name=\"", `"`)
	if !ok {
		return nil, nil, false
	}
	if _, rest, ok := cutPlainValue(input, `; filename="`, `"`); ok {
		input = rest
	}
	if input, ok = bytes.CutPrefix(input, []byte("\r\n")); !ok {
		return nil, nil, false
	}
	if _, rest, ok := cutPlainValue(input, "Content-Type: ", "\r\n"); ok {
		input = rest
	}
	content, ok = bytes.CutPrefix(input, []byte("\r\n"))
	return name, content, ok
}

// cutPlainValue consumes prefix, a value of printable ASCII without escapes, and suffix.
func cutPlainValue(input []byte, prefix, suffix string) (value, rest []byte, ok bool) {
	if input, ok = bytes.CutPrefix(input, []byte(prefix)); !ok {
		return nil, nil, false
	}
	value, rest, ok = bytes.Cut(input, []byte(suffix))
	for _, character := range value {
		ok = ok && ' ' <= character && character <= '~' && character != '\\'
	}
	return value, rest, ok
}
