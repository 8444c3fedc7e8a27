package metrics

import (
	"cmp"

	"serafin.example/store/internal/server/diagnostics"
)

func emitBackupGauges(report diagnostics.BackupReport, emitGauge func(name, help string, value float64)) {
	emitGauge("backup_timestamp_seconds", "Start of the last complete backup. 0 if the site knows of none.", float64(max(report.BackupTime.Unix(), 0)))
	emitGauge("backup_age_seconds", "Age of the last complete backup. 0 if the site knows of none.", float64(*cmp.Or(report.BackupAgeSeconds, new(int64))))
	emitGauge("restoring", "1 while a full restore from a backup is unfinished.", toFloat(report.IsRestoring))
}
