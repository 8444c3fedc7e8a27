package auth

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

type linkFixture struct {
	key           jose.JSONWebKey
	verifier      *Verifier
	token, signed string
	link          Link
}

func setNewLinkKey(tb testing.TB, verifier *Verifier) {
	sealKey, err := NewSigningKey()
	require.NoError(tb, err)
	linkKey, err := DeriveLinkKey(sealKey)
	require.NoError(tb, err)
	verifier.SetLinkKey(linkKey)
}

func newLinkFixture(tb testing.TB, tenantName string) *linkFixture {
	f := &linkFixture{link: Link{
		Hash: bytes.Repeat([]byte{7}, len(ids.Hash{})), FileName: "lease.pdf", ContentType: "application/pdf", ExpiryUnixTime: time.Now().Add(24 * time.Hour).Unix(),
	}}
	f.key, f.verifier = newKeyAndVerifier(tb)
	setNewLinkKey(tb, f.verifier)
	f.token = issueForOneHour(tb, f.key, Claims{TenantName: tenantName, Scopes: ScopeRead})
	var err error
	f.signed, err = f.verifier.SignLink(f.token, &f.link)
	require.NoError(tb, err)
	return f
}

func TestLinkIsValidUntilItsTokenExpires(t *testing.T) {
	// JSON escapes each byte of this name.
	tenantName := strings.Repeat("<", maxTenantNameLength)
	f := newLinkFixture(t, tenantName)
	token, err := InspectToken(f.token)
	require.NoError(t, err)
	require.Equal(t, token.ExpiresAt.Unix(), f.link.ExpiryUnixTime)
	link, identity, err := f.verifier.VerifyLink(f.signed, token.ExpiresAt.Add(-1))
	require.NoError(t, err)
	require.Equal(t, f.link, link)
	require.Equal(t, Identity{TokenID: token.ID, TenantName: tenantName, Tenant: ids.NewTenant(tenantName), ExpiresAt: time.Unix(link.ExpiryUnixTime, 0)}, identity)
	_, _, err = f.verifier.VerifyLink(f.signed, token.ExpiresAt)
	require.ErrorContains(t, err, "expired")
}

func TestLinksAndTokensAreNotInterchangeable(t *testing.T) {
	f := newLinkFixture(t, "demo")
	_, err := f.verifier.VerifyToken(f.signed)
	require.Error(t, err)
	_, _, err = f.verifier.VerifyLink(f.token, time.Now())
	require.Error(t, err)
	for _, token := range []string{f.signed, issueForOneHour(t, f.key, Claims{IsOperator: true}), issueForOneHour(t, f.key, Claims{TenantName: "demo", Scopes: ScopeWrite})} {
		_, err = f.verifier.SignLink(token, &f.link)
		require.Error(t, err)
	}
}

func TestLinkEndsWithItsTokenAndKeys(t *testing.T) {
	f := newLinkFixture(t, "demo")
	token, err := InspectToken(f.token)
	require.NoError(t, err)
	keys := jose.JSONWebKeySet{Keys: []jose.JSONWebKey{f.key.Public()}}
	isValid := func(keys jose.JSONWebKeySet, revocations Revocations) bool {
		f.verifier.SetPolicy(keys, revocations)
		_, _, err := f.verifier.VerifyLink(f.signed, time.Now())
		return err == nil
	}
	require.False(t, isValid(keys, Revocations{TokenIDs: map[string]bool{token.ID: true}}))
	require.False(t, isValid(keys, Revocations{TimesByTenantName: map[string]time.Time{"demo": token.IssuedAt}}))
	require.False(t, isValid(jose.JSONWebKeySet{}, Revocations{}))
	require.True(t, isValid(keys, Revocations{
		TokenIDs: map[string]bool{"OTHER": true}, TimesByTenantName: map[string]time.Time{"demo": token.IssuedAt.Add(-time.Microsecond), "other": time.Now()},
	}))
	setNewLinkKey(t, f.verifier)
	require.False(t, isValid(keys, Revocations{}))
}

// FuzzVerifyLink replaces a part of a valid link, because each process of the fuzzer has its own key.
func FuzzVerifyLink(f *testing.F) {
	fixture := newLinkFixture(f, "demo")
	f.Add(uint16(0), uint16(0), "")
	f.Add(uint16(0), uint16(20), "eyJhbGciOiJub25lIn0")
	f.Add(uint16(40), uint16(1), "\r\n")
	f.Add(uint16(0), uint16(9999), `{"payload":"e30","signatures":[]}`)
	f.Fuzz(func(t *testing.T, offset, length uint16, replacement string) {
		start := min(int(offset), len(fixture.signed))
		altered := fixture.signed[:start] + replacement + fixture.signed[min(start+int(length), len(fixture.signed)):]
		link, identity, err := fixture.verifier.VerifyLink(altered, time.Now())
		if err != nil {
			require.NotEqual(t, fixture.signed, altered)
			require.NotContains(t, err.Error(), "eyJ")
			return
		}
		require.Equal(t, fixture.link, link)
		require.Equal(t, "demo", identity.TenantName)
	})
}
