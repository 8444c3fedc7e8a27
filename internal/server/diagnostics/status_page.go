package diagnostics

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"io"
	"net/http"
	"strings"

	"serafin.example/store/internal/server/api"
)

// This file serves the read-only status page. The page itself is public and holds no cluster
// data; its script fetches that with the operator token that the user enters.

var (
	//go:embed page.html
	markup string
	//go:embed page.css
	styleSheet string
	//go:embed page.js
	script string
)

// NewStatusPageRoute returns the page as one document.
func NewStatusPageRoute() api.Route {
	page := strings.NewReplacer("<style></style>", "<style>"+styleSheet+"</style>", `<script type="module"></script>`, `<script type="module">`+script+"</script>").Replace(markup)
	// Trusted types without a policy make every assignment of HTML fail, so all data is inserted as text.
	policy := strings.Join([]string{
		"default-src 'none'", "script-src " + formatHashSource(script), "style-src " + formatHashSource(styleSheet), "connect-src 'self'", "img-src data:",
		"base-uri 'none'", "form-action 'none'", "frame-ancestors 'none'", "require-trusted-types-for 'script'", "trusted-types 'none'",
	}, "; ")
	serve := func(writer http.ResponseWriter, _ *http.Request) error {
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		_, _ = io.WriteString(writer, page) // Fails only if the client has disconnected.
		return nil
	}
	return api.Route{Pattern: "/status", Access: api.AccessPublic, Handlers: map[string]api.Handler{http.MethodGet: serve}}
}

func formatHashSource(content string) string {
	hash := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}
