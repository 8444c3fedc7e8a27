package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/keychange"
)

// tokenKeySequenceFileName holds the sequence of the last rotation, which the reachable nodes may have missed.
const tokenKeySequenceFileName = "token-key-sequence.json"

// readTokenKeySequence returns 0 before the first rotation.
func (a *KeyAdministrator) readTokenKeySequence() (sequence int, err error) {
	if err = config.ReadJSON(filepath.Join(a.directory, tokenKeySequenceFileName), &sequence); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return sequence, err
}

// RotateTokenKey adds a token key, and signs all further tokens with it. Earlier tokens stay valid.
func (a *KeyAdministrator) RotateTokenKey(ctx context.Context) error {
	sequence, err := a.readTokenKeySequence()
	if err != nil {
		return err
	}
	known, err := a.QueryNodes(ctx)
	if err != nil {
		return err
	}
	key, err := a.loadPendingTokenKey(known)
	if err != nil {
		return err
	}
	if err := a.restoreTokenKey(ctx, known, sequence); err != nil {
		return err
	}
	// The time also orders the key after those of which neither this directory nor a reachable node knows.
	sequence = max(sequence+1, known.getNextSequence(), known.getTokenKeySequence()+1, int(time.Now().UnixMilli()))
	result, err := a.publishChange(ctx, keychange.Change{Kind: keychange.AddTokenKey, Key: new(key.Public()), Sequence: sequence})
	if err != nil {
		return err
	}
	if err := atomicfile.WriteJSON(filepath.Join(a.directory, tokenKeySequenceFileName), sequence, atomicfile.Sync); err != nil {
		return err
	}
	if err := a.operator.ReplaceTokenKey(key, result.isTokenRevoked); err != nil {
		return err
	}
	a.printResult(result, "Token key %s is accepted", key.KeyID)
	fmt.Fprintf(a.output, "It signs new tokens, and those in %s.\nOnce all clients have new tokens, run 'serafin keys retire-token-keys'.\n",
		filepath.Join(a.directory, clusterfile.Name))
	return os.Remove(filepath.Join(a.directory, pendingTokenKeyFileName))
}

// loadPendingTokenKey replaces the key of an interrupted rotation if it has been retired since.
func (a *KeyAdministrator) loadPendingTokenKey(known *KeyResult) (jose.JSONWebKey, error) {
	key, err := a.loadPendingKey(pendingTokenKeyFileName)
	isRetired := func(summary *keychange.Summary) bool { return slices.Contains(summary.RetiredTokenKeyIDs, key.KeyID) }
	if err != nil || !slices.ContainsFunc(known.Summaries, isRetired) {
		return key, err
	}
	if err := os.Remove(filepath.Join(a.directory, pendingTokenKeyFileName)); err != nil {
		return key, err
	}
	return a.loadPendingKey(pendingTokenKeyFileName)
}

// restoreTokenKey adds the key of the operator directory if no known node has heard of it or of a later one, as after the
// loss of the only site that had.
func (a *KeyAdministrator) restoreTokenKey(ctx context.Context, known *KeyResult, sequence int) error {
	if slices.Contains(known.listTokenKeyIDs(), a.tokenKey.KeyID) || sequence > 0 && sequence < known.getTokenKeySequence() {
		return nil
	}
	_, err := a.publishChange(ctx, keychange.Change{Kind: keychange.AddTokenKey, Key: &a.tokenKey, Sequence: sequence})
	return err
}

// RetireTokenKeys makes every node reject the tokens of all keys but that of the operator directory.
func (a *KeyAdministrator) RetireTokenKeys(ctx context.Context) error {
	sequence, err := a.readTokenKeySequence()
	if err != nil {
		return err
	}
	known, err := a.QueryNodes(ctx)
	if err != nil {
		return err
	}
	knownSequence, newestID := known.findTokenKeyOrder(a.tokenKey.KeyID)
	if newestID != a.tokenKey.KeyID {
		return fmt.Errorf("%s has token key %s, but the newest is %s: the directory is an outdated copy, or 'serafin keys rotate-token-key' must be repeated",
			a.directory, a.tokenKey.KeyID, newestID)
	}
	// The key may have been copied to this directory without tokenKeySequenceFileName.
	sequence = max(sequence, knownSequence)
	result, err := a.publishChange(ctx, keychange.Change{Kind: keychange.AddTokenKey, Key: &a.tokenKey, Sequence: sequence, RetiresEarlierKeys: true})
	if err != nil {
		return err
	}
	const subject = "the tokens of older keys"
	incompleteErr := cmp.Or(known.checkBothSites(subject), result.checkBothSites(subject))
	// The known keys are also retired by id, which programs of cluster version 4 apply too. Retired ones are
	// included, so that a repeat completes an interrupted run.
	for _, keyID := range slices.DeleteFunc(known.listTokenKeyIDs(), func(id string) bool { return id == a.tokenKey.KeyID }) {
		result, err := a.publishChange(ctx, keychange.Change{Kind: keychange.RetireTokenKey, ID: keyID})
		if err != nil {
			return err
		}
		a.printResult(result, "Token key %s is retired", keyID)
		incompleteErr = cmp.Or(incompleteErr, result.checkBothSites(subject))
	}
	if incompleteErr == nil {
		fmt.Fprintf(a.output, "Only the current token key %s is accepted.\n", a.tokenKey.KeyID)
	}
	return incompleteErr
}

// getTokenKeySequence returns the highest sequence that any node reports.
func (r *KeyResult) getTokenKeySequence() (sequence int) {
	for _, summary := range r.Summaries {
		sequence = max(sequence, summary.TokenKeySequence)
	}
	return sequence
}

// findTokenKeyOrder returns the sequence that the nodes report for keyID, or 0. newestID is keyID, unless any node has
// a key that is not known to be earlier. A program of cluster version 4 reports no sequence.
func (r *KeyResult) findTokenKeyOrder(keyID string) (sequence int, newestID string) {
	for _, summary := range r.Summaries {
		if summary.NewestTokenKeyID == keyID {
			sequence = max(sequence, summary.TokenKeySequence)
		}
	}
	for _, summary := range r.Summaries {
		isEarlier := summary.NewestTokenKeyID == "" || summary.TokenKeySequence > 0 && summary.TokenKeySequence < sequence
		if summary.NewestTokenKeyID != keyID && !isEarlier {
			return sequence, summary.NewestTokenKeyID
		}
	}
	return sequence, keyID
}
