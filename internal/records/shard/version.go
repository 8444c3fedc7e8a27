package shard

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/domain/envelope"
)

// getVersion returns the cluster version that the group has committed.
func (m *machine) getVersion() clusterversion.Version {
	return max(clusterversion.Version(m.header.ClusterVersion), clusterversion.Initial)
}

// isVersionActive reports whether the rules of version apply to this shard. All replicas change the result at
// the same command. The peer's group commits version before it serves a call that this group made under it.
func (m *machine) isVersionActive(version clusterversion.Version) bool {
	return m.getVersion() >= version
}

func (m *machine) raiseVersion(version uint32, limits *envelope.Limits) {
	if version > m.header.ClusterVersion {
		m.header.ClusterVersion, m.header.Limits = version, limits
	}
}

// versionStamper copies each rise of the node's cluster version into a leader's next command.
type versionStamper struct {
	// getNodeVersion is Options.GetClusterVersion.
	getNodeVersion func() clusterversion.Version
	// proposed is the highest version that is committed or proposed.
	proposed clusterversion.Version
}

func newVersionStamper(m *machine) versionStamper {
	return versionStamper{m.options.GetClusterVersion, m.getVersion()}
}

// findNewVersion returns the node's version, and whether it has yet to be proposed.
func (s *versionStamper) findNewVersion() (clusterversion.Version, bool) {
	version := clusterversion.Current
	if s.getNodeVersion != nil {
		version = s.getNodeVersion()
	}
	return version, version > s.proposed
}

func (s *versionStamper) stampCommand(command *Command) {
	if version, isNew := s.findNewVersion(); isNew {
		command.ClusterVersion, s.proposed = uint32(version), version
		command.Limits = envelope.NewLimits(version)
	}
}

// proposeNewVersion commits a rise of the version even if the group has no other work.
func (p *proposer) proposeNewVersion() {
	if _, isNew := p.version.findNewVersion(); isNew {
		p.proposeCommand(&Command{})
	}
}
