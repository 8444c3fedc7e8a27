package client

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

type requestHandler = func(int, http.ResponseWriter, *http.Request)

func newUnavailableHandler(reason string, isNotApplied bool) requestHandler {
	return func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(writer, `{"code":"unavailable","reason":%q,"not_applied":%t}`, reason, isNotApplied)
	}
}

// firstAttempts holds the ways in which an attempt fails. A nil handler refuses the connection.
var firstAttempts = map[string]struct {
	handle                    requestHandler
	isUnknown, mayApplyAtSite bool
}{
	"lost response":      {func(int, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, true, true},
	"timeout":            {newUnavailableHandler("timeout", false), true, true},
	"key in doubt":       {newUnavailableHandler(reasonKeyInDoubt, true), true, false},
	"fenced":             {newUnavailableHandler(reasonFenced, true), false, false},
	"refused connection": {nil, false, false},
}

func startFailingNode(t *testing.T, handle requestHandler) string {
	if handle == nil {
		return "http://127.0.0.1:0"
	}
	return startNode(t, handle).URL
}

func TestRefusalAfterAnUnansweredAttemptHasAnUnknownOutcome(t *testing.T) {
	for name, first := range firstAttempts {
		refusing := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
			writeProblem(writer, http.StatusConflict, CodeInvalidTransition)
		})
		api := newTestClient(t, Options{}, []string{startFailingNode(t, first.handle)}, []string{refusing.URL})
		_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
		require.True(t, HasCode(err, CodeInvalidTransition), err)
		writeError, _ := errors.AsType[*WriteError](err)
		require.Equal(t, first.isUnknown, writeError.IsOutcomeUnknown, name)
	}
}

func TestCreateReportsAnUnknownAttemptToTheOtherSite(t *testing.T) {
	for name, first := range firstAttempts {
		b1 := startNode(t, serveReceipt)
		_, err := newTestClient(t, Options{}, []string{startFailingNode(t, first.handle)}, []string{b1.URL}).CreateEnvelope(t.Context(), CreateRequest{})
		require.NoError(t, err)
		require.Equal(t, first.mayApplyAtSite, b1.getRequests()[0].Header.Get(otherSiteHeaderName) == "true", name)
	}
}

func TestLaterCallWithTheSameKeyReportsTheUnknownAttempt(t *testing.T) {
	a1, b1 := startNode(t, newUnavailableHandler("timeout", false)), startNode(t, serveReceipt)
	api := newTestClient(t, Options{DisableRetries: true}, []string{a1.URL}, []string{b1.URL})
	for _, attempt := range []struct{ site, key string }{{"a", "key"}, {"a", "key"}, {"b", "other"}, {"b", "key"}} {
		restricted, err := api.RestrictToSite(attempt.site)
		require.NoError(t, err)
		_, _ = restricted.CreateEnvelope(t.Context(), CreateRequest{IdempotencyKey: attempt.key})
	}
	var values []string
	for _, request := range append(a1.getRequests(), b1.getRequests()...) {
		values = append(values, request.Header.Get(otherSiteHeaderName))
	}
	require.Equal(t, []string{"", "", "", "true"}, values)
}

func TestUnknownAttemptBelongsToItsTenantAcrossTokens(t *testing.T) {
	a1, b1 := startNode(t, newUnavailableHandler("timeout", false)), startNode(t, serveReceipt)
	api, encode := newTestClient(t, Options{DisableRetries: true}, []string{a1.URL}, []string{b1.URL}), base64.RawURLEncoding.EncodeToString
	for index, attempt := range []struct{ site, tenant string }{{"a", "first"}, {"b", "second"}, {"b", "first"}} {
		token := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(fmt.Appendf(nil, `{"sub":%q,"jti":"%d"}`, attempt.tenant, index)) + ".AA"
		restricted, err := api.WithToken(token).RestrictToSite(attempt.site)
		require.NoError(t, err)
		_, _ = restricted.CreateEnvelope(t.Context(), CreateRequest{IdempotencyKey: "key"})
	}
	require.Empty(t, b1.getRequests()[0].Header.Get(otherSiteHeaderName))
	require.Equal(t, "true", b1.getRequests()[1].Header.Get(otherSiteHeaderName))
}
