package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenCarriesEverySetOfScopes(t *testing.T) {
	key, verifier := newKeyAndVerifier(t)
	for scopes := ScopeRead; scopes <= AllScopes; scopes++ {
		identity, err := verifier.VerifyToken(issueForOneHour(t, key, Claims{TenantName: "demo", Scopes: scopes}))
		require.NoError(t, err)
		require.Equal(t, scopes, identity.Scopes)
	}
}

func FuzzParseScopes(f *testing.F) {
	for _, list := range []string{"", "read,", "import, read,read", "admin"} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		scopes, err := ParseScopes(list)
		require.Equal(t, err != nil, scopes == 0)
		reparsed, _ := ParseScopes(scopes.String())
		require.Equal(t, scopes, reparsed)
	})
}
