package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
)

// A record of the write-ahead log is the disk's StoreID (8 bytes), the record's number (8) and an encoded pebble.Batch.
const logRecordHeaderSize = 16

func appendLogRecord(buffer []byte, id DiskState, batch *pebble.Batch) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.StoreID), id.Counter), batch.Repr()...)
}

// logRecovery is the wal.Store of a Host.
type logRecovery struct{ *Host }

// Checkpoint succeeds after Close, which has synced everything or reported a fatal error.
func (r logRecovery) Checkpoint() error {
	if err := r.logWrites.syncWrites(); !errors.Is(err, ErrStopped) {
		return err
	}
	return nil
}

// Replay commits the records that follow the last one in the DB. A record starts only after the previous
// one is durable, so a gap means that acknowledged entries or votes are lost, and the disk starts empty.
func (r logRecovery) Replay(payloads [][]byte) error {
	nextNumber := r.disk.recordNumber + 1
	for _, payload := range payloads {
		if len(payload) < logRecordHeaderSize {
			return fmt.Errorf("a Raft record has only %d bytes", len(payload))
		}
		switch number := binary.BigEndian.Uint64(payload[8:]); {
		case binary.BigEndian.Uint64(payload) != r.disk.getOwn().StoreID || number < nextNumber:
			continue
		case number > nextNumber:
			slog.Error("the write-ahead log lacks a record, so this node's replicas start empty", "expected_number", nextNumber, "found_number", number)
			return r.disk.resetDisk()
		}
		var set writeSet
		if err := set.addBatch(payload[logRecordHeaderSize:]); err != nil {
			return fmt.Errorf("replay Raft record %d: %w", nextNumber, err)
		}
		if err := commitBatch(r.options.DB, pebble.NoSync, set.addToBatch); err != nil {
			return err
		}
		nextNumber++
	}
	return errors.Join(r.Checkpoint(), r.disk.readStates())
}
