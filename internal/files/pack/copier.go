package pack

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/flow/pacing"
)

// visitOverheadBytes is what the header and the index entry of a record cost, in copied bytes.
const visitOverheadBytes = 512

// packCopier copies the needed records of one pack in batches, with a pause after each.
type packCopier struct {
	store *Store
	ctx   context.Context
	id    packID

	batch      []*logRecord
	payloads   iobuffer.Sequence
	visitCount int
	startTime  time.Time
}

// copyByHeaders reads no dead payload. It returns packLength, or the offset of the first damage, where a scan must continue.
func (c *packCopier) copyByHeaders(packLength int64) (offset int64, err error) {
	for offset = preambleLength; offset < packLength; {
		h, isValid := c.store.readHeader(location{pack: c.id, offset: uint32(offset)})
		if !isValid {
			break
		}
		if err := c.visitRecord(&h, offset, func() (iobuffer.Shared, error) { return c.readPayload(&h, offset) }); errors.Is(err, errScanStopped) {
			break
		} else if err != nil {
			return 0, err
		}
		offset += h.getRecordLength()
	}
	return offset, nil
}

func (c *packCopier) readPayload(h *header, offset int64) (payload iobuffer.Shared, err error) {
	if h.getPayloadLength() == 0 {
		return payload, nil
	}
	payload, err = c.store.files.readBytes(c.id, h.key, offset+headerLength, h.getPayloadLength())
	if err != nil || !h.matchesPayload(payload.Data) {
		err = errScanStopped
	}
	return payload, err
}

func (c *packCopier) visitRecord(h *header, offset int64, readPayload func() (iobuffer.Shared, error)) error {
	record := &logRecord{header: *h, location: location{pack: c.id, offset: uint32(offset)}}
	current, err := c.store.index.getEntry(h.key)
	if err != nil {
		return err
	}
	if c.store.isRecordNeeded(record, current) {
		payload, err := readPayload()
		if err != nil {
			return err
		}
		c.payloads.AppendPart(payload)
		payload.Release()
		record.payload, c.batch = [][]byte{payload.Data}, append(c.batch, record)
	}
	if h.kind == kindDelete && h.getDeletedCopy() != current.location {
		// A crash may have come between the tombstone and the removal.
		c.store.removeStreamedPack(h.key, h.getDeletedCopy().pack)
	}
	if c.visitCount++; c.payloads.Size+c.visitCount*visitOverheadBytes < compactionBatchBytes && len(c.batch) < compactionBatchRecordCount {
		return nil
	}
	return c.flushBatch()
}

func (c *packCopier) flushBatch() error {
	if len(c.batch) > 0 {
		if err := c.store.runTask(func(running *committer) error { return running.copyRecords(c.batch) }); err != nil {
			return err
		}
	}
	c.store.disk.compactionBytes.Add(-int64(c.payloads.Size))
	c.payloads.Release()
	weight := pacing.WeightMaintenance
	if c.store.index.packs.getDueCount() > 1 {
		weight = pacing.WeightCompactionBacklog
	}
	err := c.store.background.ChargeWork(c.ctx, weight, time.Since(c.startTime))
	c.batch, c.visitCount, c.startTime = nil, 0, time.Now()
	return err
}
