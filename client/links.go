package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
)

// Disposition tells a browser what to do with a file.
type Disposition string

// The dispositions.
const (
	DispositionAttachment Disposition = "attachment"
	DispositionInline     Disposition = "inline"
)

// LinkOptions describes a download link. Each field is optional.
type LinkOptions struct {
	// Name is the name under which a browser saves the file. The store replaces unsafe characters. The default is the hash.
	Name string `json:"name,omitzero"`
	// ContentType follows from Name by default. Any type but PDF, PNG, JPEG, GIF, WebP and plain text becomes application/octet-stream.
	ContentType string `json:"content_type,omitzero"`
	// Disposition is DispositionAttachment by default, and always for application/octet-stream.
	Disposition Disposition `json:"disposition,omitzero"`
	// EnvelopeID is the hint of DownloadFileOfEnvelope.
	EnvelopeID string `json:"envelope_id,omitzero"`
	// Lifetime is rounded up to seconds. The default is 15 minutes, and the limit 7 days. A link also ends with the client's token.
	Lifetime time.Duration `json:"-"`
}

// DownloadLink lets anyone download one file without a token. Keep it out of logs.
type DownloadLink struct {
	// URL is Path at the node that has answered.
	URL string `json:"url"`
	// Path is valid at every node of both sites. Append it to the address under which browsers reach the store.
	Path        string      `json:"path"`
	ExpiresAt   time.Time   `json:"expires_at"`
	Name        string      `json:"name"`
	ContentType string      `json:"content_type"`
	Disposition Disposition `json:"disposition"`
	Size        int64       `json:"size"`
}

// CreateDownloadLink returns a link to a stored file. It needs the scope read.
func (c *Client) CreateDownloadLink(ctx context.Context, fileHash Hash, options LinkOptions) (DownloadLink, error) {
	if options.Lifetime < 0 {
		return DownloadLink{}, fmt.Errorf("link lifetime %s is negative", options.Lifetime)
	}
	body := struct {
		LinkOptions
		LifetimeSeconds int64 `json:"lifetime_seconds,omitzero"`
	}{options, int64(options.Lifetime / time.Second)}
	if options.Lifetime%time.Second != 0 {
		body.LifetimeSeconds++
	}
	data, err := json.Marshal(body)
	if err != nil {
		return DownloadLink{}, fmt.Errorf("encode link options: %w", err)
	}
	request := &call{method: http.MethodPost, path: getFilePath(fileHash) + "/links", body: requestBody{contentType: "application/json", data: data}, requiredMember: "path"}
	var baseURL string
	request.prepareAttempt = func(_ context.Context, target *node) error {
		baseURL = strings.TrimSuffix(target.baseURL.String(), "/")
		return nil
	}
	link, err := sendForJSON[DownloadLink](ctx, c, request)
	if err != nil {
		return DownloadLink{}, err
	}
	link.URL = baseURL + link.Path
	return link, nil
}
