package metrics

import (
	"cmp"

	"serafin.example/store/internal/domain/archiveapi"
)

// emitArchiveGauges takes nil for a site without an archive.
func emitArchiveGauges(status *archiveapi.Status, emitGauge func(name, help string, value float64)) {
	status = cmp.Or(status, &archiveapi.Status{})
	emitGauge("archive_attached", "1 if the site has an archive.", toFloat(status.Attachment != nil))
	emitGauge("archive_awaited", "1 while a led shard waits for the archive that it had before its rebuild.", toFloat(status.AwaitedArchiveID != ""))
	emitGauge("archive_failing", "1 while the latest run of one of this node's archive tasks has failed.", toFloat(status.Error != ""))
	emitGauge("archive_envelopes", "Archived envelopes of led shards.", float64(status.EnvelopeCount))
	emitGauge("archive_bytes", "Size of the bundles of those envelopes.", float64(status.ByteCount))
	emitGauge("archive_damaged_bundles", "Bundles of led shards that await their repair.", float64(status.DamagedCount))
	emitGauge("archive_unknown_bundles", "Bundles of unknown envelopes in the last audit of led shards.", float64(status.UnknownCount))
	emitGauge("archive_lag_seconds", "The longest time for which an envelope of a led shard has been due.", status.LagSeconds)
}
