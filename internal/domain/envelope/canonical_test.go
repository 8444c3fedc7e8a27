package envelope

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
)

// textGenerator favors the characters at which escaping and UTF-16 order change.
var textGenerator = rapid.StringOfN(rapid.OneOf(
	rapid.SampledFrom([]rune("\x00\b\t\n\v\f\r\x1f \"\\/<&\x7f\u0080\u2028\ud7ff\ue000\ufffd\uffff\U00010000\U0010ffff")),
	rapid.Rune()), 0, 6, -1)

var metadataGenerator = rapid.MapOfN(textGenerator, textGenerator, 0, 8)

func convertMetadata(values map[string]string) (metadata []*MetadataEntry) {
	for key, value := range values {
		metadata = append(metadata, &MetadataEntry{Key: key, Value: value})
	}
	SortMetadata(metadata)
	return metadata
}

// verifyRecord checks the chain and the seal as a client would, with independent implementations of
// RFC 8785 and JWS.
func verifyRecord(t require.TestingT, recordJSON []byte) {
	var record struct {
		ID, Seal string
		Steps    []map[string]any
	}
	require.NoError(t, json.Unmarshal(recordJSON, &record))
	previousHash := ids.Hash(sha256.Sum256([]byte(record.ID))).String()
	for _, step := range record.Steps {
		require.Equal(t, previousHash, step["previous_hash"])
		previousHash = step["hash"].(string)
		delete(step, "hash")
		encoded, err := json.Marshal(step)
		require.NoError(t, err)
		canonical := jsontext.Value(encoded)
		require.NoError(t, canonical.Canonicalize())
		require.Equal(t, previousHash, ids.Hash(sha256.Sum256(canonical)).String(), "canonical form: %s", canonical)
	}
	seal, err := jose.ParseSignedCompact(record.Seal, []jose.SignatureAlgorithm{jose.EdDSA})
	require.NoError(t, err)
	require.Equal(t, testKey.KeyID, seal.Signatures[0].Protected.KeyID)
	payload, err := seal.Verify(testKey.Public())
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"envelope_id":%q,"version":%d,"step_hash":%q}`, record.ID, len(record.Steps), previousHash), string(payload))
}

func TestHashChainMatchesIndependentImplementation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		party := &Party{
			Id: "p" + textGenerator.Draw(t, "id"), Name: textGenerator.Draw(t, "name"),
			Email: textGenerator.Draw(t, "email"), Order: rapid.Uint32().Draw(t, "order"),
		}
		metadata := metadataGenerator.Draw(t, "metadata")
		create := newCreate(party)
		create.Title, create.Files[0].Name = textGenerator.Draw(t, "title"), textGenerator.Draw(t, "fileName")
		create.Metadata = convertMetadata(metadata)
		e := newTestEnvelope(t, create)
		e.appendStep(t, &Request{Type: typeSign, PartyId: party.Id, IdempotencyKey: textGenerator.Draw(t, "key")})
		verifyRecord(t, e.getRecordJSON())

		var record struct {
			Title    string
			Metadata map[string]string
		}
		require.NoError(t, json.Unmarshal(e.getRecordJSON(), &record))
		require.Equal(t, create.Title, record.Title)
		require.Equal(t, metadata, record.Metadata)
	})
}

// Stored hashes and seals depend on these bytes. If this test fails, change the code, not the file.
func TestRecordMatchesGoldenFile(t *testing.T) {
	create := newCreate(newParty("p1", Role_ROLE_SIGNER, 2), newParty("p2", Role_ROLE_APPROVER, 0), newParty("p3", Role_ROLE_CC, 1))
	create.Title, create.IdempotencyKey = "<a> & \"b\" \\ / \x00\b\t\n\f\r\x1f\x7f é\u2028😀", "create-key"
	create.Metadata = convertMetadata(map[string]string{"": "empty", "1": "", "a": "x", "\ufb33": "BMP", "😀": "supplementary"})
	e := newTestEnvelope(t, create)
	e.appendStep(t, newAction(typeView, "p3"))
	declined, voided := *e, *e
	e.appendStep(t, newAction(typeApprove, "p2"))
	e.appendStep(t, newSignAction("p1"))
	verifyRecord(t, e.getRecordJSON())
	declined.steps, voided.steps = slices.Clone(declined.steps), slices.Clone(voided.steps)
	declined.appendStep(t, newAction(typeDecline, "p2"))
	voided.appendStep(t, newAction(typeVoid, ""))

	actual := fmt.Sprintf("%s\n%s\n%s\n", e.getRecordJSON(), declined.getRecordJSON(), voided.getRecordJSON())
	expected, err := os.ReadFile("testdata/records.ndjson")
	require.NoError(t, err)
	require.Equal(t, string(expected), actual)
}

func TestCompareUTF16(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := textGenerator.Draw(t, "a"), textGenerator.Draw(t, "b")
		require.Equal(t, slices.Compare(utf16.Encode([]rune(a)), utf16.Encode([]rune(b))), compareUTF16(a, b))
	})
}

func TestAppendTime(t *testing.T) {
	const year9999Micro = 253402300799999999
	rapid.Check(t, func(t *rapid.T) {
		unixMicro := rapid.Int64Range(-1e9, year9999Micro).Draw(t, "unixMicro")
		require.Equal(t, time.UnixMicro(unixMicro).UTC().Format(`"2006-01-02T15:04:05.000000Z"`), string(appendTime(nil, unixMicro)))
	})
}

func TestAppendMergedMetadata(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, overlay := metadataGenerator.Draw(t, "base"), metadataGenerator.Draw(t, "overlay")
		merged := AppendMergedMetadata(nil, convertMetadata(base), convertMetadata(overlay))
		maps.Copy(base, overlay)
		require.Equal(t, convertMetadata(base), merged)
	})
}

func TestNewSealerRejectsUnusableKeys(t *testing.T) {
	_, err := NewSealer(testKey.Public())
	require.ErrorContains(t, err, "not a private Ed25519 key")
	_, err = NewSealer(jose.JSONWebKey{Key: testKey.Key})
	require.ErrorContains(t, err, "no kid")
}
