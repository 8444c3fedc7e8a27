package provision

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
)

// sharedFileNames are the files that every storage node has as the operator directory has them.
var sharedFileNames = []string{config.AuthorityFileName, config.TokenKeysFileName, config.SealKeysFileName, config.SealKeyFileName}

// Operator issues the directories of further nodes from an operator directory.
type Operator struct {
	// ClusterFile lists the nodes that were added or removed through this directory.
	ClusterFile *clusterfile.File

	directory string
	cluster   *config.Cluster
	keys      secrets
}

// OpenOperator reads an operator directory.
func OpenOperator(directory string) (*Operator, error) {
	o := &Operator{directory: directory}
	var fileErr, clusterErr, authorityErr error
	o.ClusterFile, fileErr = clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	o.cluster, clusterErr = config.ReadCluster(directory)
	o.keys.authority, authorityErr = tls.LoadX509KeyPair(filepath.Join(directory, config.AuthorityFileName), filepath.Join(directory, authorityKeyFileName))
	if err := errors.Join(fileErr, clusterErr, authorityErr); err != nil {
		return nil, fmt.Errorf("read operator directory %s: %w", directory, err)
	}
	return o, nil
}

// UseAPICertificate makes new nodes serve the given PEM files instead of a certificate of the cluster's CA.
func (o *Operator) UseAPICertificate(certificatePath, keyPath string) error {
	return o.keys.loadAPICertificate(certificatePath, keyPath)
}

// NodePlan is the configuration of a new node.
type NodePlan struct {
	Node     config.Node
	Settings config.Settings
	// Cluster lists the members and Node.
	Cluster config.Cluster
}

// PlanNode returns the configuration of node id on machine, in a cluster that has the given other nodes.
func (o *Operator) PlanNode(id ids.NodeID, machine Machine, others []config.Node) (*NodePlan, error) {
	layout := &Layout{Cluster: *o.cluster}
	layout.Cluster.Nodes = slices.Clone(others)
	layout.addProcess(id, machine)
	plan := &NodePlan{Node: layout.Cluster.Nodes[len(others)], Settings: layout.Processes[0], Cluster: layout.Cluster}
	plan.Settings.IsBehindTLSProxy = o.isBehindTLSProxy()
	if plan.Settings.NeedsAPITLS() && o.lacksExternalCertificate() && o.ClusterFile.CAPEM != "" {
		return nil, errors.New("the other nodes serve your own API certificate; pass it with --api-certificate and --api-key")
	}
	return plan, plan.Cluster.ValidateNewNodes(plan.Node)
}

// isBehindTLSProxy reports whether existing nodes serve plain HTTP on a public address.
func (o *Operator) isBehindTLSProxy() bool {
	return slices.ContainsFunc(o.ClusterFile.Nodes, func(node clusterfile.Node) bool {
		parsed, err := url.Parse(node.URL)
		return err == nil && parsed.Scheme == "http" && !config.IsLoopbackHost(parsed.Hostname())
	})
}

// IssueNode creates outputDirectory, which must not exist, and adds the node to the operator's cluster file.
func (o *Operator) IssueNode(outputDirectory string, plan *NodePlan) error {
	err := createAtomically(outputDirectory, func(root string) error {
		for _, name := range sharedFileNames {
			content, err := os.ReadFile(filepath.Join(o.directory, name))
			if err == nil {
				err = atomicfile.Write(filepath.Join(root, name), content, atomicfile.NoSync)
			}
			if err != nil {
				return err
			}
		}
		return o.keys.writeIdentity(root, &plan.Cluster, plan.Settings)
	})
	if err != nil {
		return fmt.Errorf("issue the directory of node %s: %w", plan.Node.ID, err)
	}
	if plan.Settings.NeedsAPITLS() {
		o.addTrustAnchor()
	}
	return o.replaceClientNode(plan.Node.ID, newClientNode(plan.Node, plan.Settings))
}

// GetIssuedAddresses returns the API address of each node of site in the operator's cluster file.
func (o *Operator) GetIssuedAddresses(site ids.Site) map[ids.NodeID]string {
	addresses := map[ids.NodeID]string{}
	for _, node := range o.ClusterFile.Nodes {
		if id, err := ids.ParseNodeID(node.Name); err == nil && id.GetSite() == site {
			_, addresses[id], _ = strings.Cut(node.URL, "://")
		}
	}
	return addresses
}

// ForgetNode removes a node from the operator's cluster file.
func (o *Operator) ForgetNode(id ids.NodeID) error { return o.replaceClientNode(id) }

func (o *Operator) replaceClientNode(id ids.NodeID, replacement ...clusterfile.Node) error {
	o.ClusterFile.Nodes = slices.DeleteFunc(slices.Clone(o.ClusterFile.Nodes), func(node clusterfile.Node) bool { return node.Name == id.String() })
	o.ClusterFile.Nodes = append(o.ClusterFile.Nodes, replacement...)
	return o.writeClusterFile()
}

func (o *Operator) writeClusterFile() error {
	return atomicfile.WriteJSON(filepath.Join(o.directory, clusterfile.Name), o.ClusterFile, atomicfile.Sync)
}

func newClientNode(node config.Node, settings config.Settings) clusterfile.Node {
	scheme := "http://"
	if settings.NeedsAPITLS() {
		scheme = "https://"
	}
	return clusterfile.Node{Name: node.ID.String(), Site: node.ID.GetSite().String(), URL: scheme + node.APIAddress}
}

// GetPeerAddress returns the address at which the nodes of its site dial the machine.
func (m Machine) GetPeerAddress() string { return net.JoinHostPort(m.Host, m.getPeerPort()) }

// GetAPIAddress returns the address at which clients dial the machine.
func (m Machine) GetAPIAddress() string { return net.JoinHostPort(m.getAPIEndpoint()) }

func (m Machine) getAPIEndpoint() (host, port string) {
	return cmp.Or(m.APIHost, m.Host), strconv.Itoa(cmp.Or(m.APIPort, DefaultAPIPort))
}
