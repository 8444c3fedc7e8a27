package manifest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"serafin.example/store/client"
)

const leaseLine = `{"source":"OldSign","external_id":"1","status":"completed","created_at":"2021-03-01T10:00:00+01:00","ended_at":"2021-03-04T17:00:00Z",` +
	`"title":"Mietvertrag für Zoë","parties":[{"id":"p1","order":2}],"documents":[{"path":"pdf/lease.pdf"}],"metadata":{"unit":"4B","absent":null}}`

func newLine(externalID any) string {
	return strings.Replace(leaseLine, `"1"`, fmt.Sprintf(`"%v"`, externalID), 1)
}

// fakeStore keeps the JSON of each import by its external id.
type fakeStore struct {
	// intercept, unless nil, runs before each PreviewImport.
	intercept   func(context.Context, client.ImportRequest) error
	mutex       sync.Mutex
	imports     map[string]string
	uploadCount int
}

func (s *fakeStore) PreviewImport(ctx context.Context, request client.ImportRequest) (client.ImportPreview, error) {
	receipt, err := s.findReceipt(ctx, request)
	return client.ImportPreview{Receipt: receipt}, err
}

func (s *fakeStore) findReceipt(ctx context.Context, request client.ImportRequest) (*client.Receipt, error) {
	if s.intercept != nil {
		if err := s.intercept(ctx, request); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch encoded, err := json.Marshal(request, json.Deterministic(true)); {
	case err != nil || s.imports[request.ExternalID] == "":
		return nil, err
	case s.imports[request.ExternalID] != string(encoded):
		return nil, &client.Problem{Status: http.StatusUnprocessableEntity, Code: client.CodeIdempotencyKeyReused, Detail: "other content"}
	}
	return &client.Receipt{EnvelopeID: request.ExternalID}, nil
}

func (s *fakeStore) ImportEnvelope(_ context.Context, request client.ImportRequest) (client.Receipt, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoded, err := json.Marshal(request, json.Deterministic(true))
	s.imports[request.ExternalID] = string(encoded)
	return client.Receipt{EnvelopeID: request.ExternalID}, err
}

func (s *fakeStore) UploadFile(context.Context, client.File) (client.FileReceipt, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploadCount++
	return client.FileReceipt{}, nil
}

type fixture struct {
	Options
	store *fakeStore
	path  string
}

func newFixture(t testing.TB) *fixture {
	path := filepath.Join(t.TempDir(), "export")
	require.NoError(t, os.MkdirAll(filepath.Join(path, "pdf"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(path, "pdf", "lease.pdf"), []byte("%PDF"), 0o600))
	directory, err := OpenDirectory(path)
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	store := &fakeStore{imports: map[string]string{}}
	return &fixture{Options{Store: store, Directory: directory, Concurrency: 8}, store, path}
}

func (f *fixture) importFrom(ctx context.Context, input io.Reader) (results []Result, err error) {
	err = ImportManifest(ctx, input, f.Options, func(result Result) error {
		results = append(results, result)
		return nil
	})
	return results, err
}

func (f *fixture) importLines(t *testing.T, lines ...string) []Result {
	results, err := f.importFrom(t.Context(), strings.NewReader(strings.Join(lines, "\n")))
	require.NoError(t, err)
	return results
}

func listOutcomes(results []Result) (outcomes []Outcome) {
	for _, result := range results {
		outcomes = append(outcomes, result.Outcome)
	}
	return outcomes
}

func TestSavedVariantsGiveTheSameImports(t *testing.T) {
	f, plain := newFixture(t), newLine(1)+"\n"+newLine(2)+"\n"
	require.Equal(t, []Outcome{Imported, Imported}, listOutcomes(f.importLines(t, plain)))
	require.JSONEq(t, `{"source":"OldSign","external_id":"1","status":"completed","created_at":"2021-03-01T09:00:00Z","ended_at":"2021-03-04T17:00:00Z",
		"title":"Mietvertrag für Zoë","parties":[{"id":"p1","name":"","email":"","order":2}],"metadata":{"unit":"4B"},
		"documents":[{"name":"lease.pdf","sha256":"`+client.NewFile("", []byte("%PDF")).SHA256.String()+`"}]}`, f.store.imports["1"])
	encodeUTF16 := func(order unicode.Endianness) string {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, "\n", "\r\n"))
		require.NoError(t, err)
		return encoded
	}
	for name, variant := range map[string]string{
		"byte order mark": byteOrderMark + plain, "CRLF": strings.ReplaceAll(plain, "\n", "\r\n"), "no final line break": strings.TrimSpace(plain),
		"blank lines": "\n \t\n" + strings.ReplaceAll(plain, "\n", " \n\n"), "concatenated": byteOrderMark + newLine(1) + "\n" + byteOrderMark + newLine(2),
		"UTF-16LE": encodeUTF16(unicode.LittleEndian), "UTF-16BE": encodeUTF16(unicode.BigEndian),
		"backslashes": strings.ReplaceAll(plain, "pdf/", `.\\pdf\\`), "absolute paths": strings.ReplaceAll(plain, "pdf/", f.path+"/pdf/"),
	} {
		require.Equal(t, []Outcome{AlreadyImported, AlreadyImported}, listOutcomes(f.importLines(t, variant)), name)
	}
}

func TestFileOfAnotherFormatIsRefusedOnce(t *testing.T) {
	for input, expectedMessage := range map[string]string{
		"[\n" + leaseLine + "\n]": "line 1 starts a JSON array", "\n[" + leaseLine + "]": "line 2 starts a JSON array", "{\n\"source\": 1\n}": "indented object",
		"[" + strings.Repeat(leaseLine+",", 10_000): "line 1 starts a JSON array", "{\x00\"\x00": "UTF-16 with a byte order mark",
	} {
		results, err := newFixture(t).importFrom(t.Context(), strings.NewReader(input))
		require.ErrorContains(t, err, expectedMessage)
		require.Empty(t, results)
	}
}

func TestEachBadLineIsNamedAndSkipped(t *testing.T) {
	f := newFixture(t)
	secretPath := filepath.Join(f.path, "..", "secret")
	require.NoError(t, errors.Join(
		os.WriteFile(secretPath, []byte("secret"), 0o600), os.Symlink("../secret", filepath.Join(f.path, "link")), syscall.Mkfifo(filepath.Join(f.path, "pipe"), 0o600),
		os.WriteFile(filepath.Join(f.path, "large"), nil, 0o600), os.Truncate(filepath.Join(f.path, "large"), 256<<20+1),
	))
	tests := []struct{ old, replacement, expectedMessage string }{
		{leaseLine, `id,title`, `the line starts with "id,title"`},
		{`}}`, `}`, `invalid JSON`},
		{`}}`, `}},`, `after top-level value`},
		{`ü`, "\xfc", `invalid UTF-8`},
		{`"title"`, `"source"`, `duplicate`},
		{`"title"`, `"Title"`, `Title is an unknown member`},
		{`"1"`, `1`, `external_id is 1; expected a string`},
		{`"4B"`, `true`, `metadata.unit is true; expected a string`},
		{`T17:00:00Z`, ``, `ended_at is "2021-03-04"; expected an RFC 3339 time`},
		{`"order":2`, `"order":0`, `parties[0].order is 0`},
		{`"order":2`, `"order":1.5`, `parties[0].order is 1.5; expected an integer`},
		{`"path":"pdf/lease.pdf"`, `"name":"lease.pdf"`, `documents[0] needs a path`},
		{`"path"`, `"sha256":"abc","path"`, `documents[0].sha256 is "abc"; expected 64 hexadecimal digits`},
		{`"path"`, `"sha256":"` + strings.Repeat("0", 64) + `","path"`, `but the line states 0000`},
		{`[{"path"`, `[` + strings.Repeat(`{},`, 500) + `{"path"`, `documents has 501 entries`},
		{`Zoë`, strings.Repeat("x", 3*maxLineSize), `exceeds 2 MiB`},
		{`pdf/lease.pdf`, `absent.pdf`, `documents[0].path "absent.pdf" in ` + f.path + `: no such file`},
		{`pdf/lease.pdf`, `../secret`, `escapes`},
		{`pdf/lease.pdf`, secretPath, `escapes`},
		{`pdf/lease.pdf`, `link`, `escapes`},
		{`pdf/lease.pdf`, `pipe`, `not a regular file`},
		{`pdf/lease.pdf`, `pdf`, `not a regular file`},
		{`pdf/lease.pdf`, `large`, `the limit is 256 MiB`},
	}
	var lines []string
	for _, test := range tests {
		lines = append(lines, strings.Replace(leaseLine, test.old, test.replacement, 1), "")
	}
	results := f.importLines(t, append(lines, leaseLine)...)
	for index, test := range tests {
		require.Equal(t, []any{2*index + 1, Invalid}, []any{results[index].LineNumber, results[index].Outcome}, test.expectedMessage)
		require.Contains(t, results[index].Message, test.expectedMessage)
	}
	require.Equal(t, Imported, results[len(tests)].Outcome)
	require.Len(t, f.store.imports, 1)
}

func TestFirstLineOfAnIdentityWinsAsTheDryRunPredicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, changed := newFixture(t), strings.Replace(leaseLine, "4B", "4C", 1)
		f.store.intercept = func(_ context.Context, request client.ImportRequest) error {
			if request.Metadata["unit"] == "4B" {
				time.Sleep(time.Second)
			}
			return nil
		}
		lines := []string{strings.Replace(leaseLine, "lease.pdf", "absent", 1), leaseLine, changed, leaseLine, changed}
		f.IsDryRun = true
		results := f.importLines(t, lines...)
		require.Equal(t, []Outcome{Invalid, New, Changed, AlreadyImported, Changed}, listOutcomes(results))
		require.Contains(t, results[4].Message, "line 2 has the same identity")
		require.Empty(t, f.store.imports)
		f.IsDryRun = false
		require.Equal(t, []Outcome{Invalid, Imported, Changed, AlreadyImported, Changed}, listOutcomes(f.importLines(t, lines...)))
	})
}

func TestLargeFilesAreUploadedBeforeTheImportAndOnlyOnce(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.WriteFile(filepath.Join(f.path, "scan"), make([]byte, maxInlineSize), 0o600))
	text := strings.Replace(leaseLine, `[{"path"`, `[{"path":"scan"},{"sha256":"`+strings.Repeat("1", 64)+`"},{"path"`, 1)
	require.Equal(t, []Outcome{Imported, AlreadyImported}, listOutcomes(f.importLines(t, text, text)))
	require.Equal(t, 2, f.store.uploadCount)
}

// endlessManifest counts the lines that were read from it.
type endlessManifest struct{ lineCount int }

func (m *endlessManifest) Read(buffer []byte) (int, error) {
	m.lineCount++
	return copy(buffer, newLine(m.lineCount)+"\n"), nil
}

func TestStalledLineBoundsTheLinesInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, input := newFixture(t), &endlessManifest{}
		ctx, cancel := context.WithCancel(t.Context())
		f.store.intercept = func(ctx context.Context, request client.ImportRequest) error {
			if request.ExternalID == "1" {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		time.AfterFunc(time.Second, cancel)
		results, err := f.importFrom(ctx, input)
		require.ErrorIs(t, err, context.Canceled)
		synctest.Wait()
		require.InDelta(t, maxPendingCount, input.lineCount, 4)
		require.InDelta(t, len(f.store.imports), len(results), 1)
	})
}

func TestFailureOfTheClusterStopsTheRun(t *testing.T) {
	unavailable := &client.Problem{Status: http.StatusServiceUnavailable, Code: client.CodeUnavailable, Retryable: true}
	for _, failure := range []error{unavailable, &client.Problem{Status: http.StatusForbidden, Code: client.CodeQuotaExceeded}, &client.NetworkError{Err: io.EOF}} {
		f := newFixture(t)
		f.store.intercept = func(context.Context, client.ImportRequest) error { return failure }
		_, err := f.importFrom(t.Context(), &endlessManifest{})
		require.ErrorIs(t, err, failure)
	}
	f := newFixture(t)
	f.store.intercept = func(_ context.Context, request client.ImportRequest) error {
		return map[string]error{"1": unavailable, "2": &client.Problem{Status: http.StatusGone, Code: client.CodePurged}}[request.ExternalID]
	}
	require.Equal(t, []Outcome{Unfinished, Purged, Imported}, listOutcomes(f.importLines(t, newLine(1), newLine(2), newLine(3))))
}

func TestReadErrorFollowsTheEarlierResults(t *testing.T) {
	results, err := newFixture(t).importFrom(t.Context(), io.MultiReader(strings.NewReader(leaseLine+"\n"+newLine(2)), iotest.ErrReader(syscall.EIO)))
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, []Outcome{Imported}, listOutcomes(results))
}

func FuzzManifest(f *testing.F) {
	for _, seed := range []string{leaseLine + "\r\n\n" + leaseLine, "\xff\xfe{\x00}\x00\n\x00", `{"documents":[{"path":"../x"},{"sha256":1}],"parties":[null]}`, "null\n[]"} {
		f.Add(seed)
	}
	shared := newFixture(f)
	f.Fuzz(func(t *testing.T, input string) {
		clear(shared.store.imports)
		results, err := shared.importFrom(t.Context(), strings.NewReader(input))
		require.True(t, err == nil || len(results) == 0, err)
		for index, result := range results {
			require.True(t, index == 0 || result.LineNumber > results[index-1].LineNumber)
			require.Equal(t, result.Outcome == Invalid || result.Outcome == Changed, result.Message != "", result)
			_, err := json.Marshal(result)
			require.NoError(t, err)
		}
	})
}
