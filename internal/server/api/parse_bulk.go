package api

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"runtime"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxUnqueuedBulkLength is the body that parses in about a millisecond.
	maxUnqueuedBulkLength = 64 << 10
)

// bulkParserSlots leaves most threads to signers.
var bulkParserSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1))

// bulkSend is a validated bulk send. It keeps the JSON text and parses a row again when the store
// asks for it: parsed rows can take ten times the memory of their text.
type bulkSend struct {
	data []byte
	// shared holds the members that all rows have in common.
	shared *envelope.Request
	rows   []bulkRow
}

// bulkRow is the location of a row in bulkSend.data, and its share of the limits of one envelope.
type bulkRow struct {
	start, end          int32
	size, metadataCount int32
}

// parseBulkSend parses and validates the JSON of POST /v1/bulk-sends. The result retains data.
func parseBulkSend(data []byte) (*bulkSend, error) {
	if len(data) > maxUnqueuedBulkLength {
		bulkParserSlots <- struct{}{}
		defer func() { <-bulkParserSlots }()
	}
	bulk := &bulkSend{data: data, shared: &envelope.Request{Type: envelope.StepType_STEP_TYPE_CREATE}}
	var rowsHash []byte
	err := decodeJSON(data, func(d *decoder) {
		d.readObject(func(name []byte) {
			if string(name) == "rows" {
				rowsHash = bulk.indexRows(d)
			} else if !d.readSharedMember(bulk.shared, name) {
				d.rejectMember("title, documents, metadata, external_id, expires_at, seal_mode or rows")
			}
		})
	})
	if err != nil {
		return nil, err
	}
	if err := bulk.validateMergedRows(); err != nil {
		return nil, err
	}
	bulk.shared.Fingerprint = computeBulkFingerprint(bulk.shared, rowsHash)
	return bulk, nil
}

// indexRows validates each row by itself, records its location, and returns the hash of all rows.
func (b *bulkSend) indexRows(d *decoder) []byte {
	hasher := sha256.New()
	var encoded []byte
	var row envelope.Request
	d.readOptionalArray(storeapi.MaxBulkRowCount, func() {
		previousEnd := d.getOffset()
		row.Reset()
		if d.readRow(&row); d.err != nil {
			return
		}
		err := envelope.ValidateMetadata(row.Metadata)
		if err == nil {
			err = envelope.ValidateParties(row.Parties)
		}
		if err != nil {
			d.err = problem.Errorf(err.Code, "rows[%d].%s", len(b.rows), err.Detail)
			return
		}
		encoded = appendRequest(encoded[:0], &row)
		hasher.Write(encoded)
		b.rows = append(b.rows, bulkRow{
			start: int32(previousEnd + bytes.IndexByte(b.data[previousEnd:], '{')), end: int32(d.getOffset()),
			size: int32(row.SizeVT()), metadataCount: int32(len(row.Metadata)),
		})
	})
	return hasher.Sum(nil)
}

// readRow sets the members that the row has.
func (d *decoder) readRow(row *envelope.Request) {
	d.readObject(func(name []byte) {
		if string(name) == "parties" {
			row.Parties = d.readParties()
		} else if !d.readOverridableMember(row, name) {
			d.rejectMember("parties, metadata, external_id or expires_at")
		}
	})
}

// validateMergedRows checks the shared members, and that no row makes a larger envelope than a single
// create can. The shared members may follow the rows in the text, so indexRows cannot do that.
func (b *bulkSend) validateMergedRows() *problem.Error {
	if err := envelope.ValidateMetadata(b.shared.Metadata); err != nil {
		return err
	}
	if err := envelope.ValidateDocuments(b.shared.Files, b.shared.SealMode); err != nil {
		return err
	}
	if len(b.rows) == 0 {
		return problem.Errorf(problem.InvalidRequest, "rows is empty; a bulk send needs at least one row")
	}
	sharedSize := b.shared.SizeVT()
	if maxSize := storeapi.GetMaxSharedSize(len(b.rows)); sharedSize > maxSize {
		return problem.Errorf(problem.TooLarge,
			"title, documents and metadata have %d bytes, which each row stores; the limit for %d rows is %d", sharedSize, len(b.rows), maxSize)
	}
	for rowIndex, row := range b.rows {
		// The sums are upper bounds, because a row's metadata can replace shared entries.
		if len(b.shared.Metadata)+int(row.metadataCount) <= envelope.MaxMetadataEntryCount && sharedSize+int(row.size) <= maxJSONLength {
			continue
		}
		request := b.buildRequest(rowIndex)
		if err := envelope.ValidateMetadata(request.Metadata); err != nil {
			return problem.Errorf(err.Code, "rows[%d] merged with the request: %s", rowIndex, err.Detail)
		}
		if size := request.SizeVT(); size > maxJSONLength {
			return problem.Errorf(problem.TooLarge, "rows[%d] merged with the request has %d bytes; the limit is %d", rowIndex, size, maxJSONLength)
		}
	}
	return nil
}

// buildRequest returns the create request of a row. It is safe for concurrent use.
func (b *bulkSend) buildRequest(rowIndex int) *envelope.Request {
	shared, row := b.shared, b.rows[rowIndex]
	request := &envelope.Request{
		Type: shared.Type, Title: shared.Title, Files: shared.Files, IsBulk: true,
		ExternalId: shared.ExternalId, ExpiresAtUnixMicro: shared.ExpiresAtUnixMicro, SealMode: shared.SealMode,
		IdempotencyKey: shared.IdempotencyKey, RequestId: shared.RequestId, Fingerprint: shared.Fingerprint,
	}
	if err := decodeJSON(b.data[row.start:row.end], func(d *decoder) { d.readRow(request) }); err != nil {
		panic(fmt.Sprintf("bulk row %d passed validation but does not parse", rowIndex))
	}
	if len(shared.Metadata) > 0 {
		merged := make([]*envelope.MetadataEntry, 0, len(shared.Metadata)+len(request.Metadata))
		request.Metadata = envelope.AppendMergedMetadata(merged, shared.Metadata, request.Metadata)
	}
	return request
}
