package sitemap

import (
	"context"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
)

// GetArchive returns nil if m is nil or the site has no archive. The caller must not change the result.
func (m *Map) GetArchive() *ArchiveAttachment {
	if m == nil {
		return nil
	}
	return m.record.Archive
}

// CheckArchiveSupport fails while a node may run a program without archives.
func (m *Manager) CheckArchiveSupport() error {
	if !m.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return problem.Errorf(problem.InvalidTransition, "an archive needs cluster version %d; finish the upgrade first", clusterversion.ExtendedRules)
	}
	return nil
}

// ErrAttachmentConflict means that the attachment has changed since it was read.
var ErrAttachmentConflict = problem.Errorf(problem.InvalidTransition, "another command has changed the site's archive meanwhile; repeat this one")

// AttachArchive replaces previous, which is nil for none. It keeps the requests of audits. Repeating it is safe.
func (m *Manager) AttachArchive(ctx context.Context, previous, attachment *ArchiveAttachment) error {
	if err := m.CheckArchiveSupport(); err != nil {
		return err
	}
	return m.runCommand(ctx, mapChange{description: "attach the archive", apply: func(successor *MapRecord) error {
		current, next := successor.Archive, proto.CloneOf(attachment)
		if !hasSameSettings(current, previous) && !hasSameSettings(current, next) {
			return ErrAttachmentConflict
		}
		next.AuditRequestTimeUnixMicro = max(next.AuditRequestTimeUnixMicro, current.GetAuditRequestTimeUnixMicro())
		next.ScrubRequestTimeUnixMicro = max(next.ScrubRequestTimeUnixMicro, current.GetScrubRequestTimeUnixMicro())
		successor.Archive = next
		return nil
	}})
}

// hasSameSettings ignores the requests of audits. Either argument may be nil.
func hasSameSettings(first, second *ArchiveAttachment) bool {
	if first == nil || second == nil {
		return first == second
	}
	first = proto.CloneOf(first)
	first.AuditRequestTimeUnixMicro, first.ScrubRequestTimeUnixMicro = second.AuditRequestTimeUnixMicro, second.ScrubRequestTimeUnixMicro
	return proto.Equal(first, second)
}

// RequestArchiveAudit makes each shard audit its bundles, and with includesScrub also read them.
func (m *Manager) RequestArchiveAudit(ctx context.Context, timeUnixMicro int64, includesScrub bool) error {
	return m.changeMap(ctx, "request an audit of the archive", func(successor *MapRecord) error {
		archive := successor.Archive
		if archive == nil {
			return problem.Errorf(problem.InvalidTransition, "this site has no archive; run `serafin archive attach`")
		}
		archive.AuditRequestTimeUnixMicro = max(archive.AuditRequestTimeUnixMicro, timeUnixMicro)
		if includesScrub {
			archive.ScrubRequestTimeUnixMicro = max(archive.ScrubRequestTimeUnixMicro, timeUnixMicro)
		}
		return nil
	})
}
