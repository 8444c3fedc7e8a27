package auth

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"serafin.example/store/internal/base/ids"
)

const (
	// linkKeyPurpose separates the key of links from any other use of the seal key.
	linkKeyPurpose = "serafin download link v1"
	// maxLinkLength allows for a tenant name and a file name in which JSON escapes every byte.
	maxLinkLength = 8192
)

// Link permits the download of one file. Its signed form is a JWT with the algorithm HS256, which VerifyToken rejects.
type Link struct {
	Hash []byte `json:"sha"`
	// EnvelopeID may be empty. It only helps to find an archived file.
	EnvelopeID  string `json:"env,omitempty"`
	FileName    string `json:"name"`
	ContentType string `json:"type"`
	IsInline    bool   `json:"inline,omitempty"`
	// ExpiryUnixTime is in seconds.
	ExpiryUnixTime int64 `json:"exp"`
}

// linkPayload also has what a revocation needs of the token that has requested the link.
type linkPayload struct {
	Link
	TenantName             string `json:"sub"`
	TokenID                string `json:"tid"`
	TokenKeyID             string `json:"tkid"`
	TokenIssuedAtUnixMicro int64  `json:"tiat,omitempty"`
}

// DeriveLinkKey returns the key of links for a private seal key, which is the only secret that all nodes share.
func DeriveLinkKey(sealKey jose.JSONWebKey) ([]byte, error) {
	privateKey, isPrivate := sealKey.Key.(ed25519.PrivateKey)
	if !isPrivate {
		return nil, fmt.Errorf("seal key %q of type %T is not a private Ed25519 key", sealKey.KeyID, sealKey.Key)
	}
	return hkdf.Key(sha256.New, privateKey.Seed(), nil, linkKeyPurpose, sha256.Size)
}

// SetLinkKey takes results of DeriveLinkKey, and ends the links of any other key. It must precede SignLink and VerifyLink.
// pendingKeys only verify: another node may have activated one of them already.
func (v *Verifier) SetLinkKey(key []byte, pendingKeys ...[]byte) {
	v.linkKeys.Store(new(append([][]byte{key}, pendingKeys...)))
}

// SignLink signs link on behalf of a tenant's token. It first lowers link.ExpiryUnixTime to the expiry of token.
func (v *Verifier) SignLink(token string, link *Link) (string, error) {
	verified, err := v.findVerifiedToken(token)
	if err != nil {
		return "", err
	}
	if !verified.identity.Scopes.HasAny(ScopeRead) {
		return "", fmt.Errorf("a link requires a token with the scope %s", ScopeRead)
	}
	link.ExpiryUnixTime = min(link.ExpiryUnixTime, verified.expiresAt.Unix())
	content := linkPayload{Link: *link, TenantName: verified.identity.TenantName, TokenID: verified.identity.TokenID, TokenKeyID: verified.keyID}
	if !verified.issuedAt.IsZero() {
		content.TokenIssuedAtUnixMicro = verified.issuedAt.UnixMicro()
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: (*v.linkKeys.Load())[0]}, nil)
	if err != nil {
		return "", fmt.Errorf("create signer for links: %w", err)
	}
	return jwt.Signed(signer).Claims(content).Serialize()
}

// VerifyLink returns the content of a result of SignLink, and an identity without scopes for its tenant. The error never contains signed.
func (v *Verifier) VerifyLink(signed string, now time.Time) (Link, Identity, error) {
	if len(signed) > maxLinkLength {
		return Link{}, Identity{}, fmt.Errorf("link length %d exceeds %d", len(signed), maxLinkLength)
	}
	var content linkPayload
	parsed, err := jwt.ParseSigned(signed, []jose.SignatureAlgorithm{jose.HS256})
	isSignedWith := func(key []byte) bool { return parsed.Claims(key, &content) == nil }
	if err != nil || !slices.ContainsFunc(*v.linkKeys.Load(), isSignedWith) || len(content.Hash) != len(ids.Hash{}) {
		return Link{}, Identity{}, errors.New("link is incomplete, altered, from another cluster, or from before a rotation of the seal key")
	}
	expiresAt := time.Unix(content.ExpiryUnixTime, 0)
	if !now.Before(expiresAt) {
		return Link{}, Identity{}, fmt.Errorf("link expired at %s; request a new one", expiresAt.UTC().Format(time.RFC3339))
	}
	token := TokenInfo{Claims: Claims{TenantName: content.TenantName}, ID: content.TokenID, IssuedAt: time.UnixMicro(content.TokenIssuedAtUnixMicro)}
	if current := v.policy.Load(); current.revocations.IsRevoked(token) || len(current.keys.Key(content.TokenKeyID)) == 0 {
		return Link{}, Identity{}, errors.New("link was requested with a token that is revoked, or whose key is retired")
	}
	return content.Link, Identity{TokenID: content.TokenID, TenantName: content.TenantName, Tenant: ids.NewTenant(content.TenantName), ExpiresAt: expiresAt}, nil
}
