package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/envelope"
)

const (
	// maxScannedFeedRowCount keeps a page of changes as cheap as a page of envelopes.
	maxScannedFeedRowCount = 8 * MaxPageLength
	// feedRowsPerSeek is the number of feed rows that take as long to read as one seek.
	feedRowsPerSeek = 8
)

// evaluateScan does not wait for finality, because a backup reads each envelope that it finds changed.
func (e mergeOperation) evaluateScan(request *backupapi.ScanRequest) {
	evaluator, m := e.evaluator, e.evaluator.machine
	if !evaluator.peer.confirmer.canServe() {
		evaluator.operations.failOperation(e.operation, problem.Unavailablef(problem.ReasonStarting,
			"shard %d at site %s is recovering, and may lack envelopes", m.options.Shard, m.options.Site))
		return
	}
	if !evaluator.ensureLeadership(e.operation) {
		return
	}
	cursor, afterPositions := m.advanceBackupCursor(evaluator.peer.confirmedPosition, request)
	page := &backupapi.ScanPage{
		Cursor: cursor, OmitsPeerSteps: m.header.ExpressPosition > evaluator.protocol.MirrorPosition,
		MayLackEnvelopes: evaluator.protocol.IsRecovering() || evaluator.protocol.HasDoubtedBirths(),
	}
	var positions [2]uint64
	copy(positions[:], afterPositions)
	switch {
	case request.Mode == backupapi.ScanMode_SCAN_MODE_ALL:
		page.Items, page.NextStart = scanLastSteps(m.storage, request.Start, min(int(cmp.Or(request.Limit, MaxPageLength)), MaxPageLength))
	case request.Mode == backupapi.ScanMode_SCAN_MODE_FORKS:
		for _, key := range m.listForks(nil, request.Start, MaxPageLength) {
			page.Items, page.NextStart = append(page.Items, &backupapi.ScanItem{EnvelopeKey: key}), append(bytes.Clone(key), 0)
		}
	case request.Mode == backupapi.ScanMode_SCAN_MODE_CHANGES && afterPositions == nil:
		page = &backupapi.ScanPage{IsCursorVoid: true}
	case request.Mode == backupapi.ScanMode_SCAN_MODE_POLICIES:
		e.answerPolicyScan(page, request, positions)
		return
	default:
		page.Items, page.NextStart = scanChanges(m.storage, request.Start, positions, request.Mode == backupapi.ScanMode_SCAN_MODE_PURGES)
	}
	e.answerNow(&MergeResult{ScanPage: page})
}

// scanLastSteps describes up to limit envelopes from the key start on.
func scanLastSteps(storage Reader, start []byte, limit int) (items []*backupapi.ScanItem, nextStart []byte) {
	first, end := getPrefixRange(prefixStep)
	var item *backupapi.ScanItem
	var createFingerprint []byte
	buffer, loadedSize := &decodedStep{}, 0
	storage.Scan(append(first, start...), end, func(rowKey, value []byte) bool {
		key, stored := rowKey[1:1+ids.EnvelopeKeyLength], buffer.mustDecodeStep(value)
		if !bytes.Equal(key, item.GetEnvelopeKey()) {
			if len(items) == limit || loadedSize > maxPageLoadSize {
				nextStart = bytes.Clone(key)
				return false
			}
			item, createFingerprint = &backupapi.ScanItem{EnvelopeKey: bytes.Clone(key)}, bytes.Clone(stored.Step.Request.Fingerprint)
			items = append(items, item)
		}
		if loadedSize += len(value); stored.IsPurge {
			item.Version, item.StepHash, item.Tombstone = 0, nil, &backupapi.Tombstone{CreateFingerprint: createFingerprint}
		} else {
			item.Version, item.StepHash = stored.Step.Version, append(item.StepHash[:0], stored.Step.Hash...)
		}
		return true
	})
	return items, nextStart
}

// scanChanges reads the feed rows of all tenants after afterPositions. start and nextStart are keys without prefixFeed.
func scanChanges(storage Reader, start []byte, afterPositions [2]uint64, isPurgeOnly bool) (items []*backupapi.ScanItem, nextStart []byte) {
	first, end := getPrefixRange(prefixFeed)
	next := slices.Concat(first, start)
	for cost := 0; cost < maxScannedFeedRowCount; cost += feedRowsPerSeek {
		seekKey := next
		next = nil
		storage.Scan(seekKey, end, func(key, value []byte) bool {
			tenant, site, position := decodeFeedKey(key)
			if cost++; cost > maxScannedFeedRowCount || position <= afterPositions[site] {
				next = appendFeedKey(nil, tenant, site, max(position, min(afterPositions[site], math.MaxUint64-1)+1))
				return false
			}
			row := mustDecodeRow[FeedRow](value)
			envelopeKey := joinEnvelopeKey(tenant, row.EnvelopeSuffix)
			if !isPurgeOnly {
				items = append(items, &backupapi.ScanItem{EnvelopeKey: envelopeKey[:], Version: getChangeVersion(row)})
			} else if row.Type == envelope.StepType_STEP_TYPE_UNSPECIFIED {
				// The cluster has kept the envelope of a merged purge until the merge.
				tombstone := &backupapi.Tombstone{PurgeTimeUnixMicro: max(row.TimeUnixMicro, row.RestoreTimeUnixMicro)}
				items = append(items, &backupapi.ScanItem{EnvelopeKey: envelopeKey[:], Tombstone: tombstone})
			}
			return true
		})
		if next == nil {
			return items, nil
		}
	}
	return items, next[1:]
}

// getChangeVersion returns the highest value for a purge, and for a merged step, which may replace another of its version.
func getChangeVersion(row *FeedRow) uint32 {
	if row.Type == envelope.StepType_STEP_TYPE_UNSPECIFIED || row.OriginalPosition != 0 || row.RestoreTimeUnixMicro != 0 {
		return math.MaxUint32
	}
	return row.Version
}
