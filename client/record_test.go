package client

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
)

type object = map[string]any

// readFixture returns a record that another implementation of the API hashed and sealed, and its keys.
// The record has escapes, and metadata keys whose UTF-16 order differs from their UTF-8 order.
func readFixture(t testing.TB) ([]byte, *KeySet) {
	data, err := os.ReadFile("testdata/record.json")
	require.NoError(t, err)
	keyData, err := os.ReadFile("testdata/keys.json")
	require.NoError(t, err)
	keys, err := ParseKeySet(keyData)
	require.NoError(t, err)
	return data, keys
}

func verifyJSON(data []byte, keys *KeySet) error {
	record, err := ParseRecord(data)
	if err != nil {
		return err
	}
	return record.Verify(keys)
}

func marshalJSON(t *testing.T, value any) []byte {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	return data
}

func getElement(record object, member string, index int) object {
	return record[member].([]any)[index].(object)
}

func TestRecordVerifiesAfterArchiving(t *testing.T) {
	data, keys := readFixture(t)
	require.NoError(t, verifyJSON(data, keys))
	var record Record
	require.NoError(t, json.Unmarshal(data, &record))
	require.NoError(t, verifyJSON(marshalJSON(t, record), keys))
	require.ErrorContains(t, record.Verify(nil), "not in the key set")
	require.Error(t, (&Record{}).Verify(keys))
}

func TestVerifyDetectsTampering(t *testing.T) {
	data, keys := readFixture(t)
	cases := []struct {
		expectedError string
		tamper        func(record object)
	}{
		{"step 1 has previous_hash", func(r object) { r["id"] = "other" }},
		{"version 5 and 4 steps", func(r object) { r["version"] = 5 }},
		{"step 3 has hash", func(r object) { getElement(r, "steps", 2)["metadata"] = object{"ip": "192.0.2.2"} }},
		{"step 2 has hash", func(r object) { getElement(r, "steps", 1)["unknown"] = 1 }},
		{"step 2 has hash", func(r object) { getElement(r, "steps", 1)["Hash"] = "other case" }},
		{"index 1 has version 3", func(r object) { steps := r["steps"].([]any); steps[1], steps[2] = steps[2], steps[1] }},
		{"title differs", func(r object) { r["title"] = "Other" }},
		{"metadata differs", func(r object) { r["metadata"] = object{} }},
		{"documents differ", func(r object) { getElement(r, "documents", 0)["sha256"] = Hash{} }},
		{"parties differ", func(r object) { getElement(r, "parties", 0)["email"] = "other@example.com" }},
		{`party "p1" does not follow`, func(r object) { getElement(r, "parties", 0)["status"] = "pending" }},
		{`steps lead to "completed"`, func(r object) { r["status"] = "voided" }},
		{`steps lead to "sent"`, func(r object) { r["steps"], r["version"] = r["steps"].([]any)[:3], 3 }},
		{"parse seal", func(r object) { delete(r, "seal") }},
		{"seal signature", func(r object) {
			seal := r["seal"].(string)
			r["seal"] = seal[:strings.LastIndex(seal, ".")+1] + strings.Repeat("A", 86)
		}},
	}
	for _, testCase := range cases {
		var record object
		require.NoError(t, json.Unmarshal(data, &record))
		testCase.tamper(record)
		err := verifyJSON(marshalJSON(t, record), keys)
		require.ErrorIs(t, err, ErrVerification, testCase.expectedError)
		require.ErrorContains(t, err, testCase.expectedError)
	}
	duplicate := strings.Replace(string(data), `"title":`, `"title": "Other", "title":`, 1)
	require.ErrorContains(t, verifyJSON([]byte(duplicate), keys), "duplicate")
}

// buildRecord returns a record with a valid chain. Its parties are signer s (order 1), approver a
// (order 2) and cc c. An action is "TYPE PARTY". encoding/json is canonical for these ASCII values.
func buildRecord(t *testing.T, status, partyStatuses string, actions ...string) object {
	var parties, states []object
	for index, role := range []string{"signer", "approver", "cc"} {
		id := role[:1]
		parties = append(parties, object{"id": id, "role": role, "order": index + 1})
		states = append(states, object{"id": id, "role": role, "order": index + 1, "status": strings.Fields(partyStatuses)[index]})
	}
	steps := []object{{"type": "create", "parties": parties, "future_member": object{"b": []int{1}, "a": nil}}}
	for _, action := range actions {
		stepType, partyID, _ := strings.Cut(action, " ")
		steps = append(steps, object{"type": stepType, "party_id": partyID})
	}
	previousHash := Hash(sha256.Sum256([]byte("e1")))
	for index, step := range steps {
		step["version"], step["previous_hash"] = index+1, previousHash
		previousHash = sha256.Sum256(marshalJSON(t, step))
		step["hash"] = previousHash
	}
	return object{"id": "e1", "version": len(steps), "status": status, "parties": states, "steps": steps}
}

func TestVerifyReplaysTransitions(t *testing.T) {
	for _, valid := range []object{
		buildRecord(t, "sent", "pending waiting copied", "view c", "view a"),
		buildRecord(t, "sent", "signed pending copied", "sign s"),
		buildRecord(t, "declined", "signed declined copied", "sign s", "decline a"),
		buildRecord(t, "voided", "pending waiting copied", "void"),
	} {
		require.NoError(t, verifyJSON(marshalJSON(t, valid), nil))
	}
	for _, actions := range [][]string{
		{"approve a"}, {"approve s"}, {"sign s", "sign s"}, {"sign s", "sign a"}, {"sign s", "decline c"},
		{"view x"}, {"void s"}, {"void", "view s"}, {"create s"},
	} {
		record := buildRecord(t, "sent", "pending waiting copied", actions...)
		require.ErrorContains(t, verifyJSON(marshalJSON(t, record), nil), "not a valid transition", actions)
	}
	require.ErrorContains(t, verifyJSON(marshalJSON(t, buildRecord(t, "sent", "pending pending copied")), nil), `party "a"`)
}

func TestSealMustCoverTheLastStep(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	keys := &KeySet{Keys: []jose.JSONWebKey{{Key: publicKey, KeyID: "k1"}}}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: jose.JSONWebKey{Key: privateKey, KeyID: "k1"}}, nil)
	require.NoError(t, err)
	verifyWithSeal := func(record object, envelopeID string, version, stepIndex int) error {
		stepHash := record["steps"].([]object)[stepIndex]["hash"]
		signature, err := signer.Sign(fmt.Appendf(nil, `{"envelope_id":%q,"version":%d,"step_hash":"%s"}`, envelopeID, version, stepHash))
		require.NoError(t, err)
		record["seal"], err = signature.CompactSerialize()
		require.NoError(t, err)
		return verifyJSON(marshalJSON(t, record), keys)
	}
	completed := buildRecord(t, "completed", "signed approved copied", "sign s", "approve a")
	require.NoError(t, verifyWithSeal(completed, "e1", 3, 2))
	require.ErrorContains(t, verifyWithSeal(completed, "e2", 3, 2), "seal covers")
	require.ErrorContains(t, verifyWithSeal(completed, "e1", 2, 2), "seal covers")
	require.ErrorContains(t, verifyWithSeal(completed, "e1", 3, 1), "seal covers")
	require.ErrorContains(t, verifyWithSeal(buildRecord(t, "sent", "pending waiting copied"), "e1", 1, 0), "has a seal")
}

// FuzzVerify checks that no input panics, and that whatever verifies as completed has the sealed content.
func FuzzVerify(f *testing.F) {
	data, keys := readFixture(f)
	original, err := ParseRecord(data)
	require.NoError(f, err)
	f.Add(data)
	f.Add([]byte(`{"version":1,"st\u0065ps":[null]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := ParseRecord(data)
		if err == nil && record.Verify(keys) == nil && record.Status == StatusCompleted {
			record.source, record.HomeSite, record.Seal = original.source, original.HomeSite, original.Seal
			require.Equal(t, original, record)
		}
	})
}

// FuzzParseKeySet checks that no accepted key set makes the verification of a seal panic.
func FuzzParseKeySet(f *testing.F) {
	data, _ := readFixture(f)
	record, err := ParseRecord(data)
	require.NoError(f, err)
	keyData, err := os.ReadFile("testdata/keys.json")
	require.NoError(f, err)
	f.Add(keyData)
	f.Fuzz(func(_ *testing.T, keyData []byte) {
		if keys, err := ParseKeySet(keyData); err == nil {
			_ = record.Verify(keys)
		}
	})
}
