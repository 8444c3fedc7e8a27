package api

import (
	"encoding/hex"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

var fullImportJSON = `{"source":"OldSign","external_id":"4711","status":"declined","created_at":"2021-03-01T10:00:00+01:00","ended_at":"2021-03-04T17:00:00Z",` +
	`"title":"Lease","metadata":{"unit":"4B"},"documents":[{"name":"lease.pdf","sha256":"` + documentHash + `"}],"parties":[` +
	`{"id":"p1","name":"Ada","email":"ada@example.com","status":"signed","acted_at":"2021-03-02T08:00:00Z"},` +
	`{"id":"p2","role":"approver","order":2,"status":"declined"},{"id":"p3","order":3},{"id":"p4","role":"cc"}]}`

func replaceInImport(t *testing.T, old, replacement string) []byte {
	require.Contains(t, fullImportJSON, old)
	return []byte(strings.Replace(fullImportJSON, old, replacement, 1))
}

func TestInvalidImportNamesItsMember(t *testing.T) {
	for _, test := range []struct{ old, replacement, expectedDetail string }{
		{`"source":"OldSign",`, ``, `source is ""`},
		{`OldSign`, strings.Repeat("x", 256), `1 to 255 characters`},
		{`"external_id":"4711",`, ``, `external_id is required`},
		{`4711`, `4711 `, `external_id "4711 " starts or ends with white space`},
		{`"status":"declined",`, ``, `status is required`},
		{`"declined"`, `"sent"`, `status is "sent"`},
		{`"declined"`, `"awaiting_seal"`, `only a finished envelope`},
		{`"declined"`, `"completed"`, `parties[1].status is "declined"; expected one of ["approved"]`},
		{`"declined"`, `"voided"`, `parties[1].status is "declined"`},
		{`"signed"`, `"approved"`, `parties[0].status is "approved"`},
		{`"signed"`, `"pending"`, `parties[0].status is "pending"`},
		{`"signed"`, `"waiting"`, `parties[0].acted_at is set`},
		{`"role":"cc"`, `"role":"cc","status":"signed"`, `parties[3].status is "signed"`},
		{`"2021-03-01T10:00:00+01:00"`, `null`, `created_at is required`},
		{`"2021-03-04T17:00:00Z"`, `null`, `ended_at is required`},
		{`2021-03-01T10:00:00+01:00`, `2021-03-01T10:00:00`, `expected an RFC 3339 time with a zone`},
		{`2021-03-01T10:00:00+01:00`, `1970-01-01T00:00:00Z`, `created_at is "1970`},
		{`2021-03-04`, `2021-02-04`, `before created_at 2021-03-01T09:00:00Z`},
		{`2021-03-02`, `2021-03-05`, `parties[0].acted_at is 2021-03-05T08:00:00Z`},
		{`"p2"`, `"p1"`, `a duplicate of parties[0].id`},
		{`"title"`, `"expires_at"`, `expires_at is an unknown member`},
		{documentHash, computeHash(""), `is an empty file`},
	} {
		_, err := parseImport(replaceInImport(t, test.old, test.replacement))
		require.True(t, problem.HasCode(err, problem.InvalidRequest), "%s: %v", test.replacement, err)
		require.ErrorContains(t, err, test.expectedDetail)
	}
	_, err := parseAction([]byte(`{"type":"import"}`))
	require.ErrorContains(t, err, `type is "import"`)
}

func TestImportFingerprintCoversEachStatement(t *testing.T) {
	original, err := parseImport([]byte(fullImportJSON))
	require.NoError(t, err)
	// Stored imports depend on both values.
	require.Equal(t, "009c361b5c8c190076c10356b131beca", hex.EncodeToString(original.Fingerprint))
	require.Equal(t, "import:c844f1806af38618bc5edc2263a9643fc21b964f7e573ed16e44049ead3c5f94", deriveImportKey(original))
	for _, test := range []struct {
		old, replacement string
		isEquivalent     bool
	}{
		{`10:00:00+01:00`, `09:00:00.000Z`, true}, {`"order":3`, `"order":3,"status":"waiting"`, true},
		{`OldSign`, `Other`, false}, {`10:00:00`, `10:00:01`, false}, {`17:00`, `17:01`, false}, {`08:00`, `08:01`, false},
		{`"order":3`, `"order":3,"status":"signed"`, false}, {`4B`, `4C`, false},
	} {
		changed, err := parseImport(replaceInImport(t, test.old, test.replacement))
		require.NoError(t, err)
		require.Equal(t, test.isEquivalent, string(changed.Fingerprint) == string(original.Fingerprint), test.replacement)
	}
}

func TestImportIsComparedWithTheAgreedTime(t *testing.T) {
	for name, test := range map[string]struct {
		// Both are relative to the wall clock.
		agreedOffset, endOffset time.Duration
		isCertain               bool
		expectedStatus          int
	}{
		"wall clock behind": {2 * time.Hour, time.Hour, true, http.StatusOK},
		"wall clock ahead":  {-2 * time.Hour, -time.Hour, true, http.StatusBadRequest},
		"future":            {0, time.Hour, true, http.StatusBadRequest},
		"uncertain future":  {0, time.Hour, false, http.StatusServiceUnavailable},
		"uncertain past":    {0, -time.Hour, false, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.options.ReadLatestTime = func() (time.Time, bool) { return time.Now().Add(test.agreedOffset), test.isCertain }
			f.startServer()
			body := string(replaceInImport(t, `2021-03-04T17:00:00Z`, time.Now().Add(test.endOffset).Format(time.RFC3339)))
			f.sendRequest(http.MethodPost, importDryRunPattern, body, nil).requireStatus(test.expectedStatus)
			if test.expectedStatus == http.StatusOK {
				test.expectedStatus = http.StatusCreated
			}
			response := f.sendRequest(http.MethodPost, importsPattern, body, nil)
			if response.requireStatus(test.expectedStatus); test.expectedStatus == http.StatusBadRequest {
				require.Contains(t, response.requireProblem(http.StatusBadRequest, problem.InvalidRequest).Detail, "in the future")
			}
		})
	}
}
