package config

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
)

// CertificateReloadInterval is the period of WatchCertificates.
const CertificateReloadInterval = 5 * time.Second

// Certificates is an immutable copy of the TLS files of a process.
type Certificates struct {
	// Peer and Roots authenticate connections between processes.
	Peer  tls.Certificate
	Roots *x509.CertPool
	// API is empty unless the process serves TLS on its API port.
	API tls.Certificate
	// ByFileName has the leaves, and the authority that has issued Peer.
	ByFileName map[string]*x509.Certificate
	// ReloadError says why newer files are not in use, or is empty.
	ReloadError string
}

// GetCertificates returns those for new connections.
func (p *Process) GetCertificates() *Certificates { return p.certificates.Load() }

func (p *Process) loadCertificates(directory string) error {
	certificates, err := p.readCertificates(directory)
	if err != nil {
		return err
	}
	p.certificates = new(atomic.Pointer[Certificates])
	p.certificates.Store(certificates)
	if p.NeedsAPITLS() {
		p.APITLS = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &p.GetCertificates().API, nil }}
	}
	return nil
}

// WatchCertificates calls ReloadCertificates until ctx ends.
func (p *Process) WatchCertificates(ctx context.Context) {
	for clock.Sleep(ctx, CertificateReloadInterval) == nil {
		p.ReloadCertificates()
	}
}

// ReloadCertificates keeps the previous certificates unless the process could start with the present files. Calls must not overlap.
func (p *Process) ReloadCertificates() {
	previous := p.GetCertificates()
	next, err := p.readCertificates(p.Directory)
	if err != nil {
		next = new(*previous)
		if next.ReloadError = err.Error(); previous.ReloadError == "" {
			slog.Warn("keeping the previous certificates", "error", err)
		}
	} else if !maps.EqualFunc(previous.ByFileName, next.ByFileName, (*x509.Certificate).Equal) {
		slog.Info("reloaded the certificates")
	}
	p.certificates.Store(next)
}

func (p *Process) readCertificates(directory string) (*Certificates, error) {
	authorities, err := os.ReadFile(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	c := &Certificates{Roots: x509.NewCertPool()}
	if !c.Roots.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s contains no PEM certificate", AuthorityFileName)
	}
	if c.Peer, err = loadKeyPair(directory, CertificateFileName, KeyFileName); err != nil {
		return nil, err
	}
	chains, err := c.Peer.Leaf.Verify(x509.VerifyOptions{DNSName: p.Self.GetCertificateName(), Roots: c.Roots})
	if err != nil {
		return nil, fmt.Errorf("%s is not valid for %s: %w", CertificateFileName, p.Self, err)
	}
	c.ByFileName = map[string]*x509.Certificate{CertificateFileName: c.Peer.Leaf, AuthorityFileName: chains[0][len(chains[0])-1]}
	if !p.NeedsAPITLS() {
		return c, nil
	}
	if c.API, err = loadKeyPair(directory, APICertificateFileName, APIKeyFileName); err != nil {
		return nil, fmt.Errorf("api_listen_address %q needs TLS unless behind_tls_proxy is true: %w", p.APIListenAddress, err)
	}
	c.ByFileName[APICertificateFileName] = c.API.Leaf
	return c, nil
}

func loadKeyPair(directory, certificateName, keyName string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateName), filepath.Join(directory, keyName))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load %s and %s: %w", certificateName, keyName, err)
	}
	return certificate, nil
}
