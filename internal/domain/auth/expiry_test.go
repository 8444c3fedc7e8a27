package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTokensInUseAreReportedAsExpiring(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		lifetime, age time.Duration
		expectedCount int
	}{{90 * day, 75 * day, 0}, {90 * day, 77 * day, 1}, {8 * day, 5 * day, 0}, {8 * day, 7 * day, 1}, {time.Hour, 59 * time.Minute, 0}} {
		synctest.Test(t, func(t *testing.T) {
			key, verifier := newKeyAndVerifier(t)
			token, err := IssueToken(key, Claims{IsOperator: true, ExpiresAt: time.Now().Add(test.lifetime)})
			require.NoError(t, err)
			time.Sleep(test.age)
			_, err = verifier.VerifyToken(token)
			require.NoError(t, err)
			require.Len(t, verifier.ListExpiringTokens(), test.expectedCount, test)
			time.Sleep(usageWindow)
			require.Empty(t, verifier.ListExpiringTokens())
		})
	}
}

func TestTenantRevocationCoversTokensWithoutIssueTime(t *testing.T) {
	revocations := Revocations{TimesByTenantName: map[string]time.Time{"demo": time.Now()}}
	require.True(t, revocations.IsRevoked(TokenInfo{Claims: Claims{TenantName: "demo"}}))
	require.False(t, revocations.IsRevoked(TokenInfo{Claims: Claims{TenantName: "other"}}))
}
