package api

import (
	"bytes"
	"cmp"
	"mime"
	"net/url"
	"path"
	"strings"
	"time"

	"serafin.example/store/internal/base/filename"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
)

const (
	defaultLinkLifetime = 15 * time.Minute
	maxLinkLifetime     = 7 * 24 * time.Hour

	dispositionAttachment = "attachment"
	dispositionInline     = "inline"
)

// passiveTypes has the only types that a link states. A browser displays them, and runs nothing of them in the origin of the API.
var passiveTypes = []struct{ extension, mediaType, parameters string }{
	{".pdf", "application/pdf", ""}, {".png", "image/png", ""}, {".jpg", "image/jpeg", ""}, {".jpeg", "image/jpeg", ""},
	{".gif", "image/gif", ""}, {".webp", "image/webp", ""}, {".txt", "text/plain", "; charset=utf-8"},
}

// selectContentType takes the extension of name if mediaType is empty.
func selectContentType(name, mediaType string) string {
	for _, passive := range passiveTypes {
		if mediaType == passive.mediaType || mediaType == "" && strings.EqualFold(path.Ext(name), passive.extension) {
			return passive.mediaType + passive.parameters
		}
	}
	return contentTypeBinary
}

// parseLinkRequest returns a link without its expiry. data may be empty.
func parseLinkRequest(data []byte, hash ids.Hash) (link auth.Link, lifetime time.Duration, err error) {
	var name, mediaType string
	link, lifetime = auth.Link{Hash: hash[:]}, defaultLinkLifetime
	readMember := func(d *decoder, member []byte) {
		switch string(member) {
		case "name":
			name = d.readOptionalString()
		case "content_type":
			mediaType = d.readMediaType()
		case "disposition":
			link.IsInline = d.readIsInline()
		case "envelope_id":
			link.EnvelopeID = d.readEnvelopeID()
		case "lifetime_seconds":
			lifetime = d.readLinkLifetime()
		default:
			d.rejectMember("name, content_type, disposition, envelope_id or lifetime_seconds")
		}
	}
	if len(bytes.TrimSpace(data)) > 0 {
		err = decodeJSON(data, func(d *decoder) { d.readObject(func(member []byte) { readMember(d, member) }) })
	}
	link.FileName = filename.SanitizeName(cmp.Or(name, hash.String()))
	link.ContentType = selectContentType(link.FileName, mediaType)
	link.IsInline = link.IsInline && link.ContentType != contentTypeBinary
	return link, lifetime, err
}

// readMediaType returns the type in lower case and without parameters, or "".
func (d *decoder) readMediaType() string {
	text := d.readOptionalString()
	mediaType, _, err := mime.ParseMediaType(text)
	if text != "" && (err != nil || !strings.Contains(mediaType, "/")) {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected a media type such as application/pdf", text)
	}
	return mediaType
}

func (d *decoder) readIsInline() bool {
	text := d.readOptionalString()
	if text != "" && text != dispositionAttachment && text != dispositionInline {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected %s or %s", text, dispositionAttachment, dispositionInline)
	}
	return text == dispositionInline
}

func (d *decoder) readEnvelopeID() string {
	text := d.readOptionalString()
	if _, err := ids.ParseEnvelopeID(text); text != "" && err != nil {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected the id of an envelope", text)
	}
	return text
}

func (d *decoder) readLinkLifetime() time.Duration {
	const maxSeconds = uint64(maxLinkLifetime / time.Second)
	if d.skipNull() {
		return defaultLinkLifetime
	}
	seconds := d.readInteger(maxSeconds)
	if seconds == 0 {
		d.rejectValue(problem.InvalidRequest, "is 0; expected an integer from 1 to %d", maxSeconds)
	}
	return time.Duration(min(seconds, maxSeconds)) * time.Second
}

func getDispositionType(link auth.Link) string {
	if link.IsInline {
		return dispositionInline
	}
	return dispositionAttachment
}

// escapeFileName leaves only unreserved characters, so the result is valid as a path segment and in RFC 8187.
func escapeFileName(name string) string { return strings.ReplaceAll(url.QueryEscape(name), "+", "%20") }

// formatDisposition follows RFC 6266. mime.FormatMediaType does not fit: it omits the ASCII name, and leaves "%" and "=?" for browsers to decode.
func formatDisposition(link auth.Link) string {
	asciiName := strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' || strings.ContainsRune(`"\%?;`, character) {
			return '_'
		}
		return character
	}, link.FileName)
	return getDispositionType(link) + `; filename="` + asciiName + `"; filename*=UTF-8''` + escapeFileName(link.FileName)
}
