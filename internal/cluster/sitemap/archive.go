package sitemap

import (
	"context"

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

// AttachArchive replaces the attachment whose id is previousID, which is 0 for none. Repeating it is safe.
func (m *Manager) AttachArchive(ctx context.Context, previousID uint64, attachment *ArchiveAttachment) error {
	if err := m.CheckArchiveSupport(); err != nil {
		return err
	}
	return m.runCommand(ctx, mapChange{description: "attach the archive", apply: func(successor *MapRecord) error {
		if id := successor.Archive.GetId(); id != previousID && id != attachment.Id {
			return problem.Errorf(problem.InvalidTransition, "another command has attached archive %016x meanwhile", id)
		}
		successor.Archive = attachment
		return nil
	}})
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
