package sitemap

import (
	"context"
	"time"
)

// GetBootstrapID returns a value that changes when the whole site starts on empty disks.
func (m *Map) GetBootstrapID() uint64 { return m.record.BootstrapId }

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
