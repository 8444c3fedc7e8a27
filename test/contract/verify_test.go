package contract_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"
)

var shortEscapes = map[rune]string{'"': `\"`, '\\': `\\`, '\b': `\b`, '\f': `\f`, '\n': `\n`, '\r': `\r`, '\t': `\t`}

// formatCanonicalJSON implements RFC 8785, independently of the server, for numbers below 1e21.
func formatCanonicalJSON(value any) string {
	var elements []string
	switch value := value.(type) {
	case object:
		compareUTF16 := func(left, right string) int {
			return slices.Compare(utf16.Encode([]rune(left)), utf16.Encode([]rune(right)))
		}
		for _, name := range slices.SortedFunc(maps.Keys(value), compareUTF16) {
			elements = append(elements, formatCanonicalJSON(name)+":"+formatCanonicalJSON(value[name]))
		}
		return "{" + strings.Join(elements, ",") + "}"
	case array:
		for _, element := range value {
			elements = append(elements, formatCanonicalJSON(element))
		}
		return "[" + strings.Join(elements, ",") + "]"
	case string:
		var text strings.Builder
		for _, character := range value {
			switch escape := shortEscapes[character]; {
			case escape != "":
				text.WriteString(escape)
			case character < ' ':
				fmt.Fprintf(&text, `\u%04x`, character)
			default:
				text.WriteRune(character)
			}
		}
		return `"` + text.String() + `"`
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	default:
		return string(encodeJSON(value))
	}
}

func (e endpoint) verifyRecord(t *testing.T, record object) {
	t.Helper()
	steps := record["steps"].(array)
	require.EqualValues(t, len(steps), record["version"])
	require.Contains(t, array{"a", "b"}, record["home_site"])
	previousHash := computeHash([]byte(record["id"].(string)))
	for index, element := range steps {
		step := maps.Clone(element.(object))
		require.EqualValues(t, index+1, step["version"])
		require.Equal(t, previousHash, step["previous_hash"])
		require.Contains(t, array{"a", "b"}, step["site"])
		require.True(t, strings.HasSuffix(step["time"].(string), "Z"), "time %v is not in UTC", step["time"])
		stepTime, err := time.Parse(time.RFC3339, step["time"].(string))
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), stepTime, time.Hour)
		hash := step["hash"]
		delete(step, "hash")
		previousHash = computeHash([]byte(formatCanonicalJSON(step)))
		require.Equal(t, previousHash, hash, "hash of step %d", index+1)
	}
	if record["status"] != "completed" {
		require.NotContains(t, record, "seal")
		return
	}
	e.verifySeal(t, record["seal"].(string), object{"envelope_id": record["id"], "version": record["version"], "step_hash": previousHash})
}

func (e endpoint) verifySeal(t *testing.T, seal string, expectedPayload object) {
	t.Helper()
	segments := strings.Split(seal, ".")
	require.Len(t, segments, 3)
	var header, payload object
	require.NoError(t, json.Unmarshal(decodeBase64URL(t, segments[0]), &header))
	require.NoError(t, json.Unmarshal(decodeBase64URL(t, segments[1]), &payload))
	require.Equal(t, "EdDSA", header["alg"])
	require.NotEmpty(t, header["kid"])
	require.Equal(t, expectedPayload, payload)

	keys := e.getKeys(t)
	index := slices.IndexFunc(keys, func(key any) bool { return key.(object)["kid"] == header["kid"] })
	require.NotEqual(t, -1, index, "no key has kid %v", header["kid"])
	requireMembers(t, object{"kty": "OKP", "crv": "Ed25519"}, keys[index])
	publicKey := decodeBase64URL(t, keys[index].(object)["x"].(string))
	require.True(t, ed25519.Verify(publicKey, []byte(segments[0]+"."+segments[1]), decodeBase64URL(t, segments[2])))
}

func (e endpoint) getKeys(t *testing.T) array {
	t.Helper()
	return e.send(t, newGet("/v1/keys")).requireJSON(t, 200)["keys"].(array)
}

func decodeBase64URL(t *testing.T, text string) []byte {
	t.Helper()
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	require.NoError(t, err)
	return decoded
}
