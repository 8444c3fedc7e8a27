package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
)

// bulkSampleCount is roughly how many rows of a run are read back after the measurement.
const bulkSampleCount = 1000

// bulkRun creates open envelopes by bulk sends.
type bulkRun struct {
	*generator
	document     client.File
	sampleStride int

	mutex   sync.Mutex
	samples []bulkSample
}

type bulkSample struct {
	title    string
	rowIndex int
	receipt  client.Receipt
}

// RunBulk creates envelopeCount open envelopes by bulk sends of at most rowsPerSend rows. A row's
// latency runs from the start of its send. Every receipt is checked, and a sample is read back.
func RunBulk(ctx context.Context, options Options, envelopeCount, rowsPerSend int) (*Result, error) {
	if err := errors.Join(checkRange("rows", rowsPerSend, 1, storeapi.MaxBulkRowCount), checkRange("envelopes", envelopeCount, 1, math.MaxInt32)); err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	run := &bulkRun{generator: g, document: g.files.newFile("policy.pdf"), sampleStride: max(1, envelopeCount/bulkSampleCount)}
	if _, err := g.retryingClients[0].UploadFile(ctx, run.document); err != nil {
		return nil, fmt.Errorf("upload the document: %w", err)
	}
	rows := make([]client.BulkRow, min(rowsPerSend, envelopeCount))
	for index := range rows {
		rows[index].Parties = newBulkParties(index)
	}
	sendCount := (envelopeCount + rowsPerSend - 1) / rowsPerSend
	result, err := g.measureClosedLoop(ctx, "bulk", func() error {
		return runWorkers(ctx, sendCount, options.Concurrency, func(index int) error {
			run.sendRows(ctx, rows[:computeShare(envelopeCount, sendCount, index)], index*rowsPerSend)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return result, run.auditSamples(ctx, result)
}

func newBulkParties(rowIndex int) []client.Party {
	number := strconv.Itoa(rowIndex)
	return []client.Party{{ID: "p1", Name: "Employee " + number, Email: "employee" + number + "@example.com"}}
}

func (r *bulkRun) sendRows(ctx context.Context, rows []client.BulkRow, firstRowNumber int) {
	request := client.BulkRequest{Title: r.newTitle(), Documents: []client.File{r.document.GetReference()}, Rows: rows}
	r.measureBulkSend(ctx, request, func(row client.BulkResult) error {
		if (firstRowNumber+row.RowIndex)%r.sampleStride == 0 {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.samples = append(r.samples, bulkSample{title: request.Title, rowIndex: row.RowIndex, receipt: row.Receipt})
		}
		return nil
	})
}

// measureBulkSend sends request for the first tenant and records each row. acceptRow checks and takes the successful ones.
func (g *generator) measureBulkSend(ctx context.Context, request client.BulkRequest, acceptRow func(client.BulkResult) error) {
	site, api := g.selectSite(0)
	seenIDs, resultCount := make(map[string]bool, len(request.Rows)), 0
	startTime := time.Now()
	err := api.SendBulk(ctx, request, func(row client.BulkResult) error {
		resultCount++
		result := outcome{endTime: time.Now(), err: checkBulkRow(row, seenIDs), isSingleSite: row.Receipt.Durability == client.SingleSite}
		if result.err == nil {
			result.err = acceptRow(row)
		}
		g.recorder.recordOperation(classBulkRow, site, startTime, result)
		return nil
	})
	// A wrong answer after the last row, such as a malformed line, counts once.
	if err != nil {
		for range max(1, len(request.Rows)-resultCount) {
			g.recorder.recordOperation(classBulkRow, site, startTime, outcome{endTime: time.Now(), err: err})
		}
	}
}

func checkBulkRow(row client.BulkResult, seenIDs map[string]bool) error {
	receipt := row.Receipt
	switch {
	case row.Problem != nil:
		return fmt.Errorf("row %d: %w", row.RowIndex, row.Problem)
	case seenIDs[receipt.EnvelopeID]:
		return fmt.Errorf("%w: row %d has the id %q of another row", errWrongEnvelope, row.RowIndex, receipt.EnvelopeID)
	case receipt.Version != 1:
		return fmt.Errorf("%w: row %d has version %d", errWrongVersion, row.RowIndex, receipt.Version)
	case receipt.Status != client.StatusSent:
		return fmt.Errorf("%w: row %d has status %q", errWrongStatus, row.RowIndex, receipt.Status)
	}
	seenIDs[receipt.EnvelopeID] = true
	return checkDurability(receipt.Durability)
}

func (r *bulkRun) auditSamples(ctx context.Context, result *Result) error {
	auditor, err := newAuditor(r.generator, r.options.Sites)
	if err != nil {
		return err
	}
	auditor.auditItems(ctx, len(r.samples), result, func(clients []*client.Client, index int) (int64, error) {
		sample := r.samples[index]
		record, err := clients[0].GetEnvelope(ctx, sample.receipt.EnvelopeID)
		if err == nil {
			err = r.checkSample(sample, record)
		}
		return 0, outcome{err: err}.addEnvelopeID(sample.receipt.EnvelopeID).err
	})
	return ctx.Err()
}

func (r *bulkRun) checkSample(sample bulkSample, record *client.Record) error {
	if err := record.Verify(r.keys); err != nil {
		return err
	}
	expectedParties := newBulkParties(sample.rowIndex)
	expectedParties[0].Role, expectedParties[0].Order = client.RoleSigner, 1
	expectedDocuments := []client.StoredFile{{Name: r.document.Name, SHA256: r.document.SHA256, Size: r.document.Size}}
	switch create := record.Steps[0]; {
	case record.Version != 1 || create.Hash != sample.receipt.StepHash:
		return fmt.Errorf("%w: version %d with first hash %s, but the receipt has %s", errForkedHistory, record.Version, create.Hash, sample.receipt.StepHash)
	case record.Title != sample.title || !slices.Equal(create.Parties, expectedParties) || !slices.Equal(record.Documents, expectedDocuments):
		return fmt.Errorf("%w: the record differs from row %d", errWrongContent, sample.rowIndex)
	}
	return nil
}
