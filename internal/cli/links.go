package cli

import (
	"context"
	"fmt"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/export"
)

// linkResult is the JSON output for one file.
type linkResult struct {
	Number int         `json:"number"`
	SHA256 client.Hash `json:"sha256"`
	client.DownloadLink
}

// PrintLinks prints a download link for each file of an envelope, or for those with the given numbers.
func (s Session) PrintLinks(ctx context.Context, envelopeID string, numbers []int, options client.LinkOptions) error {
	record, err := s.Client.GetEnvelope(ctx, envelopeID)
	if err != nil {
		return err
	}
	files, err := selectFiles(record, numbers)
	if err != nil {
		return err
	}
	for result, err := range mapConcurrently(ctx, files, func(ctx context.Context, file export.File) (linkResult, error) {
		fileOptions := options
		fileOptions.Name, fileOptions.EnvelopeID = file.Name, envelopeID
		link, err := s.Client.CreateDownloadLink(ctx, file.SHA256, fileOptions)
		return linkResult{file.Number, file.SHA256, link}, err
	}) {
		if err != nil {
			return fmt.Errorf("file %d: %w", result.Number, err)
		}
		s.printResult(result, "%s", result.URL)
	}
	return s.flushResults()
}
