package api

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"strconv"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// requestParser is parseCreate, parseImport or parseAction.
type requestParser func(data []byte) (*envelope.Request, error)

func (c *call) createEnvelope() error { return c.submitCreate(parseCreate) }

func (c *call) submitCreate(parse requestParser) error {
	peerAttempt, err := c.parsePeerAttempt()
	if err != nil {
		return err
	}
	request, staged, err := c.readEnvelopeRequest(ids.EnvelopeKey{}, parse)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkReservedKey(request), c.refuseAbandonedCreate(request)); err != nil {
		storeapi.AbandonFiles(staged)
		return err
	}
	c.hasSubmittedWrite = true
	receipt, err := c.Store.CreateEnvelope(c.ctx, c.identity.Tenant, request, staged, storeapi.WriteOptions{PeerAttempt: peerAttempt, IncludesRecord: c.includesRecord()})
	if err != nil {
		return explainReusedKey(request, err)
	}
	c.exchange.AddHeader("Location", "/v1/envelopes/"+receipt.EnvelopeID.String())
	c.writeReceipt(http.StatusCreated, receipt)
	return nil
}

func (c *call) applyAction() error {
	key, err := c.getEnvelopeKey()
	if err != nil {
		return err
	}
	request, staged, err := c.readEnvelopeRequest(key, parseAction)
	if err != nil {
		return err
	}
	c.hasSubmittedWrite = true
	receipt, err := c.Store.ApplyAction(c.ctx, key, request, staged, storeapi.WriteOptions{IncludesRecord: c.includesRecord()})
	if err != nil {
		return err
	}
	c.writeReceipt(http.StatusOK, receipt)
	return nil
}

// includesRecord reports whether the client requests the record with its receipt, and may read it.
func (c *call) includesRecord() bool {
	return c.identity.Scopes.HasAny(auth.ScopeRead) && prefersRepresentation(c.exchange)
}

func (c *call) getEnvelope() error {
	key, err := c.getEnvelopeKey()
	if err != nil {
		return err
	}
	options, err := parseReadOptions(c.request.RawQuery)
	if err != nil {
		return err
	}
	c.cancelOnFailedInterimResponse()
	record, err := c.Store.GetEnvelope(c.ctx, key, options)
	if err != nil {
		return err
	}
	return c.writeRecord(http.StatusOK, key.GetID(), record, nil)
}

func (c *call) purgeEnvelope() error {
	key, err := c.getEnvelopeKey()
	if err != nil {
		return err
	}
	if err := c.Store.PurgeEnvelope(c.ctx, key); err != nil {
		return err
	}
	c.writeHeader(http.StatusNoContent, 0)
	return nil
}

// getEnvelopeKey treats a malformed id as an unknown one, because ids are opaque to clients.
func (c *call) getEnvelopeKey() (ids.EnvelopeKey, error) {
	id, err := ids.ParseEnvelopeID(c.pathValue)
	if err != nil {
		return ids.EnvelopeKey{}, problem.Errorf(problem.NotFound, "envelope %.80q does not exist", c.pathValue)
	}
	return ids.NewEnvelopeKey(c.identity.Tenant, id), nil
}

// readEnvelopeRequest reads a multipart body, or a JSON body under any other Content-Type.
func (c *call) readEnvelopeRequest(envelopeKey ids.EnvelopeKey, parse requestParser) (request *envelope.Request, staged []storeapi.StagedFile, err error) {
	key, err := parseIdempotencyKey(c.exchange)
	if err != nil {
		return nil, nil, err
	}
	var jsonLength int
	parseWithKey := func(data []byte) (*envelope.Request, error) {
		request, err := parse(data)
		if err == nil {
			setIdempotencyKey(request, key)
		}
		jsonLength = len(data)
		return request, err
	}
	if request, staged, err = c.readEnvelopeBody(envelopeKey, parseWithKey); err != nil {
		return nil, nil, err
	}
	if err = c.ticket.AdmitRecord(c.ctx, int64(jsonLength)); err != nil {
		storeapi.AbandonFiles(staged)
	}
	return request, staged, err
}

func (c *call) readEnvelopeBody(envelopeKey ids.EnvelopeKey, parse requestParser) (request *envelope.Request, staged []storeapi.StagedFile, err error) {
	if contentType := c.exchange.GetHeader("Content-Type"); isMultipart(contentType) {
		return c.readMultipart(contentType, envelopeKey, parse)
	}
	data, err := c.readJSONBody(maxJSONLength)
	if err == nil {
		request, err = parse(data)
	}
	return request, nil, err
}

func (c *call) writeReceipt(status int, receipt storeapi.Receipt) {
	c.hasStoredData = true
	// The write has succeeded, so a record that cannot be loaded is omitted.
	if receipt.Record != nil && c.writeRecord(status, receipt.EnvelopeID, *receipt.Record, new(receipt)) == nil {
		return
	}
	c.writeAppended(status, func(buffer []byte) []byte {
		return append(appendReceiptMembers(append(buffer, '{'), receipt), '}')
	})
}

// appendReceiptMembers appends the members without braces. None of the values needs escaping.
func appendReceiptMembers(buffer []byte, receipt storeapi.Receipt) []byte {
	buffer = append(append(buffer, `"envelope_id":"`...), receipt.EnvelopeID.String()...)
	buffer = strconv.AppendUint(append(buffer, `","version":`...), uint64(receipt.Version), 10)
	buffer = append(append(buffer, `,"status":"`...), receipt.Status.GetName()...)
	buffer = hex.AppendEncode(append(buffer, `","step_hash":"`...), receipt.StepHash[:])
	buffer = append(append(buffer, `","durability":"`...), receipt.Durability...)
	return append(buffer, '"')
}
