// Package keyring keeps the token keys, seal keys and revoked tokens of a running cluster equal on all nodes.
//
// The state is the keys of the configuration directory plus a grow-only set of changes, each signed
// with the key of the cluster's certificate authority. Nodes store the set and exchange it with each
// other. The result does not depend on the order of the changes, so merging is a set union, and no
// outdated copy can undo a revocation or drop a seal key.
package keyring

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/keychange"
)

// FileName is the file in which a node stores the changes. It contains private seal keys.
const FileName = "key-changes.jws"

// Options configures a Ring.
type Options struct {
	InitialKeys
	// AuthorityPEM holds the certificates whose keys may sign changes.
	AuthorityPEM []byte
	// GetCertificate returns the node's. An operator encrypts private seal keys for its key.
	GetCertificate func() tls.Certificate
	// The changes are stored in both directories. The copy in ConfigDirectory outlives the loss of the
	// data disk, and is omitted if that directory is read-only.
	DataDirectory, ConfigDirectory string
	// FS holds both directories. It defaults to vfs.Default.
	FS vfs.FS
}

// Ring holds one node's keys. It is safe for concurrent use.
type Ring struct {
	options       Options
	authorityKeys []crypto.PublicKey
	verifier      *auth.Verifier
	// current has all known changes. stored has those that are durable, and alone supplies the keys that seal.
	current, stored atomic.Pointer[state]
	// wakeSignal makes the exchanger call its partners without delay, and storeSignal makes it store the changes.
	wakeSignal, storeSignal chan struct{}

	// mutex serializes the changes of current, and is never held during I/O. storeMutex serializes those of stored.
	mutex, storeMutex sync.Mutex
}

// Open applies the stored changes. It skips damaged ones, which the other nodes then supply.
func Open(options Options) (*Ring, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	r := &Ring{options: options, wakeSignal: make(chan struct{}, 1), storeSignal: make(chan struct{}, 1)}
	for block, rest := pem.Decode(options.AuthorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			r.authorityKeys = append(r.authorityKeys, certificate.PublicKey)
		}
	}
	r.verifier = auth.NewVerifier(options.TokenKeys, r.authorityKeys...)
	empty, err := computeState(options.InitialKeys, map[keychange.Digest]keychange.SignedChange{})
	if err != nil {
		return nil, err
	}
	r.verifier.SetLinkKey(empty.linkKey)
	r.current.Store(empty)
	r.stored.Store(empty)
	var stored []byte
	for _, directory := range []string{options.DataDirectory, options.ConfigDirectory} {
		content, err := atomicfile.ReadFile(options.FS, filepath.Join(directory, FileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read the key changes: %w", err)
		}
		stored = append(append(stored, content...), '\n')
	}
	if err := r.applyChanges(stored); err != nil {
		slog.Warn("skipped invalid key changes", "file", FileName, "error", err)
	}
	if err := r.storeChanges(); err != nil {
		slog.Warn("cannot renew the copies of the key changes", "error", err)
		r.stored.Store(r.current.Load()) // Each change was read from a disk.
	}
	return r, nil
}

// GetVerifier returns the verifier of bearer tokens, which follows all later changes.
func (r *Ring) GetVerifier() *auth.Verifier { return r.verifier }

// GetSealKeys returns the public keys of all seals, past and present.
func (r *Ring) GetSealKeys() jose.JSONWebKeySet { return r.current.Load().sealKeys }

// GetChangeCount returns the number of changes, which is equal on nodes that are up to date.
func (r *Ring) GetChangeCount() int { return len(r.current.Load().changes) }

// GetChangeDigest returns 48 bits of the digest of the set of changes, which a float64 represents exactly.
func (r *Ring) GetChangeDigest() uint64 {
	const discardedBitCount = 16
	return binary.BigEndian.Uint64(r.current.Load().digest[:]) >> discardedBitCount
}

// applyChanges applies the valid lines of encoded, and returns the error of the last invalid one. It does not
// store them, so a failed or hung disk cannot hold back a revocation.
func (r *Ring) applyChanges(encoded []byte) (invalidErr error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.current.Load()
	changes, isKnown := maps.Clone(previous.changes), map[string]bool{}
	for _, change := range changes {
		isKnown[change.Encoded] = true
	}
	for line := range strings.FieldsSeq(string(encoded)) {
		if isKnown[line] {
			continue
		}
		if id, change, err := keychange.VerifyChange(r.authorityKeys, line); err != nil {
			invalidErr = err
		} else {
			changes[id], isKnown[line] = change, true
		}
	}
	if len(changes) == len(previous.changes) {
		return invalidErr
	}
	next, err := computeState(r.options.InitialKeys, changes)
	if err != nil {
		return err
	}
	r.verifier.SetPolicy(next.tokenKeys, next.revocations)
	r.verifier.SetLinkKey(next.linkKey, next.pendingLinkKeys...)
	r.current.Store(next)
	slog.Info("keys changed", "change_count", len(changes), "seal_key_id", next.sealer.GetKeyID(),
		"token_key_count", len(next.tokenKeys.Keys), "revoked_token_count", len(next.revocations.TokenIDs))
	r.wakeExchanger()
	syncutil.Notify(r.storeSignal)
	return invalidErr
}

// storeChanges returns nil once all applied changes are durable.
func (r *Ring) storeChanges() error {
	r.storeMutex.Lock()
	defer r.storeMutex.Unlock()
	s := r.current.Load()
	if s == r.stored.Load() {
		return nil
	}
	if err := atomicfile.WriteTo(r.options.FS, filepath.Join(r.options.ConfigDirectory, FileName), s.encoded, atomicfile.Sync); err != nil {
		slog.Debug("the configuration directory has no copy of the key changes", "error", err)
	}
	if err := atomicfile.WriteTo(r.options.FS, filepath.Join(r.options.DataDirectory, FileName), s.encoded, atomicfile.Sync); err != nil {
		return fmt.Errorf("store the key changes: %w", err)
	}
	r.stored.Store(s)
	return nil
}

func (r *Ring) wakeExchanger() { syncutil.Notify(r.wakeSignal) }

// GetAuthorityKeys returns the public keys of the cluster's certificate authority.
func (r *Ring) GetAuthorityKeys() []crypto.PublicKey { return r.authorityKeys }
