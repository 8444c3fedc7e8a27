package keyring

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/keychange"
)

func TestLinkOfAPendingSealKeyIsValidUntilALaterRotation(t *testing.T) {
	f, second, third := newFixture(t), newKey(t), newKey(t)
	leading, lagging := f.newRing(), f.newRing()
	addKey := func(ring *Ring, key jose.JSONWebKey, sequence int) {
		require.NoError(t, ring.applyChanges(f.signChange(keychange.Change{Kind: keychange.AddSealKey, Key: &key, Sequence: sequence})))
	}
	activateKey := func(ring *Ring, key jose.JSONWebKey, sequence int) {
		require.NoError(t, ring.applyChanges(f.signChange(keychange.Change{Kind: keychange.ActivateSealKey, ID: key.KeyID, Sequence: sequence})))
	}
	addKey(leading, second, 1)
	addKey(lagging, second, 1)
	activateKey(leading, second, 2)
	expiry := time.Now().Add(time.Hour)
	token, err := auth.IssueToken(f.tokenKey, auth.Claims{TenantName: "demo", Scopes: auth.AllScopes, ExpiresAt: expiry})
	require.NoError(t, err)
	link, err := leading.verifier.SignLink(token, &auth.Link{Hash: make([]byte, sha256.Size), ExpiryUnixTime: expiry.Unix()})
	require.NoError(t, err)
	_, _, err = lagging.verifier.VerifyLink(link, time.Now())
	require.NoError(t, err)

	addKey(lagging, third, 3)
	activateKey(lagging, third, 4)
	_, _, err = lagging.verifier.VerifyLink(link, time.Now())
	require.ErrorContains(t, err, "rotation")
}
