// Package clusterfile reads and writes cluster.json, which describes a cluster to its clients.
package clusterfile

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"

	"serafin.example/store/internal/base/atomicfile"
)

// Name is the file's name in the directory of a local cluster and in an operator directory.
const Name = "cluster.json"

// File is the content of cluster.json. Process ids and data directories are set only for a local cluster.
type File struct {
	// Tokens maps a tenant's name to its bearer token.
	Tokens        map[string]string `json:"tokens"`
	OperatorToken string            `json:"operator_token,omitempty"`
	// CAPEM holds the certificates that clients trust in addition to the system's.
	CAPEM    string  `json:"ca_pem,omitempty"`
	ProxyPID int     `json:"proxy_pid,omitempty"`
	Witness  Witness `json:"witness"`
	Nodes    []Node  `json:"nodes"`
	// DialContext, if set, opens the connections to the nodes.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error) `json:"-"`
}

// Witness describes the witness process. PID is 0 while it is down.
type Witness struct {
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir,omitempty"`
}

// Node describes a storage node. PID is 0 while it is down.
type Node struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	URL           string `json:"url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir,omitempty"`
}

// Read parses the file at path.
func Read(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	var file File
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if len(file.Nodes) == 0 {
		return nil, fmt.Errorf("cluster file %s lists no nodes", path)
	}
	return &file, nil
}

// Write atomically replaces the file at path. It does not fsync, which on a loaded disk would delay a fault.
func (f *File) Write(path string) error { return atomicfile.WriteJSON(path, f, atomicfile.NoSync) }

// GetURLs returns the base URLs of the nodes of site "a" or "b".
func (f *File) GetURLs(site string) []string {
	var urls []string
	for _, node := range f.Nodes {
		if node.Site == site {
			urls = append(urls, node.URL)
		}
	}
	return urls
}

// NewTLSConfig returns a client configuration that trusts the system's authorities and CAPEM.
func (f *File) NewTLSConfig() (*tls.Config, error) {
	if f.CAPEM == "" {
		return &tls.Config{}, nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load system certificates: %w", err)
	}
	if !roots.AppendCertsFromPEM([]byte(f.CAPEM)) {
		return nil, errors.New("ca_pem of the cluster file contains no PEM certificate")
	}
	return &tls.Config{RootCAs: roots}, nil
}
