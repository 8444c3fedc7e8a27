package metrics

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/internal/store/audit"
)

// nodeCollector derives its metrics from one sample per scrape. It is an unchecked collector, so each
// metric is declared once, where its value is computed.
type nodeCollector struct{ options Options }

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(output chan<- prometheus.Metric) {
	emitMetric := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("serafin_"+name, help, nil, labels), kind, value)
	}
	emitGauge := func(name, help string, value float64) { emitMetric(prometheus.GaugeValue, name, help, value, nil) }

	sample, err := c.options.SampleNode()
	emitGauge("sample_succeeded", "1 if the node's shards and disk answered this scrape in time. If 0, the other gauges are absent.", toFloat(err == nil))
	if err != nil {
		return
	}
	emitMetric(prometheus.GaugeValue, "build_info", "Always 1. The label has the version.", 1, prometheus.Labels{"version": sample.Version})
	emitGauge("ready", "1 if /readyz answers 200.", toFloat(sample.State == diagnostics.NodeReady))
	emitGauge("degraded", "1 while this node is slow, has lost a route or has a full disk.", toFloat(sample.DegradedReason != ""))
	emitGauge("disk_free_bytes", "Free space of the data directory's file system.", float64(sample.DiskFreeBytes))
	emitGauge("disk_size_bytes", "Size of the data directory's file system, without its reserved blocks.", float64(sample.DiskTotalBytes))
	emitGauge("key_changes", "Key changes and revocations that this node has applied.", float64(sample.KeyChangeCount))
	emitGauge("key_changes_digest", "Equal on nodes that have applied the same key changes and revocations.", float64(sample.KeyChangeDigest))
	emitGauge("expiring_tokens", "Tokens that this node has seen within an hour and that expire soon, up to 10.", float64(len(sample.ExpiringTokens)))
	for process, report := range map[string]*diagnostics.CertificateReport{sample.Name.String(): &sample.CertificateReport, "witness": sample.WitnessCertificates} {
		for fileName, expiryTime := range cmp.Or(report, &diagnostics.CertificateReport{}).ExpiryTimes {
			emitMetric(prometheus.GaugeValue, "certificate_expiry_timestamp_seconds", "End of the validity of a certificate that this node or the witness uses.",
				float64(expiryTime.Unix()), prometheus.Labels{"process": process, "file": fileName})
		}
	}

	for _, mode := range []storeapi.SiteMode{storeapi.ModeActive, storeapi.ModeDraining, storeapi.ModeFenced} {
		emitMetric(prometheus.GaugeValue, "site_mode", "1 for the site's current mode.", toFloat(sample.Mode == mode), prometheus.Labels{"mode": string(mode)})
	}
	emitGauge("site_nodes", "Members of this site.", float64(sample.SiteNodeCount))
	emitGauge("site_nodes_up", "Members of this site that this node considers up.", float64(sample.SiteNodeUpCount))
	emitGauge("site_nodes_degraded", "Members of this site that are degraded.", float64(sample.SiteNodeDegradedCount))
	// The verdict needs a majority of the site, so its absence proves nothing on a node that reaches no majority.
	if sample.IsPeerSiteGone || 2*sample.SiteNodeUpCount > sample.SiteNodeCount {
		emitGauge("peer_site_reachable", "0 while this site considers the other site gone.", toFloat(!sample.IsPeerSiteGone))
	}
	emitGauge("witness_reachable", "1 if this node reaches the witness.", toFloat(sample.Witness != diagnostics.WitnessUnreachable))
	emitGauge("witness_recovering", "1 while the witness has restarted and cannot grant yet.", toFloat(sample.Witness == diagnostics.WitnessRecovering))
	emitGauge("shards_configured", "Shards of the cluster.", float64(c.options.ShardCount))
	emitMetric(prometheus.CounterValue, "gc_rounds_total", "Rounds of file cleanup that the site has completed.", float64(sample.GCRoundsCompleted), nil)

	shards, _ := diagnostics.CountShards(sample.Conditions)
	var owedFileCount, owedByteCount int64
	for _, condition := range sample.Conditions {
		owed := condition.Summary.GetHeader().GetOwed()
		owedFileCount, owedByteCount = owedFileCount+owed.GetFileCount(), owedByteCount+owed.GetByteCount()
	}
	emitGauge("shards_led", "Shards that this node leads.", float64(shards.Led))
	emitGauge("shards_empty", "Led shards that await a copy from the other site.", float64(shards.Empty))
	emitGauge("shards_halted", "Led shards that have stopped because the sites' histories differ.", float64(shards.Halted))
	emitGauge("shards_in_doubt", "Led shards that answer 503 for envelopes that may lack steps.", float64(shards.InDoubt))
	emitGauge("shards_detached", "Led shards that do not wait for the other site.", float64(shards.Detached))
	emitGauge("shards_granted", "Detached shards that have the witness's grant.", float64(shards.Granted))
	emitGauge("shards_handed_off", "Led shards in which the other site is home of envelopes created here.", float64(shards.HandedOff))
	emitGauge("shards_taken_over", "Led shards in which this site is home of envelopes created at the other site.", float64(shards.TakenOver))
	emitGauge("unconfirmed_log_entries", "Log entries of detached shards that the other site has not confirmed.", float64(shards.UnconfirmedEntries))
	emitGauge("owed_files", "Files that received records reference and this site has yet to fetch.", float64(owedFileCount))
	emitGauge("owed_bytes", "Size of the owed files.", float64(owedByteCount))
	emitGauge("uncovered_file_groups", "File groups of which the site may lack files. Each node reports the site's count.", float64(c.options.CountUncoveredFileGroups(context.Background())))
	emitGauge("stored_files", "This node's share of the site's distinct files.", float64(sample.FilesStored))
	emitGauge("lost_files", "Files that this node has found at neither site. Several nodes may count one.", float64(len(sample.LostFiles)))
	audited := cmp.Or(sample.Audit, &audit.Status{})
	emitGauge("audit_unavailable_files", "Referenced files that no live node of the site holds. 0 unless this node leads the site map.", float64(audited.MissingFileCount))
	emitGauge("audit_end_timestamp_seconds", "End of the last audit of references. 0 unless this node leads the site map.", float64(max(audited.EndTime.Unix(), 0)))
	emitBackupGauges(sample.Backup, emitGauge)
	emitArchiveGauges(sample.Archive, emitGauge)
	now := time.Now()
	emitGauge("oldest_unerased_purge_age_seconds", "Age of the oldest purge of led shards whose bytes the site may still hold, or 0.", max(now.Sub(cmp.Or(sample.GetOldestPurgeTime(), now)), 0).Seconds())
	emitGauge("erasure_warning_age_seconds", "The age from which that purge needs an operator.", sample.Erasure.WarningAgeSeconds)
	merges := diagnostics.SumMergeReports(sample)
	emitGauge("quarantined_replicas", "Unmerged or damaged replicas in this node's quarantine.", float64(merges.Quarantine.UnmergedCount+merges.Quarantine.DamagedCount))
	emitGauge("forked_envelopes", "Envelopes of led shards that await the operator's choice of a branch.", float64(merges.ForkedEnvelopes))
	emitGauge("partial_envelopes", "Envelopes of led shards that have only the first of their restored steps.", float64(merges.PartialEnvelopes))
	emitGauge("lost_steps", "Steps that led shards have lost since the operator's last acknowledgement.", float64(merges.Loss.LostStepCount))
	emitGauge("shards_with_possible_loss", "Led shards that may have lost steps since the operator's last acknowledgement.", float64(merges.Loss.PossibleShardCount))
	emitGauge("under_replicated_groups", "This node's share of the shards and file groups that lack a current copy.", float64(sample.UnderReplicated))
}

func toFloat(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
