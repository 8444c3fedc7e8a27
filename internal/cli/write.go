package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/bulkcsv"
	"serafin.example/store/internal/cli/inputfield"
	"serafin.example/store/internal/domain/storeapi"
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
	case info.Size() > storeapi.MaxFileSize:
		return fmt.Errorf("file %q has %d bytes; the limit is %d MiB", path, info.Size(), storeapi.MaxFileSize>>20)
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
	receipt, err := s.Client.CreateEnvelope(ctx, request)
	return s.printReceipt(receipt, request.IncludesRecord, err)
}

// ApplyAction appends an action with the files at filePaths. request.PartyID may be a party's email address, unless isPartyID is set.
func (s Session) ApplyAction(ctx context.Context, envelopeID string, request client.ActionRequest, isPartyID bool, filePaths, replacedFiles []string) error {
	attachments, err := openFiles(filePaths)
	if err != nil {
		return err
	}
	defer attachments.closeAll()
	request.Files = attachments.files
	if err := setReplacedHashes(request.Files, replacedFiles); err != nil {
		return err
	}
	applyAction := s.Client.ApplyAction
	if !isPartyID && strings.Contains(request.PartyID, "@") {
		applyAction = s.applyActionByAddress
	}
	receipt, err := applyAction(ctx, envelopeID, request)
	return s.printReceipt(receipt, request.IncludesRecord, err)
}

// applyActionByAddress resolves the address in request.PartyID again whenever another step precedes the action.
func (s Session) applyActionByAddress(ctx context.Context, envelopeID string, request client.ActionRequest) (client.Receipt, error) {
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, rand.Text())
	record, err := s.Client.GetEnvelope(ctx, envelopeID)
	hasUnknownAttempt := false
	for err == nil {
		var receipt client.Receipt
		if receipt, err = s.applyActionToRecord(ctx, record, request); err == nil {
			return receipt, nil
		}
		hasUnknownAttempt = hasUnknownAttempt || isOutcomeUnknown(err)
		isRecordStale := client.HasCode(err, client.CodeVersionConflict) ||
			client.HasCode(err, client.CodeIdempotencyKeyReused) && findActionIndex(record, request.IdempotencyKey) < 0
		if !isRecordStale || request.ExpectedVersion != 0 {
			break
		}
		refusal, refusedVersion := err, record.Version
		if err = s.uploadInlineFiles(ctx, envelopeID, request.Files); err == nil {
			record, err = s.Client.GetEnvelope(ctx, envelopeID)
		}
		if err == nil && record.Version == refusedVersion {
			err = refusal // No step has intervened, so the conflict is that of a file's Replaces.
		}
	}
	if hasUnknownAttempt && !isOutcomeUnknown(err) {
		err = &client.WriteError{IdempotencyKey: request.IdempotencyKey, Err: removeKey(err), IsOutcomeUnknown: true}
	}
	return client.Receipt{}, err
}

// applyActionToRecord resolves the address in request.PartyID in record, and makes the action conditional on that version.
func (s Session) applyActionToRecord(ctx context.Context, record *client.Record, request client.ActionRequest) (receipt client.Receipt, err error) {
	if request.PartyID, err = findPartyID(getPartiesBeforeAction(record, request.IdempotencyKey), request.PartyID); err != nil {
		return receipt, err
	}
	if request.ExpectedVersion > record.Version {
		return receipt, newConflict(client.CodeVersionConflict, "expected_version is %d, but the envelope has version %d", request.ExpectedVersion, record.Version)
	}
	version, actionIndex := record.Version, findActionIndex(record, request.IdempotencyKey)
	if actionIndex >= 0 {
		version = actionIndex
	}
	conditional := request
	conditional.ExpectedVersion = cmp.Or(request.ExpectedVersion, version)
	receipt, err = s.Client.ApplyAction(ctx, record.ID, conditional)
	if actionIndex >= 0 && request.ExpectedVersion == 0 && client.HasCode(err, client.CodeIdempotencyKeyReused) {
		// A record does not show whether the repeated action had an expected_version.
		return s.Client.ApplyAction(ctx, record.ID, request)
	}
	return receipt, err
}

// findActionIndex returns the index in record.Steps of the action with idempotencyKey, or -1.
func findActionIndex(record *client.Record, idempotencyKey string) int {
	return slices.IndexFunc(record.Steps, func(step client.Step) bool {
		return step.Type != client.StepCreate && step.IdempotencyKey == idempotencyKey
	})
}

// uploadInlineFiles turns files into references, so that no transfer lies between the next read and its action.
func (s Session) uploadInlineFiles(ctx context.Context, envelopeID string, files []client.File) error {
	for index, file := range files {
		if file.Content != nil {
			if _, err := s.Client.UploadFileForEnvelope(ctx, envelopeID, file); err != nil {
				return err
			}
			files[index].Content = nil
		}
	}
	return nil
}

// newConflict returns the API's refusal for a request that is not sent, because it could become valid in transit.
func newConflict(code client.Code, format string, arguments ...any) error {
	return &client.Problem{Status: http.StatusConflict, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// recordedParty is a party at one version of its envelope.
type recordedParty struct {
	client.Party
	isReassigned bool
}

// getPartiesBeforeAction returns the parties as the action with idempotencyKey found them, so that its repeat names
// the same party. If the record has no such action, they are the current parties.
func getPartiesBeforeAction(record *client.Record, idempotencyKey string) (parties []recordedParty) {
	for _, step := range record.Steps {
		switch {
		case step.Type == client.StepCreate:
			for _, party := range step.Parties {
				parties = append(parties, recordedParty{Party: party})
			}
		case idempotencyKey != "" && step.IdempotencyKey == idempotencyKey:
			return parties
		case step.Type == client.StepReassign:
			if index := slices.IndexFunc(parties, func(party recordedParty) bool { return party.ID == step.PartyID }); index >= 0 {
				parties[index].Name, parties[index].Email, parties[index].isReassigned = step.Name, step.Email, true
			}
		}
	}
	return parties
}

// findPartyID takes an argument with "@". It counts as an id only if that cannot be the address of another person.
func findPartyID(parties []recordedParty, idOrEmail string) (string, error) {
	var allIDs, matchingIDs []string
	isOriginalID := false
	for _, party := range parties {
		isOriginalID = isOriginalID || party.ID == idOrEmail && !party.isReassigned
		if allIDs = append(allIDs, party.ID); strings.EqualFold(party.Email, idOrEmail) {
			matchingIDs = append(matchingIDs, party.ID)
		}
	}
	switch {
	case slices.Contains(matchingIDs, idOrEmail), isOriginalID && len(matchingIDs) == 0:
		return idOrEmail, nil
	case isOriginalID:
		return "", fmt.Errorf("%q is the id of one party and the address of the parties %q; pass an id with --by-id", idOrEmail, matchingIDs)
	case len(matchingIDs) == 0:
		return "", fmt.Errorf("no party has the address %q; the party ids are %q, and one with \"@\" needs --by-id", idOrEmail, allIDs)
	case len(matchingIDs) == 1:
		return matchingIDs[0], nil
	default:
		return "", fmt.Errorf("the parties %q all have the address %q; pass one of these ids, with --by-id if it has \"@\"", matchingIDs, idOrEmail)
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

func (s Session) printReceipt(receipt client.Receipt, isRecordRequested bool, err error) error {
	if isOutcomeUnknown(err) {
		return fmt.Errorf("%w\nThe write may have taken effect. Repeat the command with that key as --idempotency-key", err)
	}
	if err != nil {
		return removeKey(err)
	}
	line := fmt.Sprintf("%s  version %d  %s  %s", receipt.EnvelopeID, receipt.Version, receipt.Status, receipt.Durability)
	s.printResult(receipt, "%s", line)
	if receipt.Record != nil && !s.isJSON {
		s.printLine("")
		s.printRecord(receipt.Record)
	} else if receipt.Record == nil && isRecordRequested {
		s.printNote("The receipt has no record. Read it with: serafin get %s --min-version %d", receipt.EnvelopeID, receipt.Version)
	}
	if err := s.flushResults(); err != nil {
		return fmt.Errorf("%w\nThe write has taken effect, so do not repeat it. Its receipt: %s", err, line)
	}
	return nil
}

// PurgeEnvelopes purges each envelope in turn, and stops at the first failure.
func (s Session) PurgeEnvelopes(ctx context.Context, envelopeIDs []string) error {
	for _, id := range envelopeIDs {
		if err := s.purgeTerminalEnvelope(ctx, id); err != nil {
			return fmt.Errorf("purge %s: %w", id, err)
		}
		s.printResult(map[string]any{"envelope_id": id, "purged": true}, "%s  purged", id)
	}
	return nil
}

// purgeTerminalEnvelope sends no purge for an open envelope, because a delayed attempt would delete it once it is completed.
// A record whose file is lost cannot be read, so only the server checks its status.
func (s Session) purgeTerminalEnvelope(ctx context.Context, envelopeID string) error {
	record, err := s.Client.GetEnvelope(ctx, envelopeID)
	switch refusal, isRefused := errors.AsType[*client.Problem](err); {
	case client.HasCode(err, client.CodePurged), isRefused && refusal.Reason == string(problem.ReasonFileUnavailable):
	case err != nil:
		return err
	case record.Status == client.StatusSent || record.Status == client.StatusAwaitingSeal:
		return newConflict(client.CodeInvalidTransition, "the envelope has status %q; only a terminal envelope can be purged", record.Status)
	}
	return s.Client.PurgeEnvelope(ctx, envelopeID)
}
