package auth

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/ids"
)

const (
	// cacheCapacity bounds the cache to about 10 MB of typical tokens.
	cacheCapacity  = 16384
	maxTokenLength = 4096
)

// Identity is the bearer of a valid token. An operator is not a tenant: its tenant fields are zero.
type Identity struct {
	Tenant     ids.Tenant
	TenantName string
	IsOperator bool
}

type verifiedToken struct {
	identity  Identity
	expiresAt time.Time
}

// Verifier checks tokens against public keys. It is safe for concurrent use.
type Verifier struct {
	keys jose.JSONWebKeySet
	// cache holds only tokens with a valid signature, so invalid tokens evict nothing.
	cache *lru.Cache[string, verifiedToken]
}

// NewVerifier returns a Verifier that accepts tokens signed by any of keys.
func NewVerifier(keys jose.JSONWebKeySet) *Verifier {
	cache, _ := lru.New[string, verifiedToken](cacheCapacity) // Fails only for a capacity below 1.
	return &Verifier{keys: keys, cache: cache}
}

// VerifyToken returns the identity in token. The error never contains the token.
func (v *Verifier) VerifyToken(token string) (Identity, error) {
	verified, isCached := v.cache.Get(token)
	if !isCached {
		var err error
		if verified, err = v.parseToken(token); err != nil {
			return Identity{}, err
		}
		v.cache.Add(strings.Clone(token), verified)
	}
	if !time.Now().Before(verified.expiresAt) {
		return Identity{}, fmt.Errorf("token expired at %s", verified.expiresAt.UTC().Format(time.RFC3339))
	}
	return verified.identity, nil
}

// parseToken checks everything except the expiry time.
func (v *Verifier) parseToken(token string) (verifiedToken, error) {
	if len(token) > maxTokenLength {
		return verifiedToken{}, fmt.Errorf("token length %d exceeds %d", len(token), maxTokenLength)
	}
	parsed, err := jwt.ParseSigned(token, []jose.SignatureAlgorithm{jose.EdDSA})
	if err != nil {
		return verifiedToken{}, errors.New("token is not a JWT signed with EdDSA")
	}
	keys := v.keys.Key(parsed.Headers[0].KeyID)
	if len(keys) == 0 {
		return verifiedToken{}, errors.New("token was signed with a key that this cluster does not have")
	}
	var content payload
	if err := parsed.Claims(keys[0].Public(), &content); err != nil {
		return verifiedToken{}, errors.New("token has an invalid signature or claims set")
	}
	if !content.Audience.Contains(audience) || content.Role != roleTenant && content.Role != roleOperator {
		return verifiedToken{}, fmt.Errorf("token needs audience %q and role %q or %q", audience, roleTenant, roleOperator)
	}
	claims := Claims{TenantName: content.Subject, IsOperator: content.Role == roleOperator, ExpiresAt: content.Expiry.Time()}
	if err := claims.validate(); err != nil {
		return verifiedToken{}, err
	}
	identity := Identity{TenantName: claims.TenantName, IsOperator: claims.IsOperator}
	if !claims.IsOperator {
		identity.Tenant = ids.NewTenant(claims.TenantName)
	}
	return verifiedToken{identity: identity, expiresAt: claims.ExpiresAt}, nil
}
