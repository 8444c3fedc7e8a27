package envelope

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
)

// VerifyChain checks steps from version 1, whose storage is not trusted. It returns the number of valid steps
// before the first invalid one, and the reason for that.
func VerifyChain(id ids.EnvelopeID, steps []*Step, sealKeys jose.JSONWebKeySet) (validCount int, err error) {
	var state State
	firstHash := computeFirstHash(id)
	for index, step := range steps {
		before := state
		if err := state.ApplyStep(step); err != nil {
			return index, err
		}
		if index == 0 && !bytes.Equal(step.PreviousHash, firstHash[:]) || step.Site > uint32(ids.SiteB) {
			return index, fmt.Errorf("step %d has site %d and previous_hash %x, which do not fit envelope %s", step.Version, step.Site, step.PreviousHash, id)
		}
		// The step is hashed as it is, because a program with other rules may have built it.
		if hash, status := computeStepHash(step), before.getStatusAfter(step.Request); ids.Hash(step.Hash) != hash || step.Status != status {
			return index, fmt.Errorf("step %d has hash %x and status %s, expected %s and %s", step.Version, step.Hash, step.Status, hash, status)
		}
		if step.requiresSeal() || step.Seal != "" {
			if err := verifySeal(id, step, sealKeys); err != nil {
				return index, fmt.Errorf("seal of step %d: %w", step.Version, err)
			}
		}
	}
	return len(steps), nil
}

// verifySeal cannot check the signature of a key that has been removed from sealKeys.
func verifySeal(id ids.EnvelopeID, step *Step, sealKeys jose.JSONWebKeySet) error {
	signature, err := jose.ParseSignedCompact(step.Seal, []jose.SignatureAlgorithm{jose.EdDSA})
	if err != nil {
		return err
	}
	for _, key := range sealKeys.Key(signature.Signatures[0].Header.KeyID) {
		if _, err := signature.Verify(key); err != nil {
			return err
		}
	}
	var claims map[string]any
	if err := json.Unmarshal(signature.UnsafePayloadWithoutVerification(), &claims); err != nil {
		return err
	}
	if name := step.getHashClaimName(); claims["envelope_id"] != id.String() || claims[name] != hex.EncodeToString(step.Hash) {
		return fmt.Errorf("it has %s %.64v and envelope_id %.40v", name, claims[name], claims["envelope_id"])
	}
	return nil
}
