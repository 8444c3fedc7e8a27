package api

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"mime"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

var withoutToken = headers{"Authorization": ""}

func (f *fixture) createLink(body string) (link linkDocument) {
	require.NoError(f.t, json.Unmarshal([]byte(f.sendRequest("POST", documentPath+"/links", body, nil).requireStatus(200).body), &link))
	return link
}

func TestLinkServesItsFileWithoutATokenUntilItExpires(t *testing.T) {
	var elapsed atomic.Int64
	f, startTime := newFixture(t), time.Now().Truncate(time.Second)
	f.options.Links.GetTime = func() time.Time { return startTime.Add(time.Duration(elapsed.Load())) }
	link := f.startServer().createLink(`{"name":"Mietvertrag Müller.PDF","disposition":"inline","lifetime_seconds":60}`)
	require.Equal(t, linkDocument{link.Path, startTime.Add(time.Minute).UTC(), "Mietvertrag Müller.PDF", "application/pdf", "inline", int64(len(documentContent))}, link)

	// A token of another tenant, which a proxy may add, changes nothing.
	for _, sent := range []headers{withoutToken, withToken(f.otherToken), withToken("invalid")} {
		response := f.sendRequest("GET", link.Path+"?utm_source=mail", "", sent).requireStatus(200)
		require.Equal(t, documentContent, response.body)
		for name, expected := range map[string]string{
			"Content-Type": "application/pdf", "X-Content-Type-Options": "nosniff", "Referrer-Policy": "no-referrer", "Cache-Control": "private, no-cache",
			"Content-Disposition":     `inline; filename="Mietvertrag M_ller.PDF"; filename*=UTF-8''Mietvertrag%20M%C3%BCller.PDF`,
			"Content-Security-Policy": "sandbox; default-src 'none'; style-src 'unsafe-inline'", "Access-Control-Allow-Origin": "*",
		} {
			require.Equal(t, []string{expected}, response.header.Values(name), name)
		}
	}
	require.Equal(t, documentContent[4:11], f.sendRequest("GET", link.Path, "", headers{"Authorization": "", "Range": "bytes=4-10"}).requireStatus(206).body)
	require.Equal(t, "24", f.sendRequest("HEAD", link.Path, "", withoutToken).requireStatus(200).header.Get("Content-Length"))
	f.sendRequest("PUT", link.Path, "", withoutToken).requireStatus(405)
	// The call that has served the link serves this request too.
	require.Empty(t, f.sendRequest("GET", documentPath, "", nil).requireStatus(200).header.Get("Content-Disposition"))

	elapsed.Store(int64(time.Minute - 1))
	f.sendRequest("GET", link.Path, "", withoutToken).requireStatus(200)
	elapsed.Store(int64(time.Minute))
	revalidation := headers{"If-None-Match": `"` + documentHash + `"`}
	require.Contains(t, f.sendRequest("GET", link.Path, "", revalidation).requireProblem(401, problem.Unauthenticated).Detail, "expired")
}

func TestLinkIsBoundToItsNameAndIsNoToken(t *testing.T) {
	f := newFixture(t).startServer()
	link := f.createLink(`{"name":"lease.pdf"}`)
	signed := strings.Split(link.Path, "/")[3]
	for _, path := range []string{downloadPrefix + signed + "/setup.exe", downloadPrefix + signed + "/", downloadPrefix + f.tenantToken + "/lease.pdf", downloadPrefix + signed[:len(signed)-4] + "/lease.pdf"} {
		require.NotContains(t, f.sendRequest("GET", path, "", nil).requireProblem(401, problem.Unauthenticated).Detail, signed[:30])
	}
	f.sendRequest("GET", documentPath, "", withToken(signed)).requireStatus(401)
	f.sendRequest("POST", documentPath+"/links", "", withToken(signed)).requireStatus(401)
	f.sendRequest("POST", documentPath+"/links", "", withToken(f.otherToken)).requireProblem(404, problem.NotFound)
}

func TestLinkHasASafeNameAndType(t *testing.T) {
	f := newFixture(t).startServer()
	for body, expected := range map[string][3]string{
		``:                                       {documentHash, contentTypeBinary, "attachment"},
		`{"name":"a\"b\r\nSet-Cookie: c=d.txt"}`: {"a_b__Set-Cookie_ c=d.txt", "text/plain; charset=utf-8", "attachment"},
		`{"name":"../..\\x/\u202efdp.exe"}`:      {".._.._x__fdp.exe", contentTypeBinary, "attachment"},
		`{"name":"..","content_type":"Image/PNG; a=b","disposition":"inline"}`:   {"file", "image/png", "inline"},
		`{"name":"100%2F+#&;'契約.jpg"}`:                                           {"100%2F+#&;'契約.jpg", "image/jpeg", "attachment"},
		`{"name":"page.html","disposition":"inline"}`:                            {"page.html", contentTypeBinary, "attachment"},
		`{"name":"a.png","content_type":"image/svg+xml","disposition":"inline"}`: {"a.png", contentTypeBinary, "attachment"},
		`{"name":"` + strings.Repeat("&é", 9999) + `.pdf"}`:                      {strings.Repeat("&é", 50) + ".pdf", "application/pdf", "attachment"},
	} {
		link := f.createLink(body)
		require.Equal(t, expected, [3]string{link.Name, link.ContentType, link.Disposition})
		require.Less(t, len(link.Path), 2000)
		response := f.sendRequest("GET", link.Path, "", withoutToken).requireStatus(200)
		disposition, parameters, err := mime.ParseMediaType(response.header.Get("Content-Disposition"))
		require.NoError(t, err)
		require.Equal(t, expected, [3]string{parameters["filename"], response.header.Get("Content-Type"), disposition})
	}
}

func TestInvalidLinkRequestNamesItsMember(t *testing.T) {
	f := newFixture(t).startServer()
	for _, member := range []string{
		`"lifetime_seconds":0`, `"lifetime_seconds":604801`, `"lifetime_seconds":-1`, `"lifetime_seconds":"60"`, `"name":1`, `"disposition":"open"`,
		`"content_type":"pdf"`, `"content_type":"a/b\r\nc: d"`, `"envelope_id":"x"`, `"expires":1`,
	} {
		detail := f.sendRequest("POST", documentPath+"/links", "{"+member+"}", nil).requireProblem(400, problem.InvalidRequest).Detail
		require.Contains(t, detail, strings.Split(member, `"`)[1])
	}
}

func TestLinkRequestWaitsForTheClusterVersion(t *testing.T) {
	f := newFixture(t)
	f.options.Links.IsEnabled = func() bool { return false }
	require.Contains(t, f.startServer().sendRequest("POST", documentPath+"/links", "", nil).requireProblem(503, problem.Unavailable).Detail, "cluster version 5")
}

// hintStore records the envelope hint of the last OpenFile.
type hintStore struct {
	*fakeStore
	lastHint atomic.Value
}

func (s *hintStore) OpenFile(ctx context.Context, key ids.FileKey, hint ids.EnvelopeKey) (storeapi.FileReader, int64, error) {
	s.lastHint.Store(hint)
	return s.fakeStore.OpenFile(ctx, key, hint)
}

func TestLinkCarriesItsEnvelopeHint(t *testing.T) {
	f, tenant := newFixture(t), ids.NewTenant("demo")
	store, id := &hintStore{fakeStore: f.store}, ids.NewEnvelopeID(ids.SiteA, tenant, "key", 0)
	f.options.Store = store
	link := f.startServer().createLink(`{"envelope_id":"` + id.String() + `"}`)
	require.Equal(t, ids.NewEnvelopeKey(tenant, id), store.lastHint.Swap(ids.EnvelopeKey{}))
	f.sendRequest("GET", link.Path, "", withoutToken).requireStatus(200)
	require.Equal(t, ids.NewEnvelopeKey(tenant, id), store.lastHint.Load())
}

func TestFailedDownloadDoesNotLogItsLink(t *testing.T) {
	var isFailing atomic.Bool
	var output strings.Builder
	f, isFinished := newFixture(t), make(chan Observation, 2)
	f.options.ObserveRequest = func(observed Observation) { isFinished <- observed }
	f.store.intercept = func(context.Context) error {
		if isFailing.Load() {
			return errors.New("disk error")
		}
		return nil
	}
	link := f.startServer().createLink(`{"name":"secret.pdf"}`)
	<-isFinished
	previous := slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelDebug})))
	isFailing.Store(true)
	f.sendRequest("GET", link.Path, "", withoutToken).requireStatus(http.StatusServiceUnavailable)
	require.Equal(t, downloadPattern, (<-isFinished).Route)
	f.server.http.Close()
	slog.SetDefault(previous)
	require.Contains(t, output.String(), "disk error")
	require.NotRegexp(t, "eyJ|secret", output.String())
}

func FuzzParseLinkRequest(f *testing.F) {
	f.Add(`{"name":"a\"\r\n%41=?é.pdf","content_type":"text/html; a=b","disposition":"inline","lifetime_seconds":1e3,"envelope_id":null}`)
	f.Add(`{"name":". .txt ."}`)
	f.Fuzz(func(t *testing.T, body string) {
		link, lifetime, err := parseLinkRequest([]byte(body), ids.Hash{})
		if err != nil {
			require.True(t, problem.HasCode(err, problem.InvalidRequest), err)
			return
		}
		require.True(t, lifetime >= time.Second && lifetime <= maxLinkLifetime)
		require.Regexp(t, `^(application/(pdf|octet-stream)|image/(png|jpeg|gif|webp)|text/plain; charset=utf-8)$`, link.ContentType)
		require.Regexp(t, `^(inline|attachment); filename="[ !#$&-\[\]-~]+"; filename\*=UTF-8''[\w%.~-]+$`, formatDisposition(link))
		_, parameters, err := mime.ParseMediaType(formatDisposition(link))
		require.NoError(t, err)
		require.Equal(t, link.FileName, parameters["filename"])
		unescaped, err := url.PathUnescape(escapeFileName(link.FileName))
		require.NoError(t, err)
		require.Equal(t, link.FileName, unescaped)
		require.NotContains(t, []string{"", ".", ".."}, link.FileName)
		require.NotContains(t, link.FileName, "/")
	})
}
