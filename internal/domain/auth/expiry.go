package auth

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// A token is expiring in the last quarter of its lifetime, for at most maxWarningPeriod.
	maxWarningPeriod     = 14 * 24 * time.Hour
	warningPeriodDivisor = 4
	// maxUnreportedLifetime is that of tokens which a program issues for itself.
	maxUnreportedLifetime = time.Hour
	// usageWindow is the time after its last use for which a token is reported.
	usageWindow = time.Hour
	// maxExpiringTokenCount bounds a list of expiring tokens.
	maxExpiringTokenCount = 10
)

// ExpiringToken is a token in use that expires soon, or has expired.
type ExpiringToken struct {
	ID string `json:"id"`
	// TenantName is empty for an operator.
	TenantName string    `json:"tenant,omitempty"`
	ExpiresAt  time.Time `json:"expires_at"`
}

// isExpiring assumes a long lifetime for a token that does not state its time of issue.
func (t *verifiedToken) isExpiring(now time.Time) bool {
	lifetime := t.expiresAt.Sub(t.issuedAt)
	return lifetime > maxUnreportedLifetime && t.expiresAt.Sub(now) < min(maxWarningPeriod, lifetime/warningPeriodDivisor)
}

// recordUse writes at most once a second, so that the cores can share a busy token's cache line.
func (t *verifiedToken) recordUse() {
	if now := time.Now().Unix(); t.lastUseUnixTime.Load() != now {
		t.lastUseUnixTime.Store(now)
	}
}

// ListExpiringTokens returns the first to expire among the tokens that were presented within the last hour, and since the last SetPolicy.
func (v *Verifier) ListExpiringTokens() (tokens []ExpiringToken) {
	now := time.Now()
	for _, token := range v.policy.Load().cache.Values() {
		if token.isExpiring(now) && now.Sub(time.Unix(token.lastUseUnixTime.Load(), 0)) < usageWindow {
			tokens = append(tokens, ExpiringToken{ID: token.identity.TokenID, TenantName: token.identity.TenantName, ExpiresAt: token.expiresAt.UTC()})
		}
	}
	return SelectEarliestTokens(tokens)
}

// SelectEarliestTokens sorts tokens by expiry time, and returns the first distinct ones.
func SelectEarliestTokens(tokens []ExpiringToken) []ExpiringToken {
	slices.SortFunc(tokens, func(a, b ExpiringToken) int {
		return cmp.Or(a.ExpiresAt.Compare(b.ExpiresAt), strings.Compare(a.ID, b.ID))
	})
	tokens = slices.CompactFunc(tokens, func(a, b ExpiringToken) bool { return a.ID == b.ID })
	return tokens[:min(len(tokens), maxExpiringTokenCount)]
}
