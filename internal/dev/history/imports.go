package history

import (
	"errors"
	"time"

	"serafin.example/store/client"
)

// All imports state the same source and times.
const importSource = "history check"

var (
	importCreateTime = time.Date(2021, 3, 1, 9, 0, 0, 0, time.UTC)
	importEndTime    = importCreateTime.Add(time.Hour)
)

// IsImport reports an attempt of an import, whose Kind is Create.
func (o *Operation) IsImport() bool { return o.Request != nil && o.Request.Type == client.StepImport }

func (r *Request) buildImportPayload() client.ImportRequest {
	payload := client.ImportRequest{
		Source: importSource, ExternalID: r.ID, Status: r.ImportStatus, CreatedAt: importCreateTime, EndedAt: importEndTime,
		Title: envelopeTitle, Documents: r.listFiles(), Metadata: r.getMetadata(),
	}
	for _, party := range r.Parties {
		payload.Parties = append(payload.Parties, client.ImportParty{Party: party})
	}
	return payload
}

// verifyImport checks the members that no other check compares with the request.
func verifyImport(record *client.Record) error {
	if stated := record.Import; stated != nil && (stated.Source != importSource || !stated.CreatedAt.Equal(importCreateTime) || !stated.EndedAt.Equal(importEndTime)) {
		return errors.New("the import has another source or other times than its request")
	}
	return nil
}
