package auth

import (
	"encoding/base64"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func newKeyAndVerifier(tb testing.TB) (jose.JSONWebKey, *Verifier) {
	key, err := NewSigningKey()
	require.NoError(tb, err)
	return key, NewVerifier(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}})
}

func issueForOneHour(tb testing.TB, key jose.JSONWebKey, claims Claims) string {
	claims.ExpiresAt = time.Now().Add(time.Hour)
	if !claims.IsOperator && claims.Scopes == 0 {
		claims.Scopes = DefaultScopes
	}
	token, err := IssueToken(key, claims)
	require.NoError(tb, err)
	return token
}

func TestTokenCarriesIdentityUntilExpiry(t *testing.T) {
	for claims, expected := range map[Claims]Identity{
		{TenantName: "demo"}: {TenantName: "demo", Tenant: ids.NewTenant("demo"), Scopes: DefaultScopes},
		{IsOperator: true}:   {IsOperator: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			key, verifier := newKeyAndVerifier(t)
			token := issueForOneHour(t, key, claims)
			info, err := InspectToken(token)
			require.NoError(t, err)
			expected.TokenID, expected.ExpiresAt = info.ID, info.ExpiresAt
			for range 2 {
				identity, err := verifier.VerifyToken(token)
				require.NoError(t, err)
				require.Equal(t, expected, identity)
				time.Sleep(30 * time.Minute)
			}
			_, err = verifier.VerifyToken(token)
			require.ErrorContains(t, err, "expired")
		})
	}
}

func TestInvalidTokensAreRejected(t *testing.T) {
	key, verifier := newKeyAndVerifier(t)
	foreignKey, _ := newKeyAndVerifier(t)
	parts := strings.Split(issueForOneHour(t, key, Claims{TenantName: "demo"}), ".")
	operatorParts := strings.Split(issueForOneHour(t, key, Claims{IsOperator: true}), ".")
	signPayload := func(role, subject, audienceName string, expiry *jwt.NumericDate) string {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
		require.NoError(t, err)
		token, err := jwt.Signed(signer).Claims(payload{Claims: jwt.Claims{Subject: subject, Audience: jwt.Audience{audienceName}, Expiry: expiry}, Role: role}).Serialize()
		require.NoError(t, err)
		return token
	}
	expiry := jwt.NewNumericDate(time.Now().Add(time.Hour))
	for token, expected := range map[string]string{
		"":                                    "not a JWT",
		strings.Repeat("x", maxTokenLength+1): "exceeds",
		base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".": "not a JWT",
		parts[0] + "." + operatorParts[1] + "." + parts[2]:                                    "invalid signature",
		issueForOneHour(t, foreignKey, Claims{TenantName: "demo"}):                            "key that this cluster does not have",
		signPayload(roleTenant, "demo", "other", expiry):                                      "audience",
		signPayload("root", "demo", audience, expiry):                                         "role",
		signPayload(roleTenant, "", audience, expiry):                                         "tenant name is empty",
		signPayload(roleOperator, "demo", audience, expiry):                                   "cannot name tenant",
		signPayload(roleTenant, "demo", audience, nil):                                        "no expiry",
	} {
		_, err := verifier.VerifyToken(token)
		require.ErrorContains(t, err, expected)
	}
	require.Zero(t, verifier.policy.Load().cache.Len())
}

func TestPolicyChangeAppliesToCachedTokens(t *testing.T) {
	key, verifier := newKeyAndVerifier(t)
	revoked, other := issueForOneHour(t, key, Claims{TenantName: "demo"}), issueForOneHour(t, key, Claims{TenantName: "demo"})
	info, err := InspectToken(revoked)
	require.NoError(t, err)
	require.True(t, IsTokenID(info.ID))
	require.Equal(t, key.KeyID, info.KeyID)
	_, err = verifier.VerifyToken(revoked)
	require.NoError(t, err)

	verifier.SetPolicy(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}}, Revocations{TokenIDs: map[string]bool{info.ID: true}})
	_, err = verifier.VerifyToken(revoked)
	require.ErrorContains(t, err, "revoked")
	_, err = verifier.VerifyToken(other)
	require.NoError(t, err)

	verifier.SetPolicy(jose.JSONWebKeySet{}, Revocations{})
	_, err = verifier.VerifyToken(other)
	require.ErrorContains(t, err, "retired")
}

func BenchmarkVerifyCachedToken(b *testing.B) {
	key, verifier := newKeyAndVerifier(b)
	token := issueForOneHour(b, key, Claims{TenantName: "demo"})
	for b.Loop() {
		if _, err := verifier.VerifyToken(token); err != nil {
			b.Fatal(err)
		}
	}
}
