package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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
