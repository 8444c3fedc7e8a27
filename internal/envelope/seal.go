package envelope

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/ids"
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
}

// NewSealer returns a Sealer for a private Ed25519 key that has a key id.
func NewSealer(key jose.JSONWebKey) (*Sealer, error) {
	privateKey, ok := key.Key.(ed25519.PrivateKey)
	if !ok || len(privateKey) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("seal key %q of type %T is not a private Ed25519 key", key.KeyID, key.Key)
	}
	if key.KeyID == "" {
		return nil, errors.New("seal key has no kid")
	}
	header := append(appendString([]byte(`{"alg":"EdDSA","kid":`), key.KeyID), '}')
	return &Sealer{privateKey: privateKey, encodedHeader: base64.RawURLEncoding.EncodeToString(header) + "."}, nil
}

// signStep returns the compact JWS (RFC 7515) over the envelope's id and the step's hash and version.
func (s *Sealer) signStep(id ids.EnvelopeID, step *Step) string {
	payload := appendString(append(make([]byte, 0, payloadCapacity), `{"envelope_id":`...), id.String())
	payload = appendHex(append(payload, `,"step_hash":`...), step.Hash)
	payload = strconv.AppendUint(append(payload, `,"version":`...), uint64(step.Version), 10)
	payload = append(payload, '}')

	signingInput := base64.RawURLEncoding.AppendEncode(append(make([]byte, 0, sealCapacity), s.encodedHeader...), payload)
	signature := ed25519.Sign(s.privateKey, signingInput)
	return string(base64.RawURLEncoding.AppendEncode(append(signingInput, '.'), signature))
}
