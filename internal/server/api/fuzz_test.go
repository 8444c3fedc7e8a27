package api

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/problem"
)

func FuzzParseJSON(f *testing.F) {
	for _, seed := range []string{fullCreateJSON, fullActionJSON, fullBulkJSON, fullImportJSON, `{"type":"void","metadata":{"\ud83d\ude00":"\u0000<"}}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, parse := range []requestParser{parseCreate, parseAction, parseImport, parseSharedRequest} {
			request, err := parse(data)
			if err != nil {
				require.True(t, problem.HasCode(err, problem.InvalidRequest) || problem.HasCode(err, problem.TooLarge), err)
				continue
			}
			equivalent, err := parse(reencodeJSON(t, data))
			require.NoError(t, err)
			require.True(t, proto.Equal(request, equivalent))
		}
		if bulk, err := parseBulkSend(data); err == nil {
			for rowIndex := range bulk.rows {
				require.Nil(t, bulk.buildRequest(rowIndex).Validate())
			}
		}
	})
}

func FuzzMultipart(f *testing.F) {
	f.Add(encodeMultipart(testPart{"request", newCreateJSON(computeHash("a"), computeHash("b"))}, testPart{content: "a"}, testPart{content: "b"}))
	fixture := newFixture(f)
	server := newServer(fixture.options, fixture.limits)
	f.Fuzz(func(t *testing.T, body string) {
		clear(fixture.store.envelopes)
		exchange := fixture.newMemoryExchange(testRequest{"POST", "/v1/envelopes", body, multipartHeaders})
		require.Contains(t, []int{201, 400, 413, 422}, exchange.runOn(server))
		require.True(t, json.Valid(exchange.output))
	})
}

func FuzzParseRange(f *testing.F) {
	for _, seed := range []string{"bytes=0-9", "bytes=-5", "bytes=5-", "bytes=0-9223372036854775807"} {
		f.Add(seed, uint32(10))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		if selected, isSatisfiable := parseRange(header, int64(size)); isSatisfiable {
			require.GreaterOrEqual(t, selected.start, int64(0))
			require.LessOrEqual(t, selected.start+selected.length, int64(size))
			require.True(t, selected.isPartial && selected.length > 0 || selected == byteRange{length: int64(size)})
		}
	})
}

// reencodeJSON returns the same value with other member order, spacing and escapes.
func reencodeJSON(t *testing.T, data []byte) []byte {
	require.True(t, json.Valid(data))
	decoder := json.NewDecoder(strings.NewReader(string(data)))
	decoder.UseNumber()
	var value any
	require.NoError(t, decoder.Decode(&value))
	encoded, err := json.MarshalIndent(value, " ", "\t")
	require.NoError(t, err)
	return encoded
}
