package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// maxBufferedPageSize is the stored size above which a list page is streamed.
const maxBufferedPageSize = 1 << 20

func (c *call) listEnvelopes() error {
	query, err := parseListQuery(c.request.RawQuery)
	if err != nil {
		return err
	}
	page, err := c.Store.ListEnvelopes(c.ctx, c.identity.Tenant, query)
	if err != nil {
		return err
	}
	size := 0
	for _, item := range page.Items {
		size += item.Summary.SizeVT()
	}
	if size > maxBufferedPageSize {
		memory := responseMemory{call: c}
		if err := memory.raiseCharge(int64(size) + computeChunkMemory(maxJSONLength)); err != nil {
			return err
		}
		c.streamAppended(http.StatusOK, func(buffer []byte, flush func([]byte) []byte) []byte { return appendListPage(buffer, page, flush) })
		return nil
	}
	return c.writePage(size, func() ([]byte, error) { return appendListPage(make([]byte, 0, size), page, keepBuffer), nil })
}

func appendListPage(buffer []byte, page storeapi.ListPage, flush func([]byte) []byte) []byte {
	buffer = append(buffer, `{"envelopes":[`...)
	for index, item := range page.Items {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = envelope.StreamSummaryJSON(buffer, item.EnvelopeID, item.Summary, flush)
	}
	buffer = strconv.AppendBool(append(buffer, `],"complete":`...), page.IsComplete)
	if page.NextCursor != "" {
		buffer = append(append(append(buffer, `,"next_cursor":"`...), page.NextCursor...), '"')
	}
	return append(buffer, '}')
}

// writePage charges minSize before encodeBody runs, and the rest afterwards.
func (c *call) writePage(minSize int, encodeBody func() ([]byte, error)) error {
	memory := responseMemory{call: c}
	if err := memory.raiseCharge(int64(minSize)); err != nil {
		return err
	}
	body, err := encodeBody()
	if err != nil {
		return fmt.Errorf("encode a page: %w", err)
	}
	body = append(body, '\n')
	if err := memory.raiseCharge(int64(cap(body))); err != nil {
		return err
	}
	c.writeResponse(http.StatusOK, contentTypeJSON, body)
	return nil
}

func (c *call) listEvents() error { return c.writeEventPage(c.request.RawQuery) }

// listEventsByForm takes the parameters from the body, because a cursor can exceed a proxy's limit for a request line.
func (c *call) listEventsByForm() error {
	if c.request.RawQuery != "" {
		return problem.Errorf(problem.InvalidRequest, "POST %s takes its parameters as a form in the body, but has the query %.80q", eventsPattern, c.request.RawQuery)
	}
	form, err := c.readJSONBody(int64(computeHeaderLimit(c.ShardCount)))
	if err != nil {
		return err
	}
	return c.writeEventPage(string(form))
}

func (c *call) writeEventPage(rawQuery string) error {
	query, err := parseFeedQuery(rawQuery)
	if err != nil {
		return err
	}
	if query.Wait > 0 {
		// A long poll exchanges its slot among the requests for one of its own budget.
		c.releaseReservations()
		if err := c.reserveSlot(c.slots.polls); err != nil {
			return err
		}
		query.StopWaiting = c.http.GetStopping()
		// A client that has only half-closed its connection still reads the page, so c.ctx stays valid.
		disconnected := make(chan struct{})
		query.Disconnected, c.trace.isLongRunning = disconnected, true
		c.exchange.WatchDisconnect(func() { close(disconnected) })
	}
	page, err := c.Store.ReadFeed(c.ctx, c.identity.Tenant, query)
	if err != nil {
		return err
	}
	size := 0
	for index := range page.Events {
		size += page.Events[index].CountIDBytes()
	}
	return c.writePage(size, func() ([]byte, error) { return json.Marshal(page) })
}
