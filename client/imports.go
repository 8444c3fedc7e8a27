package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const importsPath = "/v1/imports"

// StepImport is the only step of an envelope that ended in another system.
const StepImport StepType = "import"

// ImportRequest describes an envelope that ended in another system.
type ImportRequest struct {
	// IdempotencyKey is normally empty. Source and ExternalID then identify the import, across calls and processes.
	IdempotencyKey string `json:"-"`
	// IncludesRecord asks for Receipt.Record.
	IncludesRecord bool `json:"-"`
	// Source names the original system, and ExternalID is the envelope's id there.
	Source     string `json:"source"`
	ExternalID string `json:"external_id,omitzero"`
	// Status must be terminal.
	Status    EnvelopeStatus    `json:"status,omitzero"`
	CreatedAt time.Time         `json:"created_at,omitzero"`
	EndedAt   time.Time         `json:"ended_at,omitzero"`
	Title     string            `json:"title"`
	Parties   []ImportParty     `json:"parties"`
	Documents []File            `json:"documents"`
	Metadata  map[string]string `json:"metadata,omitempty"`
}

// ImportParty is a party in an ImportRequest.
type ImportParty struct {
	Party
	// Status defaults to PartyCopied for RoleCC, else to PartySigned or PartyApproved in a completed envelope, else to PartyWaiting.
	Status PartyStatus `json:"status,omitzero"`
	// ActedAt, unless zero, is when the party signed, approved or declined.
	ActedAt time.Time `json:"acted_at,omitzero"`
}

// Import is what the importer has stated about an envelope. The store has witnessed none of it.
type Import struct {
	Source    string         `json:"source"`
	Status    EnvelopeStatus `json:"status"`
	CreatedAt time.Time      `json:"created_at"`
	EndedAt   time.Time      `json:"ended_at"`
	// Parties has one element for each party, in the same order.
	Parties []PartyOutcome `json:"parties"`
}

// PartyOutcome is what a party did in the original system.
type PartyOutcome struct {
	ID      string      `json:"id"`
	Status  PartyStatus `json:"status"`
	ActedAt time.Time   `json:"acted_at,omitzero"`
}

// ImportEnvelope stores an envelope that ended in another system, and needs the scope import. Documents with content are stored by
// the same request. A repeat returns the first receipt, or CodeIdempotencyKeyReused if its content differs.
// An error of the request itself is a *WriteError.
func (c *Client) ImportEnvelope(ctx context.Context, request ImportRequest) (Receipt, error) {
	write, err := newImportCall(importsPath, &request, request.Documents)
	if err != nil {
		return Receipt{}, err
	}
	write.isCreate, write.includesRecord = true, request.IncludesRecord
	write.identity = cmp.Or(request.IdempotencyKey, "\x00"+strconv.Quote(request.Source)+request.ExternalID)
	return c.sendForReceipt(ctx, write)
}

// CheckImport validates request, sends no file and changes nothing. It returns the receipt if the envelope is already imported,
// and nil if the answering site does not know it. It checks neither the existence of the documents nor the quota.
func (c *Client) CheckImport(ctx context.Context, request ImportRequest) (*Receipt, error) {
	preview, err := c.PreviewImport(ctx, request)
	return preview.Receipt, err
}

// ImportPreview is the answer to the dry run of an import.
type ImportPreview struct {
	// Receipt is nil if the answering site does not know the import.
	Receipt *Receipt `json:"receipt"`
	// Fingerprint is then equal for two requests that the store takes for the same content. Nodes of release 0.3 omit it.
	Fingerprint string `json:"fingerprint"`
}

// PreviewImport is CheckImport with the whole answer.
func (c *Client) PreviewImport(ctx context.Context, request ImportRequest) (ImportPreview, error) {
	check, err := newImportCall(importsPath+"/dry-run", &request, nil)
	if err != nil {
		return ImportPreview{}, err
	}
	check.requiredMember = "imported"
	return sendForJSON[ImportPreview](ctx, c, check)
}

func newImportCall(path string, request *ImportRequest, files []File) (*call, error) {
	if request.IdempotencyKey != "" {
		if _, err := resolveIdempotencyKey(request.IdempotencyKey); err != nil {
			return nil, err
		}
	}
	body, err := newWriteBody(request, files)
	return &call{method: http.MethodPost, path: path, idempotencyKey: request.IdempotencyKey, body: body, fileHash: findLargestInlineFile(files)}, err
}

func (i *Import) isEqual(other *Import) bool {
	if i == nil || other == nil {
		return i == other
	}
	return i.Source == other.Source && i.Status == other.Status && i.CreatedAt.Equal(other.CreatedAt) && i.EndedAt.Equal(other.EndedAt) &&
		slices.EqualFunc(i.Parties, other.Parties, func(a, b PartyOutcome) bool {
			return a.ID == b.ID && a.Status == b.Status && a.ActedAt.Equal(b.ActedAt)
		})
}

// verifyImportedFields is the rest of verifyFields for a record whose first step has type import.
func (r *Record) verifyImportedFields() error {
	step := &r.Steps[0]
	switch {
	case step.Import == nil || len(r.Steps) > 1 || len(step.Import.Parties) != len(step.Parties):
		return newVerificationError("an import must be the only step, and state the status of each party")
	case r.Status != step.Import.Status || r.Status == StatusSent || r.Status == StatusAwaitingSeal:
		return newVerificationError("status is %q, but the import has %q; expected the same terminal status", r.Status, step.Import.Status)
	case len(r.Parties) != len(step.Parties):
		return newVerificationError("parties differ from step 1")
	}
	for index, party := range r.Parties {
		if outcome := step.Import.Parties[index]; party.Party != step.Parties[index] || party.ID != outcome.ID || party.Status != outcome.Status {
			return newVerificationError("party %q differs from step 1", party.ID)
		}
	}
	return nil
}
