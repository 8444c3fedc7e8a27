package envelope

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const (
	typeCreate  = StepType_STEP_TYPE_CREATE
	typeView    = StepType_STEP_TYPE_VIEW
	typeSign    = StepType_STEP_TYPE_SIGN
	typeApprove = StepType_STEP_TYPE_APPROVE
	typeDecline = StepType_STEP_TYPE_DECLINE
	typeVoid    = StepType_STEP_TYPE_VOID

	// testTimeMicro is 2026-01-02T03:04:05.000006Z.
	testTimeMicro = 1767323045000006
)

var (
	testID  = ids.EnvelopeID{Digest: [16]byte{0xab, 15: 0x01}, Origin: ids.SiteA}
	testKey = jose.JSONWebKey{KeyID: "test-key", Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))}
)

// testEnvelope is a State together with the steps that produced it.
type testEnvelope struct {
	State
	steps  []*Step
	sealer *Sealer
}

func newTestEnvelope(t require.TestingT, create *Request) *testEnvelope {
	sealer, err := NewSealer(testKey)
	require.NoError(t, err)
	e := &testEnvelope{sealer: sealer}
	e.appendStep(t, create)
	return e
}

func (e *testEnvelope) appendStep(t require.TestingT, request *Request) {
	require.Nil(t, request.Validate())
	require.Nil(t, e.CheckRequest(request, nil))
	step := e.BuildStep(testID, request, ids.Site(len(e.steps)%2), testTimeMicro+int64(len(e.steps))*1_500_000, e.sealer)
	require.NoError(t, e.ApplyStep(step))
	e.steps = append(e.steps, step)
}

func (e *testEnvelope) getRecordJSON() []byte {
	return AppendRecordJSON(nil, testID, ids.SiteA, e.steps)
}

func newCreate(parties ...*Party) *Request {
	return &Request{Type: typeCreate, Title: "Lease", Parties: parties, Files: newFiles(1)}
}

func newAction(stepType StepType, partyID string) *Request {
	return &Request{Type: stepType, PartyId: partyID}
}

func newParty(id string, role Role, order uint32) *Party {
	return &Party{Id: id, Name: "A. Tenant", Email: "tenant@example.com", Role: role, Order: order}
}

func newFiles(count int) (files []*File) {
	for range count {
		files = append(files, &File{Name: "lease.pdf", Sha256: bytes.Repeat([]byte{0xcd}, 32), Size: 409600})
	}
	return files
}

func newBenchmarkEnvelope(b *testing.B) *testEnvelope {
	return newTestEnvelope(b, newCreate(newParty("p1", Role_ROLE_SIGNER, 1), newParty("p2", Role_ROLE_SIGNER, 2)))
}

func newSignAction(partyID string) *Request {
	return &Request{
		Type: typeSign, PartyId: partyID, Files: newFiles(1), IdempotencyKey: "6f1c1d0e-5b1a-4f0e-9d3c-0a1b2c3d4e5f",
		Metadata: []*MetadataEntry{{Key: "ip", Value: "192.0.2.1"}},
	}
}
