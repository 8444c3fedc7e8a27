package api

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

func newMetadataJSON(keyPrefix string, entryCount int) string {
	var entries []string
	for index := range entryCount {
		entries = append(entries, fmt.Sprintf(`"%s%d":""`, keyPrefix, index))
	}
	return `"metadata":{` + strings.Join(entries, ",") + `}`
}

func TestParseCreateErrors(t *testing.T) {
	for body, expected := range map[string]string{
		``:                                   "invalid_request: body is empty",
		`null`:                               "invalid_request: body is null; expected an object",
		`[]`:                                 "invalid_request: body is an array",
		`{"title":"a"`:                       "invalid_request: body is invalid JSON at byte 12",
		`{"title":"a",}`:                     "invalid_request: body is invalid JSON",
		`{"parties":[{"id":"a"},]}`:          "invalid_request: body is invalid JSON",
		`{} {}`:                              `invalid_request: body has the trailing data "{}"`,
		`{"title":"a","\u0074itle":"b"}`:     `in "/title": duplicate`,
		`{"metadata":{"k":"a","k":"b"}}`:     `in "/metadata/k": duplicate`,
		"{\"title\":\"\xff\"}":               `in "/title": invalid UTF-8`,
		`{"title":"\ud800 "}`:                `in "/title": invalid surrogate pair`,
		`{"Title":"a"}`:                      "invalid_request: Title is an unknown member",
		`{"title":7}`:                        "invalid_request: title is 7; expected a string",
		`{"parties":{}}`:                     "invalid_request: parties is an object; expected an array",
		`{"parties":[null]}`:                 "invalid_request: parties[0] is null",
		`{"parties":[{},{"role":"owner"}]}`:  `invalid_request: parties[1].role is "owner"`,
		`{"parties":[{"order":"1"}]}`:        `invalid_request: parties[0].order is "1"; expected an integer`,
		`{"parties":[{"order":-1}]}`:         "invalid_request: parties[0].order is -1",
		`{"parties":[{"order":1.5}]}`:        "invalid_request: parties[0].order is 1.5",
		`{"parties":[{"order":4294967296}]}`: "invalid_request: parties[0].order is 4294967296",
		`{"parties":[{"status":"signed"}]}`:  "invalid_request: parties[0].status is an unknown member",
		`{"documents":[{"name":"a"}]}`:       "invalid_request: documents[0] lacks the required member sha256",
		`{"documents":[{"sha256":"abc"}]}`:   `invalid_request: documents[0].sha256 is invalid: "abc"`,
		`{"metadata":{"0":true}}`:            "invalid_request: metadata.0 is true; expected a string",
		`{}`:                                 "invalid_request: parties has no entry",

		`{` + newMetadataJSON("k", 51) + `}`:                 "too_large: metadata.k50 exceeds the limit of 50",
		`{"parties":[` + strings.Repeat(`{},`, 100) + `{}]}`: "too_large: parties[100] exceeds the limit of 100",
	} {
		_, err := parseCreate([]byte(body))
		require.ErrorContains(t, err, expected, body)
	}
}

func TestParseActionErrors(t *testing.T) {
	for body, expected := range map[string]string{
		`{}`:                                    "type is required",
		`{"type":"create"}`:                     `type is "create"`,
		`{"type":""}`:                           `type is ""`,
		`{"type":"void","title":"a"}`:           "title is an unknown member",
		`{"type":"void","expected_version":-1}`: "expected_version is -1",
	} {
		_, err := parseAction([]byte(body))
		require.ErrorContains(t, err, "invalid_request: "+expected)
	}
}

func TestParseBulkSendLimits(t *testing.T) {
	const parties = `"parties":[{"id":"p1"}]`
	newBody := func(shared, row string) string { return `{` + shared + `,` + newBulkJSON(`{`+row+`}`, 1)[1:] }
	halfLimit := strings.Repeat("x", maxJSONLength/2)
	for _, test := range []struct{ body, expected string }{
		{newBulkJSON(`{`+parties+`}`, storeapi.MaxBulkRowCount), ""},
		{newBulkJSON(`{`+parties+`}`, storeapi.MaxBulkRowCount+1), "too_large: rows[100000]"},
		{newBulkJSON(``, 1), "invalid_request: rows is empty"},
		{newBulkJSON(`{`+parties+`},{}`, 1), "invalid_request: rows[1].parties has no entry"},
		{newBulkJSON(`{"title":"a"}`, 1), "invalid_request: rows[0].title is an unknown member"},
		{`{"rows":[{` + parties + `}]}`, "invalid_request: documents is empty"},
		{newBody(newMetadataJSON("a", 50), parties+`,`+newMetadataJSON("a", 50)), ""},
		{newBody(newMetadataJSON("a", 50), parties+`,`+newMetadataJSON("b", 1)), "too_large: rows[0] merged with the request: metadata has 51"},
		{newBody(`"title":"`+halfLimit+`"`, `"parties":[{"id":"p1","name":"`+halfLimit+`"}]`), "too_large: rows[0] merged with the request has"},
	} {
		if _, err := parseBulkSend([]byte(test.body)); test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
}

func TestEquivalentBodiesParseEqually(t *testing.T) {
	expected, err := parseCreate([]byte(`{"parties":[{"id":"p1"}],"documents":[{"sha256":"` + documentHash + `"}],"metadata":{"a":"1","b":"2"}}`))
	require.NoError(t, err)
	for _, party := range []string{`"role":null,"order":null,"name":null,"email":null`, `"role":"signer","order":1.0e0`} {
		actual, err := parseCreate([]byte(` { "metadata" : {"b":"2","\u0061":"1"}, "title":null,
			"documents":[{"name":null,"sha256":"` + strings.ToUpper(documentHash) + `"}], "parties":[{` + party + `,"id":"\u00701"}] } `))
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual))
	}
	action, err := parseAction([]byte(`{"type":"void","party_id":null,"files":null,"metadata":null,"expected_version":null}`))
	require.NoError(t, err)
	require.Nil(t, action.ExpectedVersion)
}

var (
	fullCreateJSON = `{"title":"Lease","parties":[{"id":"p1","name":"Name","email":"Email","role":"signer","order":0},{"id":"p2"}],` +
		`"documents":[{"name":"lease.pdf","sha256":"` + documentHash + `"}],"metadata":{"key":"value"}}`
	fullActionJSON = `{"type":"sign","party_id":"p1","files":[{"name":"signature.png","sha256":"` + documentHash + `"}],` +
		`"expected_version":0,"metadata":{"ip":"192.0.2.1"}}`
	fullBulkJSON = `{"title":"Policy","documents":[{"name":"policy.pdf","sha256":"` + documentHash + `"}],"metadata":{"key":"value"},` +
		`"rows":[{"parties":[{"id":"p1"}],"metadata":{"row":"0"}},{"parties":[{"id":"p2"}]}]}`
)

// parseSharedRequest adapts parseBulkSend to requestParser.
func parseSharedRequest(data []byte) (*envelope.Request, error) {
	bulk, err := parseBulkSend(data)
	if err != nil {
		return nil, err
	}
	return bulk.shared, nil
}

// Stored steps contain these digests. If this test fails, change the code, not the constants.
func TestFingerprintsAreStableAndDistinct(t *testing.T) {
	for _, test := range []struct {
		parse          requestParser
		body, expected string
		replacements   map[string]string
	}{
		{parseCreate, fullCreateJSON, "8e9b9af1884f4214f9ebba29451defc9", map[string]string{
			"Lease": "x", "p1": "x", "Name": "x", "Email": "x", "signer": "cc", `"order":0`: `"order":1`, "lease.pdf": "x",
			documentHash: computeHash(""), "key": "x", "value": "x", `"key":"value"`: `"keyv":"alue"`,
		}},
		{parseAction, fullActionJSON, "13c67ff2bea6b2e2fd4a72800b573f74", map[string]string{`"sign"`: `"view"`, "p1": "x", `:0,`: `:null,`, `n":0`: `n":1`}},
		{parseSharedRequest, fullBulkJSON, "765c3a73f5bda71336597b85bbe22b31", map[string]string{"Policy": "x", "value": "x", `"0"`: `"1"`, "p2": "x"}},
	} {
		request, err := test.parse([]byte(test.body))
		require.NoError(t, err)
		require.Equal(t, test.expected, hex.EncodeToString(request.Fingerprint))
		for original, replacement := range test.replacements {
			changed, err := test.parse([]byte(strings.Replace(test.body, original, replacement, 1)))
			require.NoError(t, err)
			require.NotEqual(t, request.Fingerprint, changed.Fingerprint, original)
		}
	}
	var request envelope.Request
	setIdempotencyKey(&request, "key")
	require.Equal(t, computeHash("serafin request id v1\x00key")[:32], hex.EncodeToString(request.RequestId))
}
