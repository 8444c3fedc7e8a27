package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/keychange"
)

// tokenKeySequenceFileName holds the sequence of the last rotation, which the reachable nodes may have missed.
const tokenKeySequenceFileName = "token-key-sequence.json"

// formerTokenKeysFileName holds the ids of the replaced token keys, of which the reachable nodes may not have heard.
const formerTokenKeysFileName = "former-token-keys.json"

// A new key stays in one of these files until its rotation is complete, so a repeat uses the same key.
const (
	pendingTokenKeyFileName = "pending-token-key.json"
	pendingSealKeyFileName  = "pending-seal-key.json"
)

// commandTokenLifetime is that of the operator token which each command issues for itself.
const commandTokenLifetime = 10 * time.Minute

// KeyAdministrator runs procedures with the keys of an operator directory, and prints their results.
type KeyAdministrator struct {
	directory string
	operator  *provision.Operator
	nodes     []clusterfile.Node
	// client sends a token of tokenKey, which is public, and authorityClient one of the certificate authority.
	client, authorityClient *clusterclient.AdminClient
	tokenKey                jose.JSONWebKey
	output                  io.Writer
}

// FindOperatorDirectory returns the operator directory of the local cluster in directory, or else directory itself.
func FindOperatorDirectory(directory string) string {
	nested := filepath.Join(directory, "config", provision.OperatorDirectoryName)
	if _, err := os.Stat(nested); err == nil {
		return nested
	}
	return directory
}

// OpenKeyAdministrator takes an operator directory, or the directory of a running local cluster, and its cluster file.
func OpenKeyAdministrator(directory string, cluster *clusterfile.File, output io.Writer) (_ *KeyAdministrator, err error) {
	a := &KeyAdministrator{directory: FindOperatorDirectory(directory), output: output}
	if a.operator, err = provision.OpenOperator(a.directory); err != nil {
		return nil, err
	}
	key, err := provision.ReadTokenKey(a.directory)
	if err != nil {
		return nil, err
	}
	a.nodes, a.tokenKey = cluster.Nodes, key.Public()
	expiresAt := time.Now().Add(commandTokenLifetime)
	token, tokenErr := auth.IssueToken(key, auth.Claims{IsOperator: true, ExpiresAt: expiresAt})
	authorityToken, err := auth.IssueAuthorityToken(a.operator.GetAuthorityKey(), expiresAt)
	if err = errors.Join(tokenErr, err); err != nil {
		return nil, err
	}
	if a.client, err = clusterclient.NewAdminClient(cluster, token); err != nil {
		return nil, err
	}
	a.authorityClient, err = clusterclient.NewAdminClient(cluster, authorityToken)
	return a, err
}

// GetTokenKeyID returns the id of the key with which the operator directory signs tokens.
func (a *KeyAdministrator) GetTokenKeyID() string { return a.tokenKey.KeyID }

// RevokeToken makes every node reject the token with the given id.
func (a *KeyAdministrator) RevokeToken(ctx context.Context, tokenID string) error {
	if !auth.IsTokenID(tokenID) {
		return errors.New("the argument is not a token id of 26 capital letters and digits; 'serafin token inspect' prints the id of a token")
	}
	result, err := a.publishChange(ctx, keychange.Change{Kind: keychange.RevokeToken, ID: tokenID})
	if err != nil {
		return err
	}
	a.printResult(result, "Token %s is revoked", tokenID)
	return result.checkBothSites("the token")
}

// RotateTokenKey adds a token key, and signs all further tokens with it. Earlier tokens stay valid.
func (a *KeyAdministrator) RotateTokenKey(ctx context.Context) error {
	key, err := a.loadPendingKey(pendingTokenKeyFileName)
	if err != nil {
		return err
	}
	known, err := a.QueryNodes(ctx)
	if err != nil {
		return err
	}
	if err := a.restoreTokenKey(ctx, known); err != nil {
		return err
	}
	sequencePath, sequence := filepath.Join(a.directory, tokenKeySequenceFileName), 0
	if err := config.ReadJSON(sequencePath, &sequence); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sequence = max(sequence+1, known.getNextSequence())
	result, err := a.publishChange(ctx, keychange.Change{Kind: keychange.AddTokenKey, Key: new(key.Public()), Sequence: sequence})
	if err != nil {
		return err
	}
	if err := atomicfile.WriteJSON(sequencePath, sequence, atomicfile.Sync); err != nil {
		return err
	}
	formerIDs, err := a.addFormerTokenKeyIDs(a.tokenKey.KeyID)
	if err != nil {
		return err
	}
	if err := atomicfile.WriteJSON(filepath.Join(a.directory, formerTokenKeysFileName), formerIDs, atomicfile.Sync); err != nil {
		return err
	}
	if err := a.operator.ReplaceTokenKey(key, func(id string) bool { return slices.Contains(result.Newest.RevokedTokenIDs, id) }); err != nil {
		return err
	}
	a.printResult(result, "Token key %s is accepted", key.KeyID)
	fmt.Fprintf(a.output, "It signs new tokens, and those in %s.\nOnce all clients have new tokens, run 'serafin keys retire-token-keys'.\n",
		filepath.Join(a.directory, clusterfile.Name))
	return os.Remove(filepath.Join(a.directory, pendingTokenKeyFileName))
}

// addFormerTokenKeyIDs returns the sorted union of keyIDs and the ids of the keys that this directory has replaced.
func (a *KeyAdministrator) addFormerTokenKeyIDs(keyIDs ...string) ([]string, error) {
	var formerIDs []string
	if err := config.ReadJSON(filepath.Join(a.directory, formerTokenKeysFileName), &formerIDs); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return slices.Compact(slices.Sorted(slices.Values(append(formerIDs, keyIDs...)))), nil
}

// restoreTokenKey adds the key of the operator directory if no known node has heard of it, as after the loss of the only site that had.
func (a *KeyAdministrator) restoreTokenKey(ctx context.Context, known *KeyResult) error {
	if slices.Contains(known.listTokenKeyIDs(), a.tokenKey.KeyID) {
		return nil
	}
	_, err := a.publishChange(ctx, keychange.Change{Kind: keychange.AddTokenKey, Key: &a.tokenKey})
	return err
}

// RetireTokenKeys makes every node reject the tokens of all keys but that of the operator directory.
func (a *KeyAdministrator) RetireTokenKeys(ctx context.Context) error {
	known, err := a.QueryNodes(ctx)
	if err != nil {
		return err
	}
	if newestID := known.Newest.NewestTokenKeyID; newestID != "" && newestID != a.tokenKey.KeyID {
		return fmt.Errorf("%s has token key %s, but the newest is %s: the directory is an outdated copy, or 'serafin keys rotate-token-key' must be repeated",
			a.directory, a.tokenKey.KeyID, newestID)
	}
	if err := a.restoreTokenKey(ctx, known); err != nil {
		return err
	}
	// Retired keys are included, so that a repeat completes an interrupted run.
	keyIDs, err := a.addFormerTokenKeyIDs(known.listTokenKeyIDs()...)
	if err != nil {
		return err
	}
	keyIDs = slices.DeleteFunc(keyIDs, func(id string) bool { return id == a.tokenKey.KeyID })
	const subject = "the tokens of older keys"
	incompleteErr := known.checkBothSites(subject)
	for _, keyID := range keyIDs {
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

// RotateSealKey distributes a new seal key, and activates it once every node has stored and published it.
func (a *KeyAdministrator) RotateSealKey(ctx context.Context) error {
	key, err := a.loadPendingKey(pendingSealKeyFileName)
	if err != nil {
		return err
	}
	result, err := a.distributeSealKey(ctx, key)
	if err != nil {
		return fmt.Errorf("seal key %s is not activated: %w", key.KeyID, err)
	}
	if result, err = a.publishChange(ctx, keychange.Change{Kind: keychange.ActivateSealKey, ID: key.KeyID, Sequence: result.getNextSequence()}); err != nil {
		return err
	}
	a.printResult(result, "Seal key %s is current", key.KeyID)
	return os.Remove(filepath.Join(a.directory, pendingSealKeyFileName))
}

// loadPendingKey returns the key of an interrupted rotation, or stores and returns a new one.
func (a *KeyAdministrator) loadPendingKey(fileName string) (key jose.JSONWebKey, err error) {
	path := filepath.Join(a.directory, fileName)
	if err = config.ReadJSON(path, &key); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = auth.NewSigningKey(); err != nil {
		return key, err
	}
	return key, atomicfile.WriteJSON(path, key, atomicfile.Sync)
}

func (a *KeyAdministrator) printResult(result *KeyResult, format string, arguments ...any) {
	fmt.Fprintf(a.output, "%s on %d of %d nodes.\n", fmt.Sprintf(format, arguments...), len(result.Newest.Members)-len(result.MissingNodes), len(result.Newest.Members))
	if len(result.MissingNodes) > 0 {
		fmt.Fprintf(a.output, "Nodes %v did not confirm. Each applies the change as soon as it reaches one that did.\n", result.MissingNodes)
	}
}
