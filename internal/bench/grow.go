package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"serafin.example/store/client"
)

const (
	maxMetadataEntryCount = 50
	metadataValueSize     = 1000
)

// GrowOptions describes large envelopes.
type GrowOptions struct {
	EnvelopeCount, StepCount, FileCount int
	// MetadataCount is the number of metadata entries of each view. Each has about 1 KB.
	MetadataCount int
}

// RunGrow creates large open envelopes for the first tenant, on which RunQueries can then work.
func RunGrow(ctx context.Context, options Options, grow GrowOptions) (*Result, error) {
	if err := errors.Join(
		checkRange("envelopes", grow.EnvelopeCount, 1, 1_000_000), checkRange("steps", grow.StepCount, 1, maxHotSteps),
		checkRange("files", grow.FileCount, 1, maxFilesPerEnvelope), checkRange("metadata", grow.MetadataCount, 0, maxMetadataEntryCount),
	); err != nil {
		return nil, err
	}
	g, err := newGenerator(ctx, options)
	if err != nil {
		return nil, err
	}
	defer g.closeConnections()
	envelopeIDs := make([]string, grow.EnvelopeCount)
	err = runWorkers(ctx, grow.EnvelopeCount, setUpWorkerCount, func(index int) error {
		request := client.CreateRequest{Title: g.newTitle(), Parties: envelopeParties}
		for fileIndex := range grow.FileCount {
			request.Documents = append(request.Documents, g.files.newFile(fmt.Sprintf("page-%d.pdf", fileIndex)))
		}
		receipt, err := g.retryingClients[0].CreateEnvelope(ctx, request)
		envelopeIDs[index] = receipt.EnvelopeID
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create an envelope: %w", err)
	}
	metadata := map[string]string{}
	for index := range grow.MetadataCount {
		metadata[fmt.Sprint("key", index)] = strings.Repeat("x", metadataValueSize)
	}
	return g.measureClosedLoop(ctx, "grow", func() error {
		return runWorkers(ctx, grow.EnvelopeCount*(grow.StepCount-1), options.Concurrency, func(index int) error {
			g.measureNow(classView, 0, func(api *client.Client) outcome {
				return sendView(ctx, api, envelopeIDs[index%grow.EnvelopeCount], metadata)
			})
			return nil
		})
	})
}

// sendView views an envelope of which the generator has no model.
func sendView(ctx context.Context, api *client.Client, id string, metadata map[string]string) outcome {
	ctx, stages := captureStages(ctx)
	receipt, err := api.ApplyAction(ctx, id, client.ActionRequest{Type: client.StepView, PartyID: envelopeParties[0].ID, Metadata: metadata})
	if err == nil {
		err = checkDurability(receipt.Durability)
	}
	return outcome{endTime: time.Now(), err: err, stages: stages, isSingleSite: receipt.Durability == client.SingleSite}.addEnvelopeID(id)
}
