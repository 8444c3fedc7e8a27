package provision

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/net/pki"
)

// Renewal is the result of RenewCertificates.
type Renewal struct {
	Processes  []ids.NodeID
	ExpiryTime time.Time
	// KeepsAPICertificate is set if the API ports have a certificate of another issuer, and no new one was given.
	KeepsAPICertificate bool
}

// RenewCertificates extends the certificate authority, and writes new certificates into a subdirectory of outputDirectory
// for each process. The authority keeps its key, so processes with old and new files accept each other.
func (o *Operator) RenewCertificates(outputDirectory string) (*Renewal, error) {
	processes, err := o.listProcesses()
	if err == nil {
		err = o.checkAPICertificate(processes)
	}
	if err == nil {
		o.keys.authority, err = pki.RenewAuthority(o.keys.authority)
	}
	if err != nil {
		return nil, err
	}
	renewal := &Renewal{ExpiryTime: o.keys.authority.Leaf.NotAfter, KeepsAPICertificate: o.lacksExternalCertificate()}
	for _, process := range processes {
		if err := o.keys.writeCertificates(filepath.Join(outputDirectory, process.ID.String()), process, !renewal.KeepsAPICertificate); err != nil {
			return nil, fmt.Errorf("write the certificates of %s: %w", process.ID, err)
		}
		renewal.Processes = append(renewal.Processes, process.ID)
	}
	if err := atomicfile.Write(filepath.Join(o.directory, config.AuthorityFileName), encodeChain(o.keys.authority.Certificate), atomicfile.Sync); err != nil {
		return nil, err
	}
	if renewal.KeepsAPICertificate || !slices.ContainsFunc(processes, servesTLS) {
		return renewal, nil
	}
	o.addTrustAnchor()
	return renewal, o.writeClusterFile()
}

func servesTLS(process config.Node) bool { return process.APIAddress != "" }

// listProcesses returns the nodes and the witness. It sets APIAddress only if that serves TLS.
func (o *Operator) listProcesses() (processes []config.Node, _ error) {
	for _, node := range o.ClusterFile.Nodes {
		id, idErr := ids.ParseNodeID(node.Name)
		parsed, err := url.Parse(node.URL)
		if err = errors.Join(idErr, err); err != nil {
			return nil, fmt.Errorf("node %q of the cluster file: %w", node.Name, err)
		}
		if processes = append(processes, config.Node{ID: id}); parsed.Scheme == "https" {
			processes[len(processes)-1].APIAddress = net.JoinHostPort(parsed.Hostname(), parsed.Port())
		}
	}
	return append(processes, config.Node{ID: ids.Witness}), nil
}

// checkAPICertificate fails if clients would refuse the certificate of UseAPICertificate.
func (o *Operator) checkAPICertificate(processes []config.Node) error {
	if o.keys.apiCertificate == nil {
		return nil
	}
	leaf, now := o.keys.apiCertificate.Leaf, time.Now()
	if !slices.ContainsFunc(processes, servesTLS) {
		return errUnusedAPICertificate
	}
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("the API certificate is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	for _, process := range processes {
		if host, _, _ := net.SplitHostPort(process.APIAddress); servesTLS(process) {
			if err := leaf.VerifyHostname(host); err != nil {
				return fmt.Errorf("the API certificate does not cover the URL of node %s in the cluster file: %w", process.ID, err)
			}
		}
	}
	return nil
}

func (s *secrets) writeCertificates(directory string, process config.Node, includesAPI bool) error {
	peer, err := pki.IssueCertificate(s.authority, process.ID.GetCertificateName())
	if err = errors.Join(err, os.MkdirAll(directory, directoryMode)); err != nil {
		return err
	}
	if includesAPI && servesTLS(process) {
		err = s.writeAPICertificate(directory, process)
	}
	return errors.Join(err, writePEM(directory, config.AuthorityFileName, encodeChain(s.authority.Certificate)),
		writeKeyPair(directory, config.CertificateFileName, config.KeyFileName, peer), syncTree(directory))
}

// listTrustAnchors returns the certificates of the cluster file, of which the last is the newest.
func (o *Operator) listTrustAnchors() (anchors []*x509.Certificate) {
	for block, rest := pem.Decode([]byte(o.ClusterFile.CAPEM)); block != nil; block, rest = pem.Decode(rest) {
		if anchor, err := x509.ParseCertificate(block.Bytes); err == nil {
			anchors = append(anchors, anchor)
		}
	}
	return anchors
}

// lacksExternalCertificate reports whether the API ports have another issuer than the cluster's authority, but UseAPICertificate got no files.
func (o *Operator) lacksExternalCertificate() bool {
	anchors := o.listTrustAnchors()
	if len(anchors) == 0 { // Clients rely on the system's authorities, if they use TLS.
		return o.keys.apiCertificate == nil && slices.ContainsFunc(o.ClusterFile.Nodes, func(node clusterfile.Node) bool { return strings.HasPrefix(node.URL, "https:") })
	}
	return o.keys.apiCertificate == nil && anchors[len(anchors)-1].CheckSignatureFrom(o.keys.authority.Leaf) != nil
}

// addTrustAnchor keeps the earlier anchors until they expire, because nodes get their new certificates one by one.
func (o *Operator) addTrustAnchor() {
	var kept [][]byte
	for _, anchor := range o.listTrustAnchors() {
		if time.Now().Before(anchor.NotAfter) {
			kept = append(kept, anchor.Raw)
		}
	}
	newest := o.keys.getAPITrustAnchor()
	o.ClusterFile.CAPEM = strings.ReplaceAll(string(encodeChain(kept)), newest, "") + newest
}
