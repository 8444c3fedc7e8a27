package api

import (
	"net/http"
	"strconv"

	"serafin.example/store/internal/envelope"
)

func (c *call) listEnvelopes() error {
	query, err := parseListQuery(c.request.RawQuery)
	if err != nil {
		return err
	}
	page, err := c.Store.ListEnvelopes(c.ctx, c.identity.Tenant, query)
	if err != nil {
		return err
	}
	c.writeAppended(http.StatusOK, func(buffer []byte) []byte {
		buffer = append(buffer, `{"envelopes":[`...)
		for index, item := range page.Items {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			buffer = envelope.AppendSummaryJSON(buffer, item.EnvelopeID, item.Summary)
		}
		buffer = strconv.AppendBool(append(buffer, `],"complete":`...), page.IsComplete)
		if page.NextCursor != "" {
			buffer = append(append(append(buffer, `,"next_cursor":"`...), page.NextCursor...), '"')
		}
		return append(buffer, '}')
	})
	return nil
}

func (c *call) listEvents() error {
	query, err := parseFeedQuery(c.request.RawQuery)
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
	return c.writeValue(page)
}
