package keyring

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/keychange"
)

// InitialKeys are the keys of the configuration directory.
type InitialKeys struct {
	// TokenKeys and SealKeys are public. SealKey is private.
	TokenKeys, SealKeys jose.JSONWebKeySet
	SealKey             jose.JSONWebKey
}

// state is the immutable result of a set of changes.
type state struct {
	changes map[keychange.Digest]keychange.SignedChange
	digest  keychange.Digest
	// encoded holds the changes, one per line. It is the format of the file and of the messages.
	encoded []byte

	tokenKeys, sealKeys jose.JSONWebKeySet
	retiredTokenKeyIDs  map[string]bool
	revocations         auth.Revocations
	revocationCount     int
	// newestTokenKeyID is empty until the first rotation.
	newestTokenKeyID       string
	newestTokenKeySequence int
	sealer                 *envelope.Sealer
	// linkKey follows from the key of sealer alone, so a leaked seal key forges no link after a rotation.
	linkKey []byte
	// pendingLinkKeys follow from the seal keys that were added after the latest activation.
	pendingLinkKeys [][]byte
	// restore is the latest change of kind SetRestore.
	restore keychange.Change
}

func computeState(initial InitialKeys, changes map[keychange.Digest]keychange.SignedChange) (_ *state, err error) {
	s := &state{changes: changes, retiredTokenKeyIDs: map[string]bool{}}
	s.revocations = auth.Revocations{TokenIDs: map[string]bool{}, TimesByTenantName: map[string]time.Time{}}
	tokenKeys, sealKeys := slices.Clone(initial.TokenKeys.Keys), slices.Clone(initial.SealKeys.Keys)
	privateSealKeys := map[string]jose.JSONWebKey{initial.SealKey.KeyID: initial.SealKey}
	var importedSealKeys []jose.JSONWebKey
	activations := []keychange.Change{{ID: initial.SealKey.KeyID}}
	tokenKeySequences, minTokenKeySequence, hash := map[string]int{}, 0, sha256.New()
	for _, id := range slices.SortedFunc(maps.Keys(changes), func(a, b keychange.Digest) int { return bytes.Compare(a[:], b[:]) }) {
		change := changes[id]
		hash.Write(id[:])
		s.encoded = append(append(s.encoded, change.Encoded...), '\n')
		switch change.Kind {
		case keychange.AddTokenKey:
			tokenKeys = append(tokenKeys, *change.Key)
			tokenKeySequences[change.Key.KeyID] = max(tokenKeySequences[change.Key.KeyID], change.Sequence)
			if change.RetiresEarlierKeys {
				minTokenKeySequence = max(minTokenKeySequence, change.Sequence)
			}
			if change.Sequence > s.newestTokenKeySequence {
				s.newestTokenKeyID, s.newestTokenKeySequence = change.Key.KeyID, change.Sequence
			}
		case keychange.RetireTokenKey:
			s.retiredTokenKeyIDs[change.ID] = true
		case keychange.RevokeToken:
			s.revocations.TokenIDs[change.ID] = true
			s.revocationCount++
		case keychange.RevokeTenantTokens:
			if s.revocationCount++; change.Time.After(s.revocations.TimesByTenantName[change.ID]) {
				s.revocations.TimesByTenantName[change.ID] = change.Time
			}
		case keychange.AddSealKey:
			sealKeys, privateSealKeys[change.Key.KeyID] = append(sealKeys, change.Key.Public()), *change.Key
		case keychange.ImportSealKey:
			importedSealKeys = append(importedSealKeys, *change.Key)
		case keychange.SetRestore:
			if change.Sequence > s.restore.Sequence {
				s.restore = change.Change
			}
		case keychange.ActivateSealKey:
			activations = append(activations, change.Change)
		}
	}
	hash.Sum(s.digest[:0])
	for _, key := range tokenKeys {
		if tokenKeySequences[key.KeyID] < minTokenKeySequence {
			s.retiredTokenKeyIDs[key.KeyID] = true
		}
	}
	s.tokenKeys = newKeySet(slices.DeleteFunc(tokenKeys, func(key jose.JSONWebKey) bool { return s.retiredTokenKeyIDs[key.KeyID] }))
	s.sealKeys = newKeySet(append(sealKeys, importedSealKeys...))
	// An activation has no effect until its key has arrived.
	activations = slices.DeleteFunc(activations, func(change keychange.Change) bool { return privateSealKeys[change.ID].Key == nil })
	latest := slices.MaxFunc(activations, func(a, b keychange.Change) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), strings.Compare(a.ID, b.ID))
	})
	if s.linkKey, err = auth.DeriveLinkKey(privateSealKeys[latest.ID]); err != nil {
		return nil, err
	}
	for _, change := range changes {
		if change.Kind == keychange.AddSealKey && change.Sequence > latest.Sequence {
			pendingKey, err := auth.DeriveLinkKey(*change.Key)
			if err != nil {
				return nil, err
			}
			s.pendingLinkKeys = append(s.pendingLinkKeys, pendingKey)
		}
	}
	s.sealer, err = envelope.NewSealer(privateSealKeys[latest.ID], slices.Collect(maps.Values(privateSealKeys))...)
	return s, err
}

// newKeySet sorts keys by id and removes duplicates.
func newKeySet(keys []jose.JSONWebKey) jose.JSONWebKeySet {
	slices.SortStableFunc(keys, func(a, b jose.JSONWebKey) int { return strings.Compare(a.KeyID, b.KeyID) })
	return jose.JSONWebKeySet{Keys: slices.CompactFunc(keys, func(a, b jose.JSONWebKey) bool { return a.KeyID == b.KeyID })}
}
