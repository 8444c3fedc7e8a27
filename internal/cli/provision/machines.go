package provision

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
)

// The default ports are below every common range of ephemeral ports.
const (
	DefaultAPIPort  = 7100
	DefaultPeerPort = 7200
)

var dnsNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)

// Machine is the location of one process. Only Site and Host are required.
type Machine struct {
	Site ids.Site
	Host string
	// APIHost is the name that clients use. RemoteHost is the name that the other site uses.
	APIHost, RemoteHost string
	Rack                string
	APIPort, PeerPort   int
	// Number is the number in the node's name. 0 selects the one after the site's previous machine.
	Number uint16
}

func (m Machine) getPeerPort() string { return strconv.Itoa(cmp.Or(m.PeerPort, DefaultPeerPort)) }

// ParseStorageMachine parses the fields of one line of ParseMachines that describes a storage node.
func ParseStorageMachine(fields []string) (Machine, error) {
	machine, err := parseMachine(fields)
	if err == nil && machine.Site == ids.SiteWitness {
		return Machine{}, errors.New("the site of a storage node is a or b, not witness")
	}
	return machine, err
}

// ParseMachines parses lines of the form "SITE HOST [KEY=VALUE ...]". A "#" starts a comment.
func ParseMachines(source io.Reader) ([]Machine, error) {
	var machines []Machine
	lines := bufio.NewScanner(source)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		machine, err := parseMachine(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		machines = append(machines, machine)
	}
	return machines, lines.Err()
}

func parseMachine(fields []string) (machine Machine, err error) {
	if len(fields) < 2 {
		return Machine{}, fmt.Errorf("%q is not of the form SITE HOST [KEY=VALUE ...]", fields[0])
	}
	if fields[0] == ids.SiteWitness.String() {
		machine.Site = ids.SiteWitness
	} else if machine.Site, err = ids.ParseSite(fields[0]); err != nil {
		return Machine{}, fmt.Errorf("site %q is not a, b or witness", fields[0])
	}
	machine.Host, err = parseHost(fields[1])
	for _, option := range fields[2:] {
		err = errors.Join(err, machine.setOption(option))
	}
	return machine, err
}

func (m *Machine) setOption(option string) (err error) {
	key, value, _ := strings.Cut(option, "=")
	switch {
	case value == "":
		return fmt.Errorf("option %q is not of the form KEY=VALUE", option)
	case key == "peer-port":
		m.PeerPort, err = parsePort(value)
	case m.Site == ids.SiteWitness:
		return fmt.Errorf("the witness takes only the option peer-port, not %q", key)
	case key == "api-port":
		m.APIPort, err = parsePort(value)
	case key == "api-host":
		m.APIHost, err = parseHost(value)
	case key == "remote-host":
		m.RemoteHost, err = parseHost(value)
	case key == "rack":
		m.Rack = value
	default:
		return fmt.Errorf("option %q is not rack, api-port, peer-port, api-host or remote-host", key)
	}
	return err
}

func parseHost(text string) (string, error) {
	if net.ParseIP(text) == nil && !dnsNamePattern.MatchString(text) {
		return "", fmt.Errorf("host %q is not an IP address or a DNS name (ports are set with api-port= and peer-port=)", text)
	}
	return text, nil
}

func parsePort(text string) (int, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("port %q is not between 1 and 65535", text)
	}
	return int(port), nil
}

// Layout is the configuration of all processes of a cluster, without keys.
type Layout struct {
	Cluster config.Cluster
	// Processes has one element per machine, in the order of the machines.
	Processes []config.Settings
}

// NewLayout numbers the nodes of each site in the order of machines. The nodes and the witness
// of base are replaced, and its other fields are kept.
func NewLayout(base config.Cluster, machines []Machine) (*Layout, error) {
	layout := &Layout{Cluster: base}
	layout.Cluster.FormatVersion, layout.Cluster.Nodes = config.FormatVersion, nil
	lastNumbers := map[ids.Site]uint16{}
	for _, machine := range machines {
		lastNumbers[machine.Site] = cmp.Or(machine.Number, lastNumbers[machine.Site]+1)
		layout.addProcess(ids.NewNodeID(machine.Site, lastNumbers[machine.Site]), machine)
	}
	if witnessCount := lastNumbers[ids.SiteWitness]; witnessCount != 1 {
		return nil, fmt.Errorf("the list of machines has %d witnesses, but needs exactly 1", witnessCount)
	}
	return layout, layout.Cluster.ValidateNewNodes(layout.Cluster.Nodes...)
}

func (l *Layout) addProcess(id ids.NodeID, machine Machine) {
	peerPort, peerAddress := machine.getPeerPort(), machine.GetPeerAddress()
	settings := config.Settings{Self: id, PeerListenAddress: getListenAddress(machine.Host, peerPort)}
	if machine.Site == ids.SiteWitness {
		l.Cluster.Witness.Address = peerAddress
	} else {
		node := config.Node{ID: id, Rack: machine.Rack, APIAddress: machine.GetAPIAddress(), PeerAddress: peerAddress}
		if machine.RemoteHost != "" {
			node.RemoteAddress = net.JoinHostPort(machine.RemoteHost, peerPort)
		}
		settings.APIListenAddress = getListenAddress(machine.getAPIEndpoint())
		l.Cluster.Nodes = append(l.Cluster.Nodes, node)
	}
	l.Processes = append(l.Processes, settings)
}

// getListenAddress selects all interfaces unless host is loopback, because behind NAT host is not a local address.
func getListenAddress(host, port string) string {
	if !config.IsLoopbackHost(host) {
		host = ""
	}
	return net.JoinHostPort(host, port)
}
