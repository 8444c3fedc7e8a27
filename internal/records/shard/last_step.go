package shard

import (
	"encoding/binary"
	"math"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// maxLastStepScanSize is the size of the rows after which readLastStep seeks instead of scanning.
const maxLastStepScanSize = 32 << 10

// readLastStep bypasses the cache, so that the backlog does not evict the envelopes in use.
func (m *machine) readLastStep(key []byte) *StoredStep { return readLastStep(m.storage, key) }

// readLastStep reads a number of rows that is logarithmic in the envelope's version. The result is empty for an unknown envelope.
func readLastStep(storage Reader, key []byte) *StoredStep {
	var lastStep []byte
	var lastVersion uint32
	// scanSteps reports whether it has stopped at one of its limits.
	scanSteps := func(firstVersion uint32, maxRowCount int) (isStopped bool) {
		rowCount, size := 0, 0
		storage.Scan(makeStepKey(ids.EnvelopeKey(key), firstVersion), makeStepKey(ids.EnvelopeKey(key), math.MaxUint32), func(row, value []byte) bool {
			lastStep, lastVersion = append(lastStep[:0], value...), binary.BigEndian.Uint32(row[1+ids.EnvelopeKeyLength:])
			rowCount, size = rowCount+1, size+len(value)
			isStopped = rowCount == maxRowCount || size > maxLastStepScanSize
			return !isStopped
		})
		return isStopped
	}
	if scanSteps(1, maxSkippedRowCount) {
		// The row of absentVersion does not exist, unless the shard has a higher limit. The last scan covers that case.
		for absentVersion := uint32(envelope.MaxStepCount + 2); lastVersion+1 < absentVersion; {
			if version := (lastVersion + absentVersion) / 2; !scanSteps(version, 1) {
				absentVersion = version
			}
		}
		for isStopped := true; isStopped; {
			isStopped = scanSteps(lastVersion+1, maxSkippedRowCount)
		}
	}
	return mustDecode[StoredStep](lastStep)
}

// meteredReader counts the bytes of the values that its scans visit.
type meteredReader struct {
	Reader
	byteCount int
}

func (r *meteredReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(start, end, func(key, value []byte) bool {
		r.byteCount += len(value)
		return visit(key, value)
	})
}
