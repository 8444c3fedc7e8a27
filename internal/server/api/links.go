package api

import (
	"net/http"
	"net/url"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
)

const (
	linksPattern = "/v1/files/{sha256}/links"
	// downloadPattern ends with the file's name for programs that ignore Content-Disposition.
	downloadPattern = downloadPrefix + "{link}/{name}"
	downloadPrefix  = "/v1/downloads/"
)

var linkPolicies = Policies{http.MethodPost: {Scopes: auth.ScopeRead}}

// linkResponseHeaders are part of every answer to a link. A file can run no script, and leaks its URL to no other origin.
// Any page may fetch a link, because the link itself is the credential.
var linkResponseHeaders = [][2]string{
	{"Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'"},
	{"Referrer-Policy", "no-referrer"},
	{"X-Robots-Tag", "noindex"},
	{"Access-Control-Allow-Origin", "*"},
	{"Access-Control-Expose-Headers", "Accept-Ranges, Content-Disposition, Content-Range, ETag, Retry-After"},
}

// LinkOptions holds the dependencies of download links.
type LinkOptions struct {
	// GetTime returns the time on which the cluster agrees, without a call to another process.
	GetTime func() time.Time
	// IsEnabled reports whether all nodes serve links.
	IsEnabled func() bool
}

// linkDocument is the answer to the request for a link.
type linkDocument struct {
	Path        string    `json:"path"`
	ExpiresAt   time.Time `json:"expires_at"`
	Name        string    `json:"name"`
	ContentType string    `json:"content_type"`
	Disposition string    `json:"disposition"`
	Size        int64     `json:"size"`
}

func (c *call) createLink() error {
	hash, err := c.getPathHash()
	if err != nil {
		return err
	}
	data, err := c.readJSONBody(maxJSONLength)
	if err != nil {
		return err
	}
	link, lifetime, err := parseLinkRequest(data, hash)
	if err != nil {
		return err
	}
	if !c.Links.IsEnabled() {
		return problem.Unavailablef(problem.ReasonStarting, "download links need cluster version %d; finish the upgrade of all nodes", clusterversion.ExtendedRules)
	}
	file, size, err := c.Store.OpenFile(c.ctx, ids.NewFileKey(c.identity.Tenant, hash), c.getLinkHint(link))
	if err != nil {
		return err
	}
	defer file.Close()
	// The link has whole seconds, and lasts at least for lifetime.
	link.ExpiryUnixTime = c.Links.GetTime().Add(lifetime + time.Second - 1).Unix()
	token, _ := c.getBearerToken()
	signed, err := c.Verifier.SignLink(token, &link)
	if err != nil {
		return problem.Errorf(problem.Unauthenticated, "header Authorization: %v", err)
	}
	return c.writeValue(linkDocument{
		Path: downloadPrefix + signed + "/" + escapeFileName(link.FileName), ExpiresAt: time.Unix(link.ExpiryUnixTime, 0).UTC(),
		Name: link.FileName, ContentType: link.ContentType, Disposition: getDispositionType(link), Size: size,
	})
}

// getLinkHint returns the zero value for a link without an envelope.
func (c *call) getLinkHint(link auth.Link) ids.EnvelopeKey {
	id, err := ids.ParseEnvelopeID(link.EnvelopeID)
	if err != nil {
		return ids.EnvelopeKey{}
	}
	return ids.NewEnvelopeKey(c.identity.Tenant, id)
}

// authorizeLink sets c.identity and c.link from the path. It ignores any bearer token.
func (c *call) authorizeLink() error {
	for _, header := range linkResponseHeaders {
		c.exchange.AddHeader(header[0], header[1])
	}
	link, identity, err := c.Verifier.VerifyLink(c.pathValue, c.Links.GetTime())
	if err != nil {
		return problem.Errorf(problem.Unauthenticated, "%v", err)
	}
	if c.getLastSegment() != link.FileName {
		return problem.Errorf(problem.Unauthenticated, "the path must end with the link's file name, %s", url.PathEscape(link.FileName))
	}
	c.identity, c.link = identity, &link
	return nil
}

// answerLinkPreflight lets a page send the headers that need a CORS preflight. authorizeLink has allowed its origin.
func (c *call) answerLinkPreflight() error {
	c.exchange.AddHeader("Access-Control-Allow-Headers", "Range, If-Range, If-None-Match")
	c.writeHeader(http.StatusNoContent, 0)
	return nil
}

func (c *call) getLinkedFile() error {
	return c.serveFile(ids.Hash(c.link.Hash), c.getLinkHint(*c.link))
}
