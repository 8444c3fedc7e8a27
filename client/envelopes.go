package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

const (
	envelopesPath           = "/v1/envelopes"
	maxIdempotencyKeyLength = 255
)

// CreateEnvelope creates an envelope. Documents with content are stored by the same request.
// An error of the request itself is a *WriteError.
func (c *Client) CreateEnvelope(ctx context.Context, request CreateRequest) (Receipt, error) {
	return c.sendWrite(ctx, envelopesPath, request.IdempotencyKey, request.IncludesRecord, &request, request.Documents)
}

// ApplyAction appends an action to an envelope. Files with content are stored by the same request.
// An error of the request itself is a *WriteError.
func (c *Client) ApplyAction(ctx context.Context, envelopeID string, request ActionRequest) (Receipt, error) {
	path, err := getEnvelopePath(envelopeID)
	if err != nil {
		return Receipt{}, err
	}
	return c.sendWrite(ctx, path+"/actions", request.IdempotencyKey, request.IncludesRecord, &request, request.Files)
}

func (c *Client) sendWrite(ctx context.Context, path, idempotencyKey string, includesRecord bool, request any, files []File) (Receipt, error) {
	idempotencyKey, err := resolveIdempotencyKey(idempotencyKey)
	if err != nil {
		return Receipt{}, err
	}
	body, err := newWriteBody(request, files)
	if err != nil {
		return Receipt{}, err
	}
	write := &call{method: http.MethodPost, path: path, idempotencyKey: idempotencyKey, body: body, fileHash: findLargestInlineFile(files), isCreate: path == envelopesPath, includesRecord: includesRecord}
	return c.sendForReceipt(ctx, write)
}

func (c *Client) sendForReceipt(ctx context.Context, write *call) (Receipt, error) {
	var receipt Receipt
	err := c.trackWrite(ctx, write, func() (err error) {
		write.outcome.reportReceiptSites()
		if receipt, err = sendForJSON[Receipt](ctx, c, write); err != nil {
			return err
		}
		if write.isCreate && receipt.Durability == SingleSite {
			write.outcome.addReceiptSite(write.site)
		}
		return c.acceptReceipt(receipt)
	})
	if err != nil {
		return Receipt{}, err
	}
	return receipt, nil
}

func (c *Client) acceptReceipt(receipt Receipt) error {
	if receipt.EnvelopeID == "" || receipt.Version < 1 {
		return newVerificationError("receipt has envelope_id %q and version %d", receipt.EnvelopeID, receipt.Version)
	}
	c.versions.raiseVersion(receipt.EnvelopeID, receipt.Version)
	if receipt.Record == nil {
		return nil
	}
	if steps := receipt.Record.Steps; len(steps) < receipt.Version || steps[receipt.Version-1].Hash != receipt.StepHash {
		return newVerificationError("the receipt's record has no step with version %d and hash %s", receipt.Version, receipt.StepHash)
	}
	return c.acceptRecord(receipt.Record, receipt.EnvelopeID, receipt.Version)
}

func (c *Client) acceptRecord(record *Record, envelopeID string, minVersion int) error {
	if record.ID != envelopeID || record.Version < minVersion {
		return newVerificationError("record has id %q and version %d, expected %q and at least %d", record.ID, record.Version, envelopeID, minVersion)
	}
	c.versions.raiseVersion(envelopeID, record.Version)
	return nil
}

// GetEnvelope returns a record that is no older than any version this Client remembers. It does not
// verify the hash chain or the seal; Record.Verify does.
func (c *Client) GetEnvelope(ctx context.Context, envelopeID string) (*Record, error) {
	return c.GetEnvelopeAtLeast(ctx, envelopeID, 0)
}

// GetEnvelopeAtLeast is GetEnvelope with a minimum version that was learned elsewhere.
func (c *Client) GetEnvelopeAtLeast(ctx context.Context, envelopeID string, minVersion int) (*Record, error) {
	return c.readRecord(ctx, envelopeID, minVersion, "")
}

// GetSessionEnvelope is GetEnvelopeAtLeast without a round trip between the sites. The record may lack another client's
// step after that version. If minVersion is 0 and this Client remembers no receipt or record, the read is fresh.
func (c *Client) GetSessionEnvelope(ctx context.Context, envelopeID string, minVersion int) (*Record, error) {
	return c.readRecord(ctx, envelopeID, minVersion, "consistency=session&")
}

// readRecord sends queryPrefix only with a minimum version.
func (c *Client) readRecord(ctx context.Context, envelopeID string, minVersion int, queryPrefix string) (*Record, error) {
	path, err := getEnvelopePath(envelopeID)
	if err != nil {
		return nil, err
	}
	var record *Record
	request := &call{method: http.MethodGet, path: path, handleResponse: func(response *http.Response) error {
		data, err := readBody(response)
		if err == nil {
			record, err = parseOwnedRecord(data)
		}
		return err
	}}
	if minVersion = max(minVersion, c.versions.getVersion(envelopeID)); minVersion == 0 {
		queryPrefix = "" // An event may be older than a version that this Client has forgotten.
	}
	if minVersion = max(minVersion, c.pageVersions.getVersion(envelopeID)); minVersion > 0 {
		request.query = queryPrefix + "min_version=" + strconv.Itoa(minVersion)
	}
	if err := c.send(ctx, request); err != nil {
		return nil, err
	}
	if err := c.acceptRecord(record, envelopeID, minVersion); err != nil {
		return nil, err
	}
	return record, nil
}

// PurgeEnvelope deletes a terminal envelope and releases its files. The error is a *WriteError if an attempt may have
// taken effect, or still may: a delayed attempt also deletes an envelope that becomes terminal after the call.
func (c *Client) PurgeEnvelope(ctx context.Context, envelopeID string) error {
	path, err := getEnvelopePath(envelopeID)
	if err != nil {
		return err
	}
	return c.sendUnkeyedWrite(ctx, &call{method: http.MethodDelete, path: path})
}

func getEnvelopePath(envelopeID string) (string, error) {
	if strings.Trim(envelopeID, ".") == "" || strings.Contains(envelopeID, "/") {
		return "", fmt.Errorf("envelope id %q is not a path segment", envelopeID)
	}
	return envelopesPath + "/" + envelopeID, nil
}

// resolveIdempotencyKey returns key if it is a valid header value, or a random key if it is empty.
func resolveIdempotencyKey(key string) (string, error) {
	if key == "" {
		return rand.Text(), nil
	}
	if len([]rune(key)) > maxIdempotencyKeyLength || !isHeaderValue(key) {
		return "", fmt.Errorf("idempotency key %q must have at most %d characters, no control characters and no outer spaces", key, maxIdempotencyKeyLength)
	}
	return key, nil
}

func isHeaderValue(text string) bool {
	return strings.Trim(text, " ") == text && !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r == 0x7f })
}
