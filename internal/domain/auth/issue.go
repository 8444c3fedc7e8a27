// Package auth issues and verifies bearer tokens, which are JSON Web Tokens signed with Ed25519.
package auth

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

const (
	audience     = "serafin"
	roleTenant   = "tenant"
	roleOperator = "operator"
	// roleReadOnly is a role of its own, so that a program that does not know it rejects the token.
	roleReadOnly = "operator_read_only"
	// roleScopedTenant is a tenant that lacks one of implicitScopes, for the same reason.
	roleScopedTenant    = "tenant_scoped"
	maxTenantNameLength = 255
)

// tokenIDPattern matches the result of rand.Text.
var tokenIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// IsTokenID reports whether text has the form of a token's id.
func IsTokenID(text string) bool { return tokenIDPattern.MatchString(text) }

// Claims describes a token to issue. Exactly one of TenantName and IsOperator is set.
type Claims struct {
	TenantName string
	// Scopes is empty exactly for an operator.
	Scopes     Scopes
	IsOperator bool
	// IsReadOnly restricts an operator to monitoring.
	IsReadOnly bool
	ExpiresAt  time.Time
}

// payload is the JWT claims set. The subject is the tenant's name.
type payload struct {
	jwt.Claims
	Role string `json:"role"`
	// Scope has space-separated names, as in RFC 8693.
	Scope string `json:"scope,omitempty"`
	// IssuedAtUnixMicro replaces the claim iat, whose whole seconds cannot order a token after a revocation.
	IssuedAtUnixMicro int64 `json:"iat_us,omitempty"`
}

func (p payload) getIssueTime() time.Time {
	if p.IssuedAtUnixMicro == 0 {
		return time.Time{}
	}
	return time.UnixMicro(p.IssuedAtUnixMicro)
}

func (p payload) getClaims() Claims {
	claims := Claims{TenantName: p.Subject, IsOperator: p.Role == roleOperator || p.Role == roleReadOnly, IsReadOnly: p.Role == roleReadOnly, ExpiresAt: p.Expiry.Time()}
	for name := range strings.FieldsSeq(p.Scope) {
		claims.Scopes |= findScope(name)
	}
	if p.Role == roleTenant && p.Scope == "" {
		claims.Scopes = implicitScopes
	}
	return claims
}

func (c Claims) getRole() string {
	switch {
	case c.IsReadOnly:
		return roleReadOnly
	case c.IsOperator:
		return roleOperator
	case c.Scopes&implicitScopes != implicitScopes:
		return roleScopedTenant
	}
	return roleTenant
}

// CheckTenantName returns nil if a token can have name as its tenant.
func CheckTenantName(name string) error {
	if name == "" {
		return errors.New("tenant name is empty")
	}
	if len(name) > maxTenantNameLength || !utf8.ValidString(name) {
		return fmt.Errorf("tenant name %.40q is not UTF-8 of at most %d bytes", name, maxTenantNameLength)
	}
	return nil
}

func (c Claims) validate() error {
	switch {
	case c.IsOperator && c.TenantName != "":
		return fmt.Errorf("an operator token cannot name tenant %q", c.TenantName)
	case !c.IsOperator && c.IsReadOnly:
		return errors.New("only an operator token can be read-only")
	case !c.IsOperator && CheckTenantName(c.TenantName) != nil:
		return CheckTenantName(c.TenantName)
	case c.ExpiresAt.IsZero():
		return errors.New("token has no expiry time")
	case c.IsOperator != (c.Scopes == 0):
		return errors.New("a tenant's token needs a scope, and an operator's token cannot have one")
	}
	return nil
}

// NewSigningKey returns a private Ed25519 key whose id is its RFC 7638 thumbprint.
func NewSigningKey() (jose.JSONWebKey, error) {
	_, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return jose.JSONWebKey{}, fmt.Errorf("generate signing key: %w", err)
	}
	key := jose.JSONWebKey{Key: private, Algorithm: string(jose.EdDSA), Use: "sig"}
	thumbprint, err := key.Thumbprint(crypto.SHA256)
	if err != nil {
		return jose.JSONWebKey{}, fmt.Errorf("compute key thumbprint: %w", err)
	}
	key.KeyID = base64.RawURLEncoding.EncodeToString(thumbprint)
	return key, nil
}

// IssueToken signs claims with the private key. The token gets a random id, by which it can be revoked.
func IssueToken(key jose.JSONWebKey, claims Claims) (string, error) {
	return signClaims(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, claims)
}

// IssueAuthorityToken signs an operator token with the P-256 key of the certificate authority. It lets a key command
// reach a node that has missed a rotation of the token key.
func IssueAuthorityToken(authorityKey crypto.PrivateKey, expiresAt time.Time) (string, error) {
	return signClaims(jose.SigningKey{Algorithm: jose.ES256, Key: authorityKey}, Claims{IsOperator: true, ExpiresAt: expiresAt})
}

func signClaims(key jose.SigningKey, claims Claims) (string, error) {
	if err := claims.validate(); err != nil {
		return "", err
	}
	signer, err := jose.NewSigner(key, new(jose.SignerOptions).WithType("JWT"))
	if err != nil {
		return "", fmt.Errorf("create signer for algorithm %s: %w", key.Algorithm, err)
	}
	content := payload{
		Claims:            jwt.Claims{ID: rand.Text(), Subject: claims.TenantName, Audience: jwt.Audience{audience}, Expiry: jwt.NewNumericDate(claims.ExpiresAt)},
		Role:              claims.getRole(),
		Scope:             strings.Join(claims.Scopes.ListNames(), " "),
		IssuedAtUnixMicro: time.Now().UnixMicro(),
	}
	return jwt.Signed(signer).Claims(content).Serialize()
}
