package sitemap

import (
	"context"
	"time"
)

// GetBackupTime returns when the last complete backup began, or the zero time.
func (m *Map) GetBackupTime() time.Time {
	if m.record.BackupTimeUnixMicro == 0 {
		return time.Time{}
	}
	return time.UnixMicro(m.record.BackupTimeUnixMicro).UTC()
}

// RecordBackupTime raises GetBackupTime to startTime. It needs clusterversion.ExtendedRules.
func (m *Manager) RecordBackupTime(ctx context.Context, startTime time.Time) error {
	return m.changeMap(ctx, "record the time of a backup", func(successor *MapRecord) error {
		successor.BackupTimeUnixMicro = max(successor.BackupTimeUnixMicro, startTime.UnixMicro())
		return nil
	})
}
