// Package provision generates the configuration, certificates, keys and tokens of a new cluster.
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
)

const (
	// DefaultShardCount lets a site grow to about 40 nodes.
	DefaultShardCount = 256
	// OperatorDirectoryName is the subdirectory with the keys that issue tokens and the directories of further nodes.
	OperatorDirectoryName = "operator"

	authorityKeyFileName = "ca-key.pem"
	tokenKeyFileName     = "token-key.json"
	directoryMode        = 0o700
)

var errUnusedAPICertificate = errors.New("an API certificate was given, but no node serves TLS: all listen on loopback or are behind a TLS proxy")

// Options describes a new cluster.
type Options struct {
	Machines                    []Machine
	ShardCount                  int
	FileGracePeriod, GCInterval time.Duration
	AuditInterval, EraseWithin  time.Duration
	ReplaceAfter                time.Duration
	TrustsAnchorAfterReboot     bool
	// TenantNames lists the tenants that get a token.
	TenantNames []string
	// TokenScopes defaults to auth.DefaultScopes.
	TokenScopes   auth.Scopes
	TokenLifetime time.Duration
	// IsBehindTLSProxy disables TLS on the API ports.
	IsBehindTLSProxy bool
	// APICertificatePath and APIKeyPath are PEM files that replace the generated API certificates.
	APICertificatePath, APIKeyPath string
}

// CreateCluster creates outputDirectory with one subdirectory per process and one for the operator.
// outputDirectory must not exist, and is not created if there is an error.
func CreateCluster(outputDirectory string, options Options) (*Layout, error) {
	outputDirectory = filepath.Clean(outputDirectory)
	if _, err := os.Lstat(outputDirectory); err == nil {
		return nil, fmt.Errorf("output directory %s already exists, and overwriting it would destroy a cluster's keys", outputDirectory)
	}
	layout, err := NewLayout(config.Cluster{
		ID: rand.Text(), ShardCount: options.ShardCount, FileGracePeriod: options.FileGracePeriod, GCInterval: options.GCInterval, AuditInterval: options.AuditInterval,
		EraseWithin:             options.EraseWithin,
		ReplaceAfter:            cmp.Or(options.ReplaceAfter, config.DefaultReplaceAfter),
		TrustsAnchorAfterReboot: options.TrustsAnchorAfterReboot,
	}, options.Machines)
	if err != nil {
		return nil, err
	}
	for index := range layout.Processes {
		layout.Processes[index].IsBehindTLSProxy = options.IsBehindTLSProxy
	}
	keys, err := generateSecrets(options)
	if err != nil {
		return nil, err
	}
	clientFile, err := newClusterFile(layout, keys, options)
	if err != nil {
		return nil, err
	}
	return layout, createAtomically(outputDirectory, func(root string) error {
		for _, settings := range layout.Processes {
			if err := keys.writeProcessDirectory(filepath.Join(root, settings.Self.String()), &layout.Cluster, settings); err != nil {
				return err
			}
		}
		for _, node := range layout.Cluster.Nodes {
			if err := os.WriteFile(filepath.Join(root, node.ID.String(), config.BootstrapMarkerFileName), nil, 0o600); err != nil {
				return err
			}
		}
		return keys.writeOperatorDirectory(filepath.Join(root, OperatorDirectoryName), &layout.Cluster, clientFile)
	})
}

func newClusterFile(layout *Layout, keys *secrets, options Options) (*clusterfile.File, error) {
	file := &clusterfile.File{Tokens: map[string]string{}}
	var err error
	if file.OperatorToken, err = signToken(keys.tokenKey, auth.Claims{IsOperator: true}, options.TokenLifetime); err != nil {
		return nil, err
	}
	for _, name := range options.TenantNames {
		if file.Tokens[name], err = signToken(keys.tokenKey, auth.Claims{TenantName: name, Scopes: cmp.Or(options.TokenScopes, auth.DefaultScopes)}, options.TokenLifetime); err != nil {
			return nil, err
		}
	}
	for _, settings := range layout.Processes {
		node, isNode := layout.Cluster.FindNode(settings.Self)
		if !isNode {
			continue
		}
		if settings.NeedsAPITLS() {
			file.CAPEM = keys.getAPITrustAnchor()
		}
		file.Nodes = append(file.Nodes, newClientNode(node, settings))
	}
	if keys.apiCertificate != nil && file.CAPEM == "" {
		return nil, errUnusedAPICertificate
	}
	return file, nil
}

// IssueToken signs a token with the key in operatorDirectory. It expires after lifetime.
func IssueToken(operatorDirectory string, claims auth.Claims, lifetime time.Duration) (string, error) {
	key, err := ReadTokenKey(operatorDirectory)
	if err != nil {
		return "", err
	}
	return signToken(key, claims, lifetime)
}

// ReadTokenKey returns the private key with which an operator directory signs tokens.
func ReadTokenKey(operatorDirectory string) (key jose.JSONWebKey, err error) {
	if err := config.ReadJSON(filepath.Join(operatorDirectory, tokenKeyFileName), &key); err != nil {
		return key, fmt.Errorf("read the token key from operator directory %s: %w", operatorDirectory, err)
	}
	return key, nil
}

func signToken(key jose.JSONWebKey, claims auth.Claims, lifetime time.Duration) (string, error) {
	if lifetime < time.Second {
		return "", fmt.Errorf("token lifetime %s is less than 1s", lifetime)
	}
	claims.ExpiresAt = time.Now().Add(lifetime)
	return auth.IssueToken(key, claims)
}

// createAtomically passes a temporary directory to populate, and then durably renames it to path.
func createAtomically(path string, populate func(root string) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s already exists", path)
	}
	parent := filepath.Dir(path)
	if err := os.MkdirAll(parent, directoryMode); err != nil {
		return err
	}
	root, err := os.MkdirTemp(parent, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	if err := populate(root); err != nil {
		return err
	}
	if err := syncTree(root); err != nil {
		return err
	}
	if err := os.Rename(root, path); err != nil {
		return err
	}
	return atomicfile.SyncPath(vfs.Default, parent)
}

func syncTree(root string) error {
	return filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, atomicfile.SyncPath(vfs.Default, path))
	})
}

// writeJSON leaves the fsync to createAtomically.
func writeJSON(directory, name string, value any) error {
	return atomicfile.WriteJSON(filepath.Join(directory, name), value, atomicfile.NoSync)
}
