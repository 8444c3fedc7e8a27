package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/bulkcsv"
	"serafin.example/store/internal/inputfield"
	"serafin.example/store/internal/service"
)

// Session runs commands against a cluster.
type Session struct {
	*Printer
	Client *client.Client
}

// EnvelopeOptions holds what send and bulk-send have in common.
type EnvelopeOptions struct {
	// Request has no documents yet, and its parties lack their defaults.
	Request       client.CreateRequest
	DocumentPaths []string
	IsSequential  bool
	// AllowsPastExpiry lets a command be repeated after its expiry.
	AllowsPastExpiry bool
}

func (o EnvelopeOptions) getMinExpiryTime() time.Time {
	if o.AllowsPastExpiry {
		return time.Time{}
	}
	return time.Now()
}

// openedFiles holds local files whose content is read again for each attempt of a request.
type openedFiles struct {
	files   []client.File
	handles []*os.File
}

func openFiles(paths []string) (*openedFiles, error) {
	opened := &openedFiles{}
	for _, path := range paths {
		if err := opened.addFile(path); err != nil {
			opened.closeAll()
			return nil, err
		}
	}
	return opened, nil
}

func (o *openedFiles) addFile(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q is not a regular file", path)
	case info.Size() == 0:
		return fmt.Errorf("file %q is empty", path)
	case info.Size() > service.MaxFileSize:
		return fmt.Errorf("file %q has %d bytes; the limit is %d MiB", path, info.Size(), service.MaxFileSize>>20)
	}
	handle, err := os.Open(path)
	if err != nil {
		return err
	}
	o.handles = append(o.handles, handle)
	file, err := client.NewFileFromReader(inputfield.NormalizeText(strings.ToValidUTF8(filepath.Base(path), "_")), handle, info.Size())
	o.files = append(o.files, file)
	return err
}

func (o *openedFiles) closeAll() {
	for _, handle := range o.handles {
		_ = handle.Close() // The files were only read.
	}
}

// openDocuments returns the request with its documents. The default title is the first document's name.
func (o EnvelopeOptions) openDocuments() (client.CreateRequest, *openedFiles, error) {
	request := o.Request
	if err := bulkcsv.CheckExpiry(request.ExpiresAt, o.getMinExpiryTime()); err != nil {
		return request, nil, fmt.Errorf("--expires-at: %w", err)
	}
	documents, err := openFiles(o.DocumentPaths)
	if err != nil {
		return request, nil, err
	}
	request.Documents, request.Title = documents.files, cmp.Or(request.Title, documents.files[0].Name)
	return request, documents, nil
}

// SendEnvelope creates an envelope.
func (s Session) SendEnvelope(ctx context.Context, options EnvelopeOptions) error {
	if err := inputfield.CompleteParties(options.Request.Parties, options.IsSequential); err != nil {
		return fmt.Errorf("%w (see --signer and --party)", err)
	}
	request, documents, err := options.openDocuments()
	if err != nil {
		return err
	}
	defer documents.closeAll()
	return s.printReceipt(s.Client.CreateEnvelope(ctx, request))
}

// ApplyAction appends an action with the files at filePaths. request.PartyID may be a party's email address.
func (s Session) ApplyAction(ctx context.Context, envelopeID string, request client.ActionRequest, filePaths []string) error {
	attachments, err := openFiles(filePaths)
	if err != nil {
		return err
	}
	defer attachments.closeAll()
	request.Files = attachments.files
	if strings.Contains(request.PartyID, "@") {
		record, err := s.Client.GetEnvelope(ctx, envelopeID)
		if err != nil {
			return err
		}
		if request.PartyID, err = findPartyID(getPartiesBeforeAction(record, request.IdempotencyKey), request.PartyID); err != nil {
			return err
		}
	}
	return s.printReceipt(s.Client.ApplyAction(ctx, envelopeID, request))
}

// getPartiesBeforeAction returns the parties as the action with idempotencyKey found them, so that its repeat names
// the same party. If the record has no such action, they are the current parties.
func getPartiesBeforeAction(record *client.Record, idempotencyKey string) (parties []client.Party) {
	for _, step := range record.Steps {
		switch {
		case step.Type == client.StepCreate:
			parties = slices.Clone(step.Parties)
		case idempotencyKey != "" && step.IdempotencyKey == idempotencyKey:
			return parties
		case step.Type == client.StepReassign:
			if index := slices.IndexFunc(parties, func(party client.Party) bool { return party.ID == step.PartyID }); index >= 0 {
				parties[index].Name, parties[index].Email = step.Name, step.Email
			}
		}
	}
	return parties
}

func findPartyID(parties []client.Party, idOrEmail string) (string, error) {
	var allIDs, matchingIDs []string
	for _, party := range parties {
		if party.ID == idOrEmail {
			return party.ID, nil
		}
		if allIDs = append(allIDs, party.ID); strings.EqualFold(party.Email, idOrEmail) {
			matchingIDs = append(matchingIDs, party.ID)
		}
	}
	switch len(matchingIDs) {
	case 0:
		return "", fmt.Errorf("no party has the address %q; the party ids are %q", idOrEmail, allIDs)
	case 1:
		return matchingIDs[0], nil
	default:
		return "", fmt.Errorf("the parties %q all have the address %q; pass one of these ids", matchingIDs, idOrEmail)
	}
}

// isOutcomeUnknown reports whether a write that ended with err may have taken effect.
func isOutcomeUnknown(err error) bool {
	writeError, isSent := errors.AsType[*client.WriteError](err)
	problem, isAnswered := errors.AsType[*client.Problem](err)
	return isSent && (writeError.IsOutcomeUnknown || !isAnswered || problem.Retryable || problem.Status >= http.StatusInternalServerError)
}

// removeKey drops the idempotency key from the error of a refused write, where it is of no use.
func removeKey(err error) error {
	if writeError, ok := errors.AsType[*client.WriteError](err); ok {
		return writeError.Err
	}
	return err
}

func (s Session) printReceipt(receipt client.Receipt, err error) error {
	if isOutcomeUnknown(err) {
		return fmt.Errorf("%w\nThe write may have taken effect. Repeat the command with that key as --idempotency-key", err)
	}
	if err != nil {
		return removeKey(err)
	}
	line := fmt.Sprintf("%s  version %d  %s  %s", receipt.EnvelopeID, receipt.Version, receipt.Status, receipt.Durability)
	s.printResult(receipt, "%s", line)
	if err := s.flushResults(); err != nil {
		return fmt.Errorf("%w\nThe write has taken effect, so do not repeat it. Its receipt: %s", err, line)
	}
	return nil
}

// PurgeEnvelopes purges each envelope in turn, and stops at the first failure.
func (s Session) PurgeEnvelopes(ctx context.Context, envelopeIDs []string) error {
	for _, id := range envelopeIDs {
		if err := s.Client.PurgeEnvelope(ctx, id); err != nil {
			return fmt.Errorf("purge %s: %w", id, err)
		}
		s.printResult(map[string]any{"envelope_id": id, "purged": true}, "%s  purged", id)
	}
	return nil
}
