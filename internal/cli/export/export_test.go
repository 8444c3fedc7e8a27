package export

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

const (
	documentPath = "files/001-.._.._lease.pdf"
	envelopeID   = "e1"
)

type object = map[string]any

func encodeJSON(t testing.TB, value any) jsontext.Value {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

// newKey returns the same key for the same seed, always with the same id.
func newKey(seed byte) jose.JSONWebKey {
	return jose.JSONWebKey{KeyID: "key", Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
}

func newKeySet(key jose.JSONWebKey) *client.KeySet {
	return &client.KeySet{Keys: []jose.JSONWebKey{key.Public()}}
}

// newRecord returns a record in which each file's content is its name. Without isSigned it ends at step 1.
func newRecord(t testing.TB, key jose.JSONWebKey, isSigned bool) *client.Record {
	newFiles := func(name string) []client.StoredFile {
		return []client.StoredFile{{Name: name, SHA256: sha256.Sum256([]byte(name)), Size: int64(len(name))}}
	}
	party := client.PartyState{Party: client.Party{ID: "p1", Role: client.RoleSigner, Order: 1}, Status: client.PartyPending}
	steps := []object{{"type": "create", "title": "Lease <1>", "parties": []client.Party{party.Party}, "files": newFiles("../../lease.pdf")}}
	record := object{"id": envelopeID, "title": "Lease <1>", "status": "sent", "documents": steps[0]["files"]}
	if isSigned {
		steps = append(steps, object{"type": "sign", "party_id": "p1", "files": newFiles("signature.png")})
		record["status"], party.Status = "completed", client.PartySigned
	}
	hash := client.Hash(sha256.Sum256([]byte(envelopeID)))
	for index, step := range steps {
		step["version"], step["previous_hash"], step["time"] = index+1, hash, "2030-01-31T17:00:00Z"
		canonical := encodeJSON(t, step)
		require.NoError(t, canonical.Canonicalize())
		hash = sha256.Sum256(canonical)
		step["hash"] = hash
	}
	record["steps"], record["version"], record["parties"] = steps, len(steps), []client.PartyState{party}
	if isSigned {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
		require.NoError(t, err)
		seal, err := signer.Sign(encodeJSON(t, object{"envelope_id": envelopeID, "version": len(steps), "step_hash": hash}))
		require.NoError(t, err)
		record["seal"], err = seal.CompactSerialize()
		require.NoError(t, err)
	}
	parsed, err := client.ParseRecord(encodeJSON(t, record))
	require.NoError(t, err)
	return parsed
}

type testEntry struct {
	path, content string
	mode          fs.FileMode
}

func encodeExport(t testing.TB, key jose.JSONWebKey, isSigned bool) []byte {
	var output bytes.Buffer
	require.NoError(t, WriteExport(&output, newRecord(t, key, isSigned), newKeySet(key), func(file File, destination io.Writer) error {
		_, err := io.WriteString(destination, file.Name)
		return err
	}))
	return output.Bytes()
}

func buildExport(t testing.TB, key jose.JSONWebKey, isSigned bool) (listed []testEntry) {
	data := encodeExport(t, key, isSigned)
	reader, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	for _, file := range reader.File {
		content, err := fs.ReadFile(reader, file.Name)
		require.NoError(t, err)
		listed = append(listed, testEntry{path: file.Name, content: string(content)})
	}
	return listed
}

func encodeZIP(t testing.TB, listed []testEntry) []byte {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	for _, entry := range listed {
		header := &zip.FileHeader{Name: entry.path}
		header.SetMode(entry.mode)
		destination, err := writer.CreateHeader(header)
		require.NoError(t, err)
		_, err = io.WriteString(destination, entry.content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func verifyZIP(t testing.TB, data []byte, trustedKeys *client.KeySet) (*Report, error) {
	listed, err := listZIP(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	return listed.verifyAll(t.Context(), trustedKeys)
}

func TestKeySource(t *testing.T) {
	key, otherKey := newKey(1), newKey(2)
	genuine, forged, unsealed := encodeZIP(t, buildExport(t, key, true)), encodeZIP(t, buildExport(t, otherKey, true)), encodeZIP(t, buildExport(t, key, false))
	trusted, err := verifyZIP(t, genuine, newKeySet(key))
	require.NoError(t, err)
	require.Equal(t, KeysTrusted, trusted.KeySource)

	untrusted, err := verifyZIP(t, forged, nil)
	require.NoError(t, err)
	require.Equal(t, KeysFromExport, untrusted.KeySource)
	require.Equal(t, trusted.KeyID, untrusted.KeyID)
	require.NotEqual(t, trusted.KeyThumbprint, untrusted.KeyThumbprint)
	_, err = verifyZIP(t, forged, newKeySet(key))
	require.ErrorContains(t, err, "seal signature")
	_, err = verifyZIP(t, genuine, &client.KeySet{})
	require.ErrorContains(t, err, "not in the key set")

	report, err := verifyZIP(t, unsealed, nil)
	require.NoError(t, err)
	require.Equal(t, KeysUnused, report.KeySource)
	_, err = verifyZIP(t, unsealed, newKeySet(key))
	require.ErrorContains(t, err, "no seal")
}

func TestChangedExportsFail(t *testing.T) {
	original := buildExport(t, newKey(1), true)
	replaceText := func(path, oldText, newText string) []testEntry {
		changed := slices.Clone(original)
		entry := &changed[slices.IndexFunc(changed, func(entry testEntry) bool { return entry.path == path })]
		require.Contains(t, entry.content, oldText)
		entry.content = strings.ReplaceAll(entry.content, oldText, newText)
		return changed
	}
	addEntry := func(entry testEntry) []testEntry { return append(slices.Clone(original), entry) }
	for expected, changed := range map[string][]testEntry{
		"the SHA-256 is":                 replaceText(documentPath, "lease", "lEase"),
		"the size differs":               replaceText(documentPath, "lease", "lease 2"),
		"its content hashes to":          replaceText(recordPath, "Lease", "Gift"),
		"expected \"serafin-export\"":    replaceText(manifestPath, "1", "2"),
		"duplicate object member":        replaceText(recordPath, `"id": "e1"`, `"id": "e1", "id": "e2"`),
		"JSON tokens":                    replaceText(recordPath, `"steps": [`, `"steps": [`+strings.Repeat("{},", maxRecordTokenCount)),
		"more steps, parties or files":   replaceText(recordPath, `"steps": [`, `"steps": [`+strings.Repeat("{},", 2000)),
		"keys.json exceeds":              replaceText(keysPath, "[", strings.Repeat(" ", maxSmallFileSize)+"["),
		"has no manifest.json":           original[1:],
		"of step 2 is missing":           original[:len(original)-1],
		"occurs twice":                   addEntry(testEntry{path: documentPath}),
		`"files/001-z" is not a file of`: addEntry(testEntry{path: "files/001-z"}),
		`"\x1b[2J" is not a file of`:     addEntry(testEntry{path: "\x1b[2J"}),
		"is in a directory":              addEntry(testEntry{path: "files/002-/../../x"}),
		"is not a regular file":          addEntry(testEntry{path: "files/003-link", mode: fs.ModeSymlink}),
	} {
		_, err := verifyZIP(t, encodeZIP(t, changed), nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestExtractedDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, filesDirectory), 0o700))
	for _, entry := range buildExport(t, newKey(1), true) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, entry.path), []byte(entry.content), 0o600))
	}
	_, err := VerifyExport(t.Context(), directory, newKeySet(newKey(1)))
	require.NoError(t, err)

	path, outsidePath := filepath.Join(directory, documentPath), filepath.Join(t.TempDir(), "lease.pdf")
	require.NoError(t, errors.Join(os.Rename(path, outsidePath), os.Symlink(outsidePath, path)))
	_, err = VerifyExport(t.Context(), directory, nil)
	require.ErrorContains(t, err, "not a regular file")
	require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	_, err = VerifyExport(t.Context(), directory, nil)
	require.ErrorContains(t, err, "not a regular file")
}

// FuzzVerify checks that whatever passes with trusted keys has the original steps and files.
func FuzzVerify(f *testing.F) {
	key := newKey(1)
	original, expected := buildExport(f, key, true), newRecord(f, key, true)
	f.Add(encodeZIP(f, original), original[1].content, original[2].content)
	f.Fuzz(func(t *testing.T, data []byte, recordJSON, keysJSON string) {
		// Changing the JSON directly gets past the checksums of the ZIP format.
		changed := slices.Clone(original)
		changed[1].content, changed[2].content = recordJSON, keysJSON
		for _, candidate := range [][]byte{data, encodeZIP(t, changed)} {
			_, _ = verifyZIP(t, candidate, nil) // Must not panic.
			if report, err := verifyZIP(t, candidate, newKeySet(key)); err == nil {
				require.Equal(t, expected.Steps, report.Record.Steps)
				require.Equal(t, expected.Parties, report.Record.Parties)
			}
		}
	})
}

func FuzzLocalName(f *testing.F) {
	for _, name := range []string{"", "..", "../../etc/passwd", `C:\x`, "NUL", "a\x00\x1b[2J\u202efdp.exe", "\xff", strings.Repeat("é", 300) + ".pdf", "x. "} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		localName := File{StoredFile: client.StoredFile{Name: name}, Number: 1}.GetLocalName()
		require.True(t, strings.HasPrefix(localName, "001-") && filepath.IsLocal(localName) && utf8.ValidString(localName))
		require.False(t, strings.ContainsAny(localName, `/\:*?"<>|`) || strings.HasSuffix(localName, "."))
		require.False(t, strings.ContainsFunc(localName, func(character rune) bool { return unicode.In(character, unicode.Cc, unicode.Cf) }))
		require.Less(t, len(localName), 255)
	})
}
