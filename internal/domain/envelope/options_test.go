package envelope

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

const (
	typeReassign = StepType_STEP_TYPE_REASSIGN
	typeSeal     = StepType_STEP_TYPE_SEAL
)

func newReassign(partyID, email string) *Request {
	return &Request{Type: typeReassign, PartyId: partyID, Name: "Deputy", Email: email}
}

func TestManualSealIsPossibleAtTheLimits(t *testing.T) {
	create := newCreate(newParty("p1", Role_ROLE_SIGNER, 1))
	create.SealMode, create.Files = SealMode_SEAL_MODE_MANUAL, newFiles(MaxFileCount)
	require.Equal(t, problem.TooLarge, create.Validate().Code)
	create.Files = newFiles(MaxFileCount - 1)
	e := newTestEnvelope(t, create)
	for e.GetVersion() < MaxViewVersion {
		e.appendStep(t, newReassign("p1", "deputy@example.com"))
	}
	require.Equal(t, problem.TooLarge, e.CheckRequest(newReassign("p1", "deputy@example.com"), nil).Code)
	require.Equal(t, problem.TooLarge, e.CheckRequest(newSignAction("p1"), nil).Code)
	e.appendStep(t, newAction(typeSign, "p1"))
	require.False(t, e.IsTerminal())
	e.appendStep(t, &Request{Type: typeSeal, Files: newFiles(1)})
	require.NotEmpty(t, e.steps[len(e.steps)-1].Seal)
}

func TestOnlyAnOpenEnvelopeExpires(t *testing.T) {
	const expiryTime = testTimeMicro + 3600e6
	create := newCreate(newParty("p1", Role_ROLE_SIGNER, 1))
	create.SealMode, create.ExpiresAtUnixMicro = SealMode_SEAL_MODE_MANUAL, expiryTime
	e := newTestEnvelope(t, create)
	require.False(t, e.IsExpiryDue(expiryTime-1))
	require.True(t, e.IsExpiryDue(expiryTime))
	require.EqualValues(t, expiryTime, e.BuildStep(testID, NewExpireRequest(), ids.SiteA, testTimeMicro, nil).TimeUnixMicro, "after a clock was set back")
	e.appendStep(t, newAction(typeSign, "p1"))
	require.False(t, e.IsExpiryDue(expiryTime))
	require.Equal(t, problem.InvalidTransition, e.CheckRequest(NewExpireRequest(), nil).Code)
}

func TestReassignmentLeavesCopiesOfTheStateUnchanged(t *testing.T) {
	e := newTestEnvelope(t, newCreate(newParty("p1", Role_ROLE_SIGNER, 1)))
	before, oldTerm := e.State, NewEmailTerm("Tenant@Example.com")
	e.appendStep(t, newReassign("p1", "deputy@example.com"))
	require.Equal(t, []Term{{}, oldTerm}, before.AppendTerms(nil))
	require.Equal(t, []Term{{}, NewEmailTerm("deputy@example.com")}, e.AppendTerms(nil))
	require.True(t, e.MayHaveMatched(oldTerm))
	require.Empty(t, before.AppendPartyTerms(nil))
	require.Equal(t, []Term{GetPartyTerm(oldTerm)}, e.AppendPartyTerms(nil))
}

// Stored index keys contain these digests. If this test fails, change the code, not the constants.
func TestTermsAreStable(t *testing.T) {
	for expected, term := range map[string]Term{
		"ee4c9e4ab579cc9a66e3af609cd49c33": NewEmailTerm("A@É"), "23d233aab4ad266ce2b39b6c2e2b6c6b": NewExternalIDTerm("Id"), "4944fb8513494c8d029679e19efd49c6": NewBulkSendTerm([]byte("Id")),
		"ee4c9e4ab579cc9a66e3af609cd49c32": GetPartyTerm(NewEmailTerm("A@É")),
	} {
		require.Equal(t, expected, hex.EncodeToString(term[:]))
	}
}

func TestNewSealerRejectsTwoKeysWithOneID(t *testing.T) {
	other := jose.JSONWebKey{KeyID: testKey.KeyID, Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{8}, ed25519.SeedSize))}
	_, err := NewSealer(testKey, other)
	require.ErrorContains(t, err, "two different")
}
