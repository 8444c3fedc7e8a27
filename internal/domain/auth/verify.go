package auth

import (
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/base/ids"
)

const (
	// cacheCapacity bounds the cache to about 10 MB of typical tokens.
	cacheCapacity  = 16384
	maxTokenLength = 4096
)

// ErrUnknownKey is final only at a node that has all key changes.
var ErrUnknownKey = errors.New("a key that this cluster does not have, or has retired")

// Identity is the bearer of a valid token. An operator is not a tenant: its Tenant is zero.
type Identity struct {
	// TokenID is the id that `serafin token` prints.
	TokenID    string
	TenantName string
	Tenant     ids.Tenant
	Scopes     Scopes
	IsOperator bool
	// IsReadOnly restricts an operator to monitoring, and IsAuthority to the changes of keys.
	IsReadOnly, IsAuthority bool
	// ExpiresAt is the expiry of the token or link.
	ExpiresAt time.Time
}

type verifiedToken struct {
	identity Identity
	keyID    string
	// issuedAt is zero if the token does not state it.
	issuedAt, expiresAt time.Time
	lastUseUnixTime     atomic.Int64
}

// Verifier checks tokens against public keys and a revocation list. It is safe for concurrent use.
type Verifier struct {
	policy        atomic.Pointer[policy]
	linkKeys      atomic.Pointer[[][]byte]
	hasPassed     func(deadline time.Time) bool
	authorityKeys []crypto.PublicKey
}

// Revocations selects the tokens that are permanently rejected.
type Revocations struct {
	TokenIDs map[string]bool
	// TimesByTenantName has the time up to which all tokens issued for a tenant are revoked. A hexadecimal id stands for a name.
	TimesByTenantName map[string]time.Time
}

// IsRevoked takes a token without a time of issue as older than every revocation.
func (r Revocations) IsRevoked(token TokenInfo) bool {
	isRevokedAs := func(name string) bool {
		revocationTime, isListed := r.TimesByTenantName[name]
		return isListed && !token.IssuedAt.After(revocationTime)
	}
	return r.TokenIDs[token.ID] || len(r.TimesByTenantName) > 0 && (isRevokedAs(token.TenantName) || isRevokedAs(fmt.Sprintf("%x", ids.NewTenant(token.TenantName))))
}

// policy is replaced together with its cache, so a cache hit needs no check for revocation.
type policy struct {
	keys        jose.JSONWebKeySet
	revocations Revocations
	// cache holds only tokens with a valid signature, so invalid tokens evict nothing.
	cache *lru.Cache[string, *verifiedToken]
}

// NewVerifier returns a Verifier that accepts tokens signed by any of keys, and those of IssueAuthorityToken by any of authorityKeys.
func NewVerifier(keys jose.JSONWebKeySet, authorityKeys ...crypto.PublicKey) *Verifier {
	v := &Verifier{hasPassed: func(deadline time.Time) bool { return !time.Now().Before(deadline) }, authorityKeys: authorityKeys}
	v.SetPolicy(keys, Revocations{})
	return v
}

// SetClock replaces the clock by which tokens expire. It must precede the first call of VerifyToken.
func (v *Verifier) SetClock(hasPassed func(deadline time.Time) bool) { v.hasPassed = hasPassed }

// SetPolicy replaces the accepted keys and the revocations. The caller must not modify either afterwards.
func (v *Verifier) SetPolicy(keys jose.JSONWebKeySet, revocations Revocations) {
	cache, _ := lru.New[string, *verifiedToken](cacheCapacity) // Fails only for a capacity below 1.
	v.policy.Store(&policy{keys: keys, revocations: revocations, cache: cache})
}

// findVerifiedToken checks everything except the expiry time.
func (v *Verifier) findVerifiedToken(token string) (*verifiedToken, error) {
	current := v.policy.Load()
	// Get would take an exclusive lock. With Peek a busy token is verified again once per cacheCapacity new ones.
	verified, isCached := current.cache.Peek(token)
	if !isCached {
		var err error
		if verified, err = current.checkToken(token, v.authorityKeys); err != nil {
			return nil, err
		}
		current.cache.Add(strings.Clone(token), verified)
	}
	return verified, nil
}

// VerifyToken returns the identity in token. The error never contains the token.
func (v *Verifier) VerifyToken(token string) (Identity, error) {
	verified, err := v.findVerifiedToken(token)
	if err != nil {
		return Identity{}, err
	}
	verified.recordUse()
	if v.hasPassed(verified.expiresAt) {
		return Identity{}, fmt.Errorf("token expired at %s; an operator issues a new one with 'serafin token', or renews those in cluster.json with 'serafin token renew'", verified.expiresAt.UTC().Format(time.RFC3339))
	}
	return verified.identity, nil
}

func parseToken(token string) (*jwt.JSONWebToken, error) {
	if len(token) > maxTokenLength {
		return nil, fmt.Errorf("token length %d exceeds %d", len(token), maxTokenLength)
	}
	parsed, err := jwt.ParseSigned(token, []jose.SignatureAlgorithm{jose.EdDSA, jose.ES256})
	if err != nil {
		return nil, errors.New("token is not a JWT signed with EdDSA")
	}
	return parsed, nil
}

// checkToken checks everything except the expiry time.
func (p *policy) checkToken(token string, authorityKeys []crypto.PublicKey) (*verifiedToken, error) {
	parsed, err := parseToken(token)
	if err != nil {
		return nil, err
	}
	isAuthority, publicKeys := parsed.Headers[0].Algorithm == string(jose.ES256), authorityKeys
	if !isAuthority {
		keys := p.keys.Key(parsed.Headers[0].KeyID)
		if len(keys) == 0 {
			return nil, fmt.Errorf("token was signed with %w", ErrUnknownKey)
		}
		publicKeys = []crypto.PublicKey{keys[0].Public()}
	}
	var content payload
	if !slices.ContainsFunc(publicKeys, func(key crypto.PublicKey) bool { return parsed.Claims(key, &content) == nil }) {
		return nil, errors.New("token has an invalid signature or claims set")
	}
	claims := content.getClaims()
	if !content.Audience.Contains(audience) || content.Role != claims.getRole() {
		return nil, fmt.Errorf("token needs audience %q and role %q, %q, %q or %q", audience, roleTenant, roleScopedTenant, roleOperator, roleReadOnly)
	}
	if p.revocations.IsRevoked(TokenInfo{Claims: claims, ID: content.ID, IssuedAt: content.getIssueTime()}) {
		return nil, fmt.Errorf("token with id %s is revoked", content.ID)
	}
	if err := claims.validate(); err != nil {
		return nil, err
	}
	identity := Identity{TokenID: content.ID, TenantName: claims.TenantName, Scopes: claims.Scopes, IsOperator: claims.IsOperator, IsReadOnly: claims.IsReadOnly, IsAuthority: isAuthority, ExpiresAt: claims.ExpiresAt}
	if !claims.IsOperator {
		identity.Tenant = ids.NewTenant(claims.TenantName)
	}
	return &verifiedToken{identity: identity, keyID: parsed.Headers[0].KeyID, issuedAt: content.getIssueTime(), expiresAt: claims.ExpiresAt}, nil
}

// TokenInfo is what a token states about itself.
type TokenInfo struct {
	Claims
	ID, KeyID string
	// IssuedAt is zero if the token does not state it.
	IssuedAt time.Time
}

// InspectToken decodes token without verifying it.
func InspectToken(token string) (TokenInfo, error) {
	parsed, err := parseToken(token)
	if err != nil {
		return TokenInfo{}, err
	}
	var content payload
	if err := parsed.UnsafeClaimsWithoutVerification(&content); err != nil {
		return TokenInfo{}, errors.New("token has an invalid claims set")
	}
	return TokenInfo{Claims: content.getClaims(), ID: content.ID, IssuedAt: content.getIssueTime(), KeyID: parsed.Headers[0].KeyID}, nil
}
