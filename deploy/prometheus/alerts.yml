# Each runbook annotation names a section of docs/runbook.md.
groups:
  - name: serafin
    rules:
      - alert: SerafinNodeDown
        expr: up{job="serafin"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses the token of Prometheus."
          runbook: runbook.md#machine

      - alert: SerafinClusterDown
        # Every other critical rule needs a sample of at least one node.
        expr: count(up{job="serafin"}) unless count(serafin_shards_led)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node reports its shards. All are down, starting or unresponsive, or refuse the token of Prometheus."
          runbook: runbook.md#first-steps

      - alert: SerafinNodeUnresponsive
        expr: serafin_sample_succeeded == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The shards or the disk of {{ $labels.node }} do not answer."
          runbook: runbook.md#disk

      - alert: SerafinNodeDegraded
        # The average also catches a node that is degraded intermittently.
        expr: avg_over_time(serafin_degraded[10m]) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is slow, has lost a route or has a full disk, and other nodes do its work."
          runbook: runbook.md#degraded-node

      - alert: SerafinNodeNotScraped
        expr: count by (site) (serafin_sample_succeeded) < min by (site) (serafin_site_nodes_up)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A running node of site {{ $labels.site }} is not scraped, so the site's sums are incomplete. Add it to the targets."
          runbook: runbook.md#machine

      - alert: SerafinShardsWithoutLeader
        # The sum lacks the shards of a running node that is not scraped, which SerafinNodeNotScraped reports.
        expr: >-
          sum by (site) (serafin_shards_led) < max by (site) (serafin_shards_configured)
          unless count by (site) (serafin_sample_succeeded) < min by (site) (serafin_site_nodes_up)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some shards have no leader at site {{ $labels.site }}."
          runbook: runbook.md#machine

      - alert: SerafinUnderReplicated
        expr: sum by (site) (serafin_under_replicated_groups) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards and file groups lack a copy at site {{ $labels.site }}."
          runbook: runbook.md#machine

      - alert: SerafinFilesLost
        expr: max by (site) (serafin_lost_files) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has found files of which neither site has an intact copy."
          runbook: runbook.md#lost-file

      - alert: SerafinFilesUnavailable
        expr: max by (site) (serafin_audit_unavailable_files) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No running node of site {{ $labels.site }} has some files that envelopes list, and they could not be fetched."
          runbook: runbook.md#unavailable-file

      - alert: SerafinStepsLost
        expr: sum by (site) (serafin_lost_steps + serafin_shards_with_possible_loss) > 0
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has lost acknowledged steps, or may have."
          runbook: runbook.md#lost-steps

      - alert: SerafinEnvelopesForked
        expr: sum by (site) (serafin_forked_envelopes) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} envelopes have conflicting histories at site {{ $labels.site }}."
          runbook: runbook.md#fork

      - alert: SerafinEnvelopesPartial
        expr: sum by (site) (serafin_partial_envelopes) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} envelopes at site {{ $labels.site }} have only the first of their restored steps."
          runbook: runbook.md#partial-envelope

      - alert: SerafinReplicasQuarantined
        expr: serafin_quarantined_replicas > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has unmerged or damaged replicas, so cleanup deletes no file."
          runbook: runbook.md#quarantine

      - alert: SerafinDiskNearlyFull
        expr: serafin_disk_free_bytes / serafin_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 10% of the disk of {{ $labels.node }} is free."
          runbook: runbook.md#full-disk

      - alert: SerafinDiskFillsSoon
        expr: predict_linear(serafin_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the current rate, the disk of {{ $labels.node }} is full within a day."
          runbook: runbook.md#full-disk

      - alert: SerafinSiteAlone
        expr: max by (site) (serafin_peer_site_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot reach the other site, so writes are stored at one site only."
          runbook: runbook.md#site

      - alert: SerafinNoGrant
        expr: >-
          sum by (site) (serafin_shards_detached - serafin_shards_granted) > 0
          and on (site) max by (site) (serafin_peer_site_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Open envelopes of {{ $value }} shards answer 503 at site {{ $labels.site }}."
          runbook: runbook.md#link

      - alert: SerafinCatchUpStalled
        expr: >-
          sum by (site) (serafin_owed_files) > 0
          and sum by (site) (serafin_owed_files) >= sum by (site) (serafin_owed_files offset 10m)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The files that site {{ $labels.site }} lacks are not decreasing."
          runbook: runbook.md#site

      - alert: SerafinFilesUncovered
        expr: max by (site) (serafin_uncovered_file_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} may lack files, and has not finished comparing them with the other site."
          runbook: runbook.md#unavailable-file

      - alert: SerafinRecordBacklogStalled
        expr: >-
          sum by (site) (serafin_unconfirmed_log_entries) > 0
          and sum by (site) (serafin_unconfirmed_log_entries) >= sum by (site) (serafin_unconfirmed_log_entries offset 10m)
          and max by (site) (serafin_peer_site_reachable) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The records that only site {{ $labels.site }} has are not decreasing, although the link is up."
          runbook: runbook.md#site

      - alert: SerafinWitnessUnavailable
        expr: avg by (site) (serafin_witness_reachable - serafin_witness_recovering) <= 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} could not take over, because the witness is unreachable or recovering."
          runbook: runbook.md#witness

      - alert: SerafinShardHalted
        expr: sum by (site) (serafin_shards_halted) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have halted at site {{ $labels.site }}."
          runbook: runbook.md#halted-shard

      - alert: SerafinShardsInDoubt
        expr: sum by (site) (serafin_shards_in_doubt) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards at site {{ $labels.site }} answer 503 for envelopes that may lack steps."
          runbook: runbook.md#power-loss

      - alert: SerafinShardsEmpty
        expr: sum by (site) (serafin_shards_empty) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards are still empty at site {{ $labels.site }}."
          runbook: runbook.md#rebuild

      - alert: SerafinSiteFenced
        expr: max by (site) (serafin_site_mode{mode="fenced"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} is fenced and refuses requests."
          runbook: runbook.md#fenced-site

      - alert: SerafinHighErrorRate
        expr: >-
          sum by (site) (rate(serafin_http_requests_total{route=~"/v1/.*", code=~"429|5.."}[5m]))
          / sum by (site) (rate(serafin_http_requests_total{route=~"/v1/.*"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the requests at site {{ $labels.site }} fail."
          runbook: runbook.md#first-steps

      - alert: SerafinSlowActions
        expr: histogram_quantile(0.99, sum by (site, le) (rate(serafin_http_request_duration_seconds_bucket{route="/v1/envelopes/{id}/actions"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of actions at site {{ $labels.site }} exceeds 500 ms."
          runbook: runbook.md#first-steps

      - alert: SerafinKeysDiffer
        expr: max(serafin_key_changes) != min(serafin_key_changes) or max(serafin_key_changes_digest) != min(serafin_key_changes_digest)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A key change or a revocation has not reached all nodes."
          runbook: runbook.md#link

      - alert: SerafinCertificateExpiring
        expr: min by (process, file) (serafin_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.file }} of {{ $labels.process }} expires within 21 days."
          runbook: runbook.md#expiry

      - alert: SerafinTokenExpiring
        expr: max(serafin_expiring_tokens) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A token in use expires soon. serafin status names it."
          runbook: runbook.md#expiry

      - alert: SerafinBackupOld
        expr: min(serafin_backup_age_seconds and serafin_backup_timestamp_seconds > 0) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The last complete backup began over five minutes ago."
          runbook: runbook.md#backup

      - alert: SerafinRestoring
        expr: max(serafin_restoring) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A full restore from a backup is unfinished, so creates and purges fail."
          runbook: runbook.md#backup

      - alert: SerafinArchiveAwaited
        expr: max by (site) (serafin_archive_awaited) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} is being rebuilt without its archive."
          runbook: runbook.md#archive

      - alert: SerafinArchiveFailing
        expr: max by (site) (serafin_archive_failing) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive of site {{ $labels.site }} fails."
          runbook: runbook.md#archive

      - alert: SerafinArchiveDamaged
        expr: sum by (site) (serafin_archive_damaged_bundles) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Bundles of site {{ $labels.site }} await their repair."
          runbook: runbook.md#archive

      - alert: SerafinArchiveLagging
        expr: max by (site) (serafin_archive_lag_seconds) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} archives envelopes over a day late."
          runbook: runbook.md#archive

      - alert: SerafinHotHeadroomLow
        expr: serafin_disk_free_bytes / serafin_disk_size_bytes < 0.3 and serafin_archive_attached == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has little space for an outage, during which nothing is evicted."
          runbook: runbook.md#archive

      - alert: SerafinErasureLate
        expr: max by (site) (serafin_oldest_unerased_purge_age_seconds - serafin_erasure_warning_age_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} may miss the erasure deadline of a purge."
          runbook: runbook.md#late-erasure

      - alert: SerafinCleanupStalled
        expr: max by (site) (increase(serafin_gc_rounds_total[1d])) == 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} completes no round of file cleanup."
          runbook: runbook.md#full-disk
