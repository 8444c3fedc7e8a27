package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// A record of the write-ahead log is the disk's StoreID (8 bytes), the record's number (8) and an encoded pebble.Batch.
const logRecordHeaderSize = 16

func appendLogRecord(buffer []byte, id DiskState, batch *pebble.Batch) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.StoreID), id.Counter), batch.Repr()...)
}

// ErrDamagedLog is wrapped by an error of NewHost or Options.OnFatal that every later start would repeat.
var ErrDamagedLog = errors.New("the Raft log is damaged")

// logRecovery is the wal.Store of a Host.
type logRecovery struct{ *Host }

// Checkpoint succeeds after Close, which has synced everything or reported a fatal error.
func (r logRecovery) Checkpoint() error {
	if err := r.logWrites.syncWrites(); !errors.Is(err, ErrStopped) {
		return err
	}
	return nil
}

// Replay commits the records that follow the last one in the DB.
func (r logRecovery) Replay(payloads [][]byte) error {
	batches, err := NewKeyScanner(r.options.DB).SelectLoggedBatches(payloads)
	if err != nil {
		return err
	}
	for _, batch := range batches {
		var set writeSet
		if err := set.addBatch(batch); err != nil {
			return fmt.Errorf("replay a Raft record: %w", err)
		}
		if err := commitBatch(r.options.DB, pebble.NoSync, set.addToBatch); err != nil {
			return err
		}
	}
	return errors.Join(r.Checkpoint(), r.disk.readStates())
}

// SelectLoggedBatches returns the encoded batches of the write-ahead log's records that follow the last one
// in the DB, and does so even with an error. A record starts only after the previous one is durable, so a
// gap means that acknowledged entries or votes are lost.
func (scan KeyScanner) SelectLoggedBatches(payloads [][]byte) (batches [][]byte, err error) {
	last, err := scan.readLastRecordID()
	for _, payload := range payloads {
		id := decodeLogRecordID(payload)
		if id.StoreID != last.StoreID || id.Counter <= last.Counter {
			continue
		}
		if id.Counter > last.Counter+1 && err == nil {
			err = fmt.Errorf("the write-ahead log has Raft record %d, but neither it nor the DB has %d", id.Counter, last.Counter+1)
		}
		batches, last.Counter = append(batches, payload[logRecordHeaderSize:]), id.Counter
	}
	return batches, err
}

// decodeLogRecordID returns the zero value for a payload that is too short.
func decodeLogRecordID(payload []byte) DiskState {
	if len(payload) < logRecordHeaderSize {
		return DiskState{}
	}
	return DiskState{StoreID: binary.BigEndian.Uint64(payload), Counter: binary.BigEndian.Uint64(payload[8:])}
}

// CheckLogIdentity returns an error if a record of the write-ahead log belongs to another DB. usesLog is
// false for a DB that has never had a record.
func (scan KeyScanner) CheckLogIdentity(payloads [][]byte) (usesLog bool, err error) {
	last, err := scan.readLastRecordID()
	for _, payload := range payloads {
		if id := decodeLogRecordID(payload); id.StoreID != last.StoreID && err == nil {
			err = fmt.Errorf("the write-ahead log has store id %x, but the DB has %x", id.StoreID, last.StoreID)
		}
	}
	return last.Counter > 0, err
}

func (scan KeyScanner) readLastRecordID() (DiskState, error) {
	var disk, position StoredDiskState
	err := errors.Join(scan.readRecord([]byte(diskStateKey), &disk), scan.readRecord([]byte(recordNumberKey), &position))
	return DiskState{StoreID: disk.StoreId, Counter: position.Counter}, err
}
