package diagnostics

import (
	"fmt"
	"time"
)

// BackupReport is the part of a SiteReport on backups and restores.
type BackupReport struct {
	// BackupTime is when the last complete backup began. It is zero, and BackupAgeSeconds is nil, if the site knows of none.
	BackupTime       time.Time `json:"backup_time,omitzero"`
	BackupAgeSeconds *int64    `json:"backup_age_seconds,omitempty"`
	IsRestoring      bool      `json:"restoring,omitempty"`
}

func (s *Service) sampleBackup() BackupReport {
	report := BackupReport{BackupTime: s.options.SiteMap.GetMap().GetBackupTime(), IsRestoring: s.options.GetRestoringRepositoryID() != ""}
	if !report.BackupTime.IsZero() {
		report.BackupAgeSeconds = new(max(int64(s.options.GetAgreedTime().Sub(report.BackupTime).Seconds()), 0))
	}
	return report
}

func combineBackupReports(samples []*NodeSample) (combined BackupReport) {
	for _, sample := range samples {
		if sample.Backup.BackupTime.After(combined.BackupTime) {
			combined.BackupTime, combined.BackupAgeSeconds = sample.Backup.BackupTime, sample.Backup.BackupAgeSeconds
		}
		combined.IsRestoring = combined.IsRestoring || sample.Backup.IsRestoring
	}
	return combined
}

func formatBackupAge(site *SiteReport) string {
	if site.BackupAgeSeconds == nil {
		return "none"
	}
	return fmt.Sprintf("%s ago", time.Duration(*site.BackupAgeSeconds)*time.Second)
}

func (l *findingList) addRestoreFinding(report *Report) {
	if report.Sites[0].IsRestoring || report.Sites[1].IsRestoring {
		l.addFinding(SeverityCritical, "restore_unfinished", "Let 'serafin backup restore --all' finish, or repeat it. Only to give up on the missing envelopes, run it with --abort.",
			"The cluster is being restored from a backup. Creates, purges, and unknown ids and files answer 503.")
	}
}
