package api

import (
	"encoding/hex"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const bulkVoidPattern = bulkSendsPattern + "/{id}/void"

func (c *call) voidBulkSend() error {
	id, err := hex.DecodeString(c.pathValue)
	if err != nil || len(id) != digestLength {
		return problem.Errorf(problem.InvalidRequest, "bulk_send_id is %.80q; expected the value from a receipt of the bulk send", c.pathValue)
	}
	query := newQueryParser(c.request.RawQuery, "cursor")
	if query.err != nil {
		return query.err
	}
	if err := c.reserveSlot(c.slots.bulkSends); err != nil {
		return err
	}
	data, err := c.readJSONBody(maxJSONLength)
	if err != nil {
		return err
	}
	request, err := parseBulkVoid(data)
	if err != nil {
		return err
	}
	report, err := c.Store.VoidBulkSend(c.ctx, c.identity.Tenant, storeapi.BulkVoid{
		BulkSendID: id, Request: request, Cursor: query.values.Get("cursor"), CheckClient: c.refuseAbandonedRequest,
	})
	if err != nil {
		return err
	}
	return c.writeValue(report)
}

// parseBulkVoid accepts an empty body. The request needs no idempotency key, because an envelope accepts only one void.
func parseBulkVoid(data []byte) (*envelope.Request, error) {
	if len(data) == 0 {
		data = []byte("{}")
	}
	request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_VOID, IsBulk: true}
	setIdempotencyKey(request, "")
	return parseRequest(data, request, func(d *decoder, name []byte) {
		if string(name) != "metadata" {
			d.rejectMember("metadata")
		}
		request.Metadata = d.readMetadata()
	})
}
