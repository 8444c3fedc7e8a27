package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
)

// bulkSupply creates the envelopes of WorkloadBulk for the first tenant, one bulk send ahead of the arrivals.
// It belongs to the goroutine that schedules them.
type bulkSupply struct {
	run           *mixRun
	document      document
	rowCount      int
	current, next *bulkBatch
	takenCount    int
}

type bulkBatch struct {
	// done is closed once models is set. The model of a failed row is nil.
	done   chan struct{}
	models []*envelopeModel
}

// bulkTicket names an envelope that a bulk send may still be creating.
type bulkTicket struct {
	batch    *bulkBatch
	rowIndex int
}

func newBulkSupply(ctx context.Context, run *mixRun) (*bulkSupply, error) {
	rowCount := cmp.Or(run.mix.BulkRowCount, min(max(int(math.Ceil(run.mix.getEnvelopeRate())), 1), storeapi.MaxBulkRowCount))
	supply := &bulkSupply{
		run: run, document: run.newSharedFileFactory().newDocument("policy.pdf", run.options.FileSize),
		rowCount: rowCount,
	}
	if _, err := run.retryingClients[0].UploadFile(ctx, supply.document.File); err != nil {
		return nil, fmt.Errorf("upload the document: %w", err)
	}
	return supply, nil
}

func (s *bulkSupply) takeEnvelope() bulkTicket {
	if s.next == nil {
		s.next = s.startSend()
	}
	rowIndex := s.takenCount % s.rowCount
	if s.takenCount++; rowIndex == 0 {
		s.current, s.next = s.next, s.startSend()
	}
	return bulkTicket{s.current, rowIndex}
}

// waitForModel returns nil if the row has failed.
func (t bulkTicket) waitForModel() *envelopeModel {
	<-t.batch.done
	return t.batch.models[t.rowIndex]
}

func (s *bulkSupply) startSend() *bulkBatch {
	batch := &bulkBatch{done: make(chan struct{}), models: make([]*envelopeModel, s.rowCount)}
	s.run.startTask(s.run.writeWorkers, func(ctx context.Context) {
		defer close(batch.done)
		shared := s.run.newModel(0)
		request := client.BulkRequest{IdempotencyKey: shared.getIdempotencyKey(0), Title: shared.title, Documents: []client.File{s.document.GetReference()}}
		for range s.rowCount {
			request.Rows = append(request.Rows, client.BulkRow{Parties: envelopeParties, ExpiresAt: WorkloadBulk.sampleExpiryTime()})
		}
		s.run.measureBulkSend(ctx, request, func(row client.BulkResult) error {
			model := &envelopeModel{title: request.Title}
			batch.models[row.RowIndex] = model
			s.run.retainForAudit(model)
			return model.checkReceipt(model.addRequest(client.StepCreate, "", request.Documents), row.Receipt)
		})
	})
	return batch
}
