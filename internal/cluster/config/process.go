package config

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/tcpsocket"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/versiontracker"
)

// Settings is the part of the configuration that differs between processes.
type Settings struct {
	Self ids.NodeID `json:"name"`
	// APIListenAddress is empty on the witness.
	APIListenAddress  string `json:"api_listen_address,omitempty"`
	PeerListenAddress string `json:"peer_listen_address"`
	// IsBehindTLSProxy disables TLS on the API port, because a reverse proxy terminates it.
	IsBehindTLSProxy bool `json:"behind_tls_proxy,omitempty"`
	// GatewayAddress, if set, is dialed instead of every process outside this site. The gateway routes
	// each connection by the server name in its TLS ClientHello, and does not terminate TLS.
	GatewayAddress string `json:"gateway_address,omitempty"`
	// UsesGatewayInsideSite extends GatewayAddress to the nodes of this site. `serafin check` sets it to partition a site.
	UsesGatewayInsideSite bool `json:"gateway_inside_site,omitempty"`
	// Backlog selects how this node paces the files that its site is owed.
	Backlog pacing.Settings `json:"backlog,omitzero"`
	// DisablesLeaderLease has no effect, since leaders hold no lease. Released configurations may contain it.
	DisablesLeaderLease bool `json:"disable_leader_lease,omitempty"`
	// DisablesPeerLease makes each create ask the peer before it is appended. It is off because that costs a second
	// round trip. It matters only after a cold start of the peer (journal/bugs/create-after-suspension.md).
	DisablesPeerLease bool `json:"disable_peer_lease,omitempty"`
}

// NeedsAPITLS reports whether the process serves TLS on its API port.
func (s Settings) NeedsAPITLS() bool {
	host, _, _ := net.SplitHostPort(s.APIListenAddress)
	return s.Self != ids.Witness && !s.IsBehindTLSProxy && !IsLoopbackHost(host)
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// Process is the complete configuration of one process.
type Process struct {
	Cluster
	Settings
	// Directory is the configuration directory.
	Directory string
	// APITLS is nil on loopback or behind a TLS proxy.
	APITLS *tls.Config
	// TokenKeys are the public keys that verify bearer tokens. The witness has no token or seal keys.
	TokenKeys jose.JSONWebKeySet
	// SealKeys are the public keys of all seals, past and present.
	SealKeys jose.JSONWebKeySet
	// SealKey is the private key for new seals.
	SealKey jose.JSONWebKey
	// ClusterVersion is nil until OpenClusterVersion.
	ClusterVersion *versiontracker.Tracker

	// certificates is shared by the copies of a Process.
	certificates *atomic.Pointer[Certificates]
}

// LoadProcess reads and validates the configuration directory of one process.
func LoadProcess(directory string) (*Process, error) {
	cluster, err := ReadCluster(directory)
	if err != nil {
		return nil, fmt.Errorf("load configuration: %w", err)
	}
	process := &Process{Cluster: *cluster, Directory: directory}
	loaders := []func(string) error{process.loadSettings, process.loadCertificates, process.loadKeys}
	for _, load := range loaders {
		if err := load(directory); err != nil {
			return nil, fmt.Errorf("load configuration from %s: %w", directory, err)
		}
	}
	return process, nil
}

func (p *Process) loadSettings(directory string) error {
	if err := ReadJSON(filepath.Join(directory, SettingsFileName), &p.Settings); err != nil {
		return err
	}
	addresses := map[string]string{"peer_listen_address": p.PeerListenAddress}
	if p.Self != ids.Witness {
		if _, isListed := p.FindNode(p.Self); !isListed {
			return fmt.Errorf("node %s of %s is not listed in %s", p.Self, SettingsFileName, TopologyFileName)
		}
		addresses["api_listen_address"] = p.APIListenAddress
	}
	if p.GatewayAddress != "" {
		addresses["gateway_address"] = p.GatewayAddress
	}
	for field, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("%s %q in %s: %w", field, address, SettingsFileName, err)
		}
	}
	return nil
}

func (p *Process) loadKeys(directory string) error {
	if p.Self == ids.Witness {
		return nil
	}
	err := errors.Join(
		readPublicKeys(filepath.Join(directory, TokenKeysFileName), &p.TokenKeys),
		readPublicKeys(filepath.Join(directory, SealKeysFileName), &p.SealKeys),
		ReadJSON(filepath.Join(directory, SealKeyFileName), &p.SealKey))
	if err != nil {
		return err
	}
	private, isPrivate := p.SealKey.Key.(ed25519.PrivateKey)
	if !isPrivate {
		return fmt.Errorf("%s is not a private Ed25519 key", SealKeyFileName)
	}
	published := p.SealKeys.Key(p.SealKey.KeyID)
	if len(published) == 0 || !published[0].Key.(ed25519.PublicKey).Equal(private.Public()) {
		return fmt.Errorf("%s lacks the public key of %s (kid %q)", SealKeysFileName, SealKeyFileName, p.SealKey.KeyID)
	}
	return nil
}

// readPublicKeys rejects private keys, because nodes publish key sets.
func readPublicKeys(path string, keys *jose.JSONWebKeySet) error {
	if err := ReadJSON(path, keys); err != nil {
		return err
	}
	if len(keys.Keys) == 0 {
		return fmt.Errorf("%s contains no key", path)
	}
	for _, key := range keys.Keys {
		if _, isPublic := key.Key.(ed25519.PublicKey); !isPublic {
			return fmt.Errorf("key %q in %s is not a public Ed25519 key", key.KeyID, path)
		}
	}
	return nil
}

// NodeFinder returns the storage node with the given id, and whether it is known.
type NodeFinder func(ids.NodeID) (Node, bool)

// GetDialAddress returns the address at which this process dials another, or "" for an unknown node.
func (p *Process) GetDialAddress(id ids.NodeID, findNode NodeFinder) string {
	switch {
	case p.GatewayAddress != "" && (p.UsesGatewayInsideSite || id.GetSite() != p.Self.GetSite()):
		return p.GatewayAddress
	case id == ids.Witness:
		return p.Witness.Address
	}
	node, _ := findNode(id)
	return node.getAddressFrom(p.Self.GetSite())
}

// OpenClusterVersion sets ClusterVersion. It must precede any other use of dataDirectory. It fails, or later ends
// the process, if the cluster requires a newer program.
func (p *Process) OpenClusterVersion(fileSystem vfs.FS, dataDirectory string, exitProcess func()) (err error) {
	p.ClusterVersion, err = versiontracker.Open(versiontracker.Options{
		ClusterID: p.ID, FS: fileSystem, Directories: []string{p.Directory, dataDirectory},
		OnUnsupported: func(err error) {
			slog.Error("stopping", "error", err)
			exitProcess()
		},
	})
	return err
}

// StartTransport listens on PeerListenAddress and returns the process's transport.
func (p *Process) StartTransport(network tcpsocket.Network, findNode NodeFinder) (*transport.Transport, error) {
	listener, err := network.Listen(p.PeerListenAddress)
	if err != nil {
		return nil, fmt.Errorf("open the peer port of %s: %w", p.Self, err)
	}
	options := p.NewDialOptions(network, findNode)
	options.Listener, options.ClusterVersion = listener, p.ClusterVersion
	return transport.New(options), nil
}

// NewDialOptions returns the options with which this process connects to the others.
func (p *Process) NewDialOptions(network tcpsocket.Network, findNode NodeFinder) transport.Options {
	return transport.Options{
		Self:    p.Self,
		Network: network,
		GetCredentials: func() (tls.Certificate, *x509.CertPool) {
			current := p.GetCertificates()
			return current.Peer, current.Roots
		},
		GetAddress: func(id ids.NodeID) string { return p.GetDialAddress(id, findNode) },
	}
}
