package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

func TestKeyOfAnImportIsReserved(t *testing.T) {
	f := newFixture(t).startServer()
	request, err := parseImport([]byte(fullImportJSON))
	require.NoError(t, err)
	header, otherImport := headers{"Idempotency-Key": deriveImportKey(request)}, strings.Replace(fullImportJSON, "4711", "4712", 1)
	for path, body := range map[string]string{
		envelopesPattern: createJSON, bulkSendsPattern: newBulkJSON(`{"parties":[{"id":"p1"}]}`, 1), importsPattern: otherImport, importDryRunPattern: otherImport,
	} {
		require.Contains(t, f.sendRequest(http.MethodPost, path, body, header).requireProblem(http.StatusBadRequest, problem.InvalidRequest).Detail, "reserved")
	}
	f.sendRequest(http.MethodPost, importsPattern, fullImportJSON, header).requireStatus(http.StatusCreated)
	f.sendRequest(http.MethodPost, envelopesPattern, createJSON, headers{"Idempotency-Key": "import:4711"}).requireStatus(http.StatusCreated)
}

func TestPaddedKeyIsRefusedOverHTTP2(t *testing.T) {
	f := newFixture(t)
	f.startTLSServer()
	for _, key := range []string{"key ", "\tkey"} {
		f.sendRequest(http.MethodPost, envelopesPattern, createJSON, headers{"Idempotency-Key": key}).requireProblem(http.StatusBadRequest, problem.InvalidRequest)
	}
}

func TestStrictForwardingYieldsToAnAttemptAtTheOtherSite(t *testing.T) {
	parseValues := func(value, triedSites string) (storeapi.PeerAttempt, error) {
		c := &call{server: &server{Options: Options{NodeName: "a1"}}}
		c.exchange = &memoryExchange{header: map[string][]byte{strictForwardingHeaderName: []byte(value), triedSiteHeaderName: []byte(triedSites)}}
		return c.parsePeerAttempt()
	}
	for values, expected := range map[[2]string]storeapi.PeerAttempt{
		{"true", "a;strict"}: storeapi.StrictForwardedAttempt, {"false", "a;strict"}: storeapi.NoPeerAttempt, {"true", "b;strict"}: storeapi.StrictPeerAttempt,
	} {
		actual, err := parseValues(values[0], values[1])
		require.NoError(t, err)
		require.Equal(t, expected, actual, values)
	}
	_, err := parseValues("yes", "a;strict")
	require.True(t, problem.HasCode(err, problem.InvalidRequest))
}

func TestTriedSiteCountsOnlyAtTheOtherSite(t *testing.T) {
	parseValue := func(value string) (storeapi.PeerAttempt, error) {
		c := &call{server: &server{Options: Options{NodeName: "a1"}}}
		c.exchange = &memoryExchange{header: map[string][]byte{triedSiteHeaderName: []byte(value)}}
		return c.parsePeerAttempt()
	}
	for value, expected := range map[string]storeapi.PeerAttempt{
		"a;strict": storeapi.NoPeerAttempt, "a,unknown;true": storeapi.NoPeerAttempt, "b;true": storeapi.UnknownPeerAttempt, "a, b; strict": storeapi.StrictPeerAttempt,
	} {
		actual, err := parseValue(value)
		require.NoError(t, err)
		require.Equal(t, expected, actual, value)
	}
	for _, value := range []string{"b", "c;true", ";true", "b;yes"} {
		_, err := parseValue(value)
		require.True(t, problem.HasCode(err, problem.InvalidRequest), value)
	}
}
