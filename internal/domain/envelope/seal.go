package envelope

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
)

// Capacities that hold a seal's payload, and a seal with a typical key id, without growth.
const (
	payloadCapacity = 192
	sealCapacity    = 512
)

// Sealer signs completed envelopes. Ed25519 is deterministic, so replicas with the same key produce
// the same seal. It is safe for concurrent use.
type Sealer struct {
	// crypto/ed25519 caches the expanded key by the address of this slice.
	privateKey ed25519.PrivateKey
	// encodedHeader is the first segment of the compact JWS, with its trailing period.
	encodedHeader string
	keyID         string
	// byKeyID holds a Sealer for each available key, including this one.
	byKeyID map[string]*Sealer
}

// NewSealer returns a Sealer that signs with current, and can select any of others, which may include
// current. All must be private Ed25519 keys that have a key id.
func NewSealer(current jose.JSONWebKey, others ...jose.JSONWebKey) (*Sealer, error) {
	byKeyID := map[string]*Sealer{}
	for _, key := range append([]jose.JSONWebKey{current}, others...) {
		sealer, err := newKeySealer(key)
		if err != nil {
			return nil, err
		}
		if known := byKeyID[key.KeyID]; known != nil && !known.privateKey.Equal(sealer.privateKey) {
			return nil, fmt.Errorf("two different seal keys have kid %q", key.KeyID)
		}
		sealer.byKeyID, byKeyID[key.KeyID] = byKeyID, sealer
	}
	return byKeyID[current.KeyID], nil
}

// GetKeyID returns the id of the key with which s signs.
func (s *Sealer) GetKeyID() string { return s.keyID }

// SelectKey returns the Sealer that signs with the named key, or nil if that key is not available.
func (s *Sealer) SelectKey(keyID string) *Sealer { return s.byKeyID[keyID] }

func newKeySealer(key jose.JSONWebKey) (*Sealer, error) {
	privateKey, ok := key.Key.(ed25519.PrivateKey)
	if !ok || len(privateKey) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("seal key %q of type %T is not a private Ed25519 key", key.KeyID, key.Key)
	}
	if key.KeyID == "" {
		return nil, errors.New("seal key has no kid")
	}
	header := append(appendString([]byte(`{"alg":"EdDSA","kid":`), key.KeyID), '}')
	return &Sealer{keyID: key.KeyID, privateKey: privateKey, encodedHeader: base64.RawURLEncoding.EncodeToString(header) + "."}, nil
}

func (s *Step) requiresSeal() bool {
	return s.Status == Status_STATUS_COMPLETED || s.Request.IsImport()
}

// getHashClaimName returns the member of a seal's payload that holds the step's hash. An import has its own, so
// that a verifier which expects signatures made here rejects its seal.
func (s *Step) getHashClaimName() string {
	if s.Request.IsImport() {
		return "import_hash"
	}
	return "step_hash"
}

// SealStep sets the seal of an import or of a step that completes its envelope, and leaves any other step unchanged.
func (s *Sealer) SealStep(id ids.EnvelopeID, step *Step) {
	if step.requiresSeal() {
		step.Seal = s.signStep(id, step)
	}
}

// signStep returns the compact JWS (RFC 7515) over the envelope's id and the step's hash and version.
func (s *Sealer) signStep(id ids.EnvelopeID, step *Step) string {
	payload := appendString(append(make([]byte, 0, payloadCapacity), `{"envelope_id":`...), id.String())
	payload = appendHex(append(appendString(append(payload, ','), step.getHashClaimName()), ':'), step.Hash)
	payload = strconv.AppendUint(append(payload, `,"version":`...), uint64(step.Version), 10)
	payload = append(payload, '}')

	signingInput := base64.RawURLEncoding.AppendEncode(append(make([]byte, 0, sealCapacity), s.encodedHeader...), payload)
	signature := ed25519.Sign(s.privateKey, signingInput)
	return string(base64.RawURLEncoding.AppendEncode(append(signingInput, '.'), signature))
}
