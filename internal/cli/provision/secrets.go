package provision

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/net/pki"
	"serafin.example/store/internal/net/versiontracker"
)

// secrets holds the keys of a cluster, and determines which directory gets which.
type secrets struct {
	authority         tls.Certificate
	tokenKey, sealKey jose.JSONWebKey
	// apiCertificate is nil unless the operator supplied one.
	apiCertificate *tls.Certificate
}

func generateSecrets(options Options) (*secrets, error) {
	authority, authorityErr := pki.NewAuthority()
	tokenKey, tokenErr := auth.NewSigningKey()
	sealKey, sealErr := auth.NewSigningKey()
	keys := &secrets{authority: authority, tokenKey: tokenKey, sealKey: sealKey}
	return keys, errors.Join(authorityErr, tokenErr, sealErr, keys.loadAPICertificate(options.APICertificatePath, options.APIKeyPath))
}

// loadAPICertificate has no effect if both paths are empty.
func (s *secrets) loadAPICertificate(certificatePath, keyPath string) error {
	if certificatePath == "" && keyPath == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return fmt.Errorf("load API certificate %q with key %q: %w", certificatePath, keyPath, err)
	}
	s.apiCertificate = &certificate
	return nil
}

// getAPITrustAnchor returns, as PEM, a certificate with which a client can verify every API port.
func (s *secrets) getAPITrustAnchor() string {
	chain := s.authority.Certificate
	if s.apiCertificate != nil {
		chain = s.apiCertificate.Certificate
	}
	return string(encodeChain(chain[len(chain)-1:]))
}

func (s *secrets) writeOperatorDirectory(directory string, cluster *config.Cluster, clientFile *clusterfile.File) error {
	if err := os.Mkdir(directory, directoryMode); err != nil {
		return err
	}
	return errors.Join(
		writeKeyPair(directory, config.AuthorityFileName, authorityKeyFileName, s.authority),
		writeJSON(directory, tokenKeyFileName, s.tokenKey),
		s.writeNodeKeys(directory),
		config.WriteCluster(directory, cluster),
		writeJSON(directory, clusterfile.Name, clientFile))
}

func (s *secrets) writeProcessDirectory(directory string, cluster *config.Cluster, settings config.Settings) error {
	if err := os.Mkdir(directory, directoryMode); err != nil {
		return err
	}
	err := errors.Join(s.writeIdentity(directory, cluster, settings), writePEM(directory, config.AuthorityFileName, encodeChain(s.authority.Certificate)),
		versiontracker.WriteFile(vfs.Default, directory, cluster.ID, clusterversion.Current))
	if _, isNode := cluster.FindNode(settings.Self); err != nil || !isNode {
		return err
	}
	return s.writeNodeKeys(directory)
}

// writeIdentity writes the files that differ between processes, and the topology.
func (s *secrets) writeIdentity(directory string, cluster *config.Cluster, settings config.Settings) error {
	certificate, err := pki.IssueCertificate(s.authority, settings.Self.GetCertificateName())
	if err != nil {
		return err
	}
	if node, isNode := cluster.FindNode(settings.Self); isNode && settings.NeedsAPITLS() {
		err = s.writeAPICertificate(directory, node)
	}
	return errors.Join(err, config.WriteProcess(directory, cluster, settings), writeKeyPair(directory, config.CertificateFileName, config.KeyFileName, certificate))
}

func (s *secrets) writeNodeKeys(directory string) error {
	return errors.Join(
		writeJSON(directory, config.TokenKeysFileName, newPublicKeySet(s.tokenKey)),
		writeJSON(directory, config.SealKeysFileName, newPublicKeySet(s.sealKey)),
		writeJSON(directory, config.SealKeyFileName, s.sealKey))
}

func (s *secrets) writeAPICertificate(directory string, node config.Node) error {
	certificate := s.apiCertificate
	if certificate == nil {
		host, _, _ := net.SplitHostPort(node.APIAddress)
		issued, err := pki.IssueCertificate(s.authority, host)
		if err != nil {
			return err
		}
		certificate = &issued
	}
	return writeKeyPair(directory, config.APICertificateFileName, config.APIKeyFileName, *certificate)
}

func newPublicKeySet(key jose.JSONWebKey) jose.JSONWebKeySet {
	return jose.JSONWebKeySet{Keys: []jose.JSONWebKey{key.Public()}}
}

func writeKeyPair(directory, certificateName, keyName string, certificate tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return fmt.Errorf("encode %s: %w", keyName, err)
	}
	return errors.Join(
		writePEM(directory, certificateName, encodeChain(certificate.Certificate)),
		writePEM(directory, keyName, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

func encodeChain(chain [][]byte) (encoded []byte) {
	for _, certificate := range chain {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return encoded
}

func writePEM(directory, name string, encoded []byte) error {
	return atomicfile.Write(filepath.Join(directory, name), encoded, atomicfile.NoSync)
}
