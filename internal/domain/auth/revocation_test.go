package auth

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRevocationOfTenantIDRevokesItsTokens(t *testing.T) {
	revocations := Revocations{TimesByTenantName: map[string]time.Time{fmt.Sprintf("%x", ids.NewTenant("acme")): time.Now()}}
	require.True(t, revocations.IsRevoked(TokenInfo{Claims: Claims{TenantName: "acme"}}))
	require.False(t, revocations.IsRevoked(TokenInfo{Claims: Claims{TenantName: "other"}}))
}
