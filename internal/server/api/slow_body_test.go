package api

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/flow/admission"
)

// delayedExchange calls waitForBody before each read. Like HTTP/2, it returns io.EOF only after the last bytes.
type delayedExchange struct {
	*memoryExchange
	waitForBody func()
}

func (e delayedExchange) ReadBody(buffer []byte) (int, error) {
	e.waitForBody()
	return e.memoryExchange.ReadBody(buffer)
}

// Ticket.FinishBody takes the permit back, and restarts the latency by which other tenants are throttled.
func TestSlowBodyEndsWithItsLastByte(t *testing.T) {
	const viewJSON = `{"type": "view", "party_id": "p1"}`
	for name, view := range map[string]testRequest{
		"JSON":      {body: viewJSON},
		"multipart": {body: encodeMultipart(testPart{"request", viewJSON}), headers: multipartHeaders},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			view.method, view.path = http.MethodPost, f.startServer().createEnvelope()+"/actions"
			f.options.Admission = admission.NewController(admission.MaxMemoryBudget)
			hasPermit := func() bool { return f.options.Admission.GetStates()[admission.CauseProcessing].Used > 0 }
			var hadPermitInStore bool
			f.store.intercept = func(context.Context) error {
				hadPermitInStore = hasPermit()
				return nil
			}
			exchange := delayedExchange{f.newMemoryExchange(view), sync.OnceFunc(func() {
				require.Eventually(t, func() bool { return !hasPermit() }, testDeadline, time.Millisecond)
			})}
			exchange.body.Reset(view.body)
			newServer(f.options, f.limits).serveExchange(exchange)
			require.Equal(t, http.StatusOK, exchange.status)
			require.True(t, hadPermitInStore)
		})
	}
}
