package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// In these tests one tenant fills a slow link.

const (
	otherTenant          = "other"
	partBoundary         = "part-boundary-of-a-create"
	multipartContentType = "multipart/form-data; boundary=" + partBoundary
)

func withOneShard(options *testcluster.Options) { options.ShardCount = 1 }

func encodeCreateJSON(title string, documents ...history.File) string {
	var entries []string
	for _, document := range documents {
		entries = append(entries, fmt.Sprintf(`{"sha256":"%s"}`, document.Hash))
	}
	return fmt.Sprintf(`{"title":%q,"parties":[{"id":"p1"}],"documents":[%s]}`, title, strings.Join(entries, ","))
}

// encodeMultipartCreate ignores errors, since a bytes.Buffer has none.
func encodeMultipartCreate(title string, documents ...history.File) []byte {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	_ = writer.SetBoundary(partBoundary)
	_ = writer.WriteField("request", encodeCreateJSON(title, documents...))
	for _, document := range documents {
		_ = writer.WriteField(document.Hash.String(), string(document.GetContent()))
	}
	_ = writer.Close()
	return body.Bytes()
}

var errOverloaded = errors.New("the create got status 429")

// postCreate makes one attempt, which is not recorded.
func (s *fixture) postCreate(ctx context.Context, nodeURL, tenant, contentType string, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, nodeURL+"/v1/envelopes", body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+s.File.Tokens[tenant])
	request.Header.Set("Content-Type", contentType)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch answer, err := io.ReadAll(response.Body); response.StatusCode {
	case http.StatusCreated:
		return err
	case http.StatusTooManyRequests:
		return errOverloaded
	default:
		return fmt.Errorf("the create of tenant %s got status %d: %s", tenant, response.StatusCode, answer)
	}
}

// requireCreatesDuring requires that each node of site a accepts every create of otherTenant until runLoad returns.
func (s *fixture) requireCreatesDuring(documentSize int, runLoad func()) {
	s.t.Helper()
	const createInterval = time.Second
	loadCtx, endLoad := context.WithCancel(s.t.Context())
	defer endLoad()
	var creators errgroup.Group
	for _, nodeURL := range s.listSiteAURLs() {
		creators.Go(func() (err error) {
			for err == nil && clock.Sleep(loadCtx, createInterval) == nil {
				body := encodeMultipartCreate("small", history.NewFile(documentSize))
				err = s.postCreate(s.t.Context(), nodeURL, otherTenant, multipartContentType, bytes.NewReader(body))
			}
			return err
		})
	}
	runLoad()
	endLoad()
	require.NoError(s.t, creators.Wait())
}

func (s *fixture) listSiteAURLs() []string {
	return []string{s.GetNode("a1").URL, s.GetNode("a2").URL, s.GetNode("a3").URL}
}

func TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant(t *testing.T) {
	// Each burst needs the link for 7 s.
	const createsPerNode, titleLength = 13, 900_000
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(40), scenario.WithoutCleanup), t}
	document, title := history.NewFile(scenario.SmallFileSize), strings.Repeat("t", titleLength)
	s.WaitForSuccess("a", s.NewUpload(document))
	jsonBody, multipartBody := encodeCreateJSON(title, document), encodeMultipartCreate(title, document)
	s.requireCreatesDuring(scenario.SmallFileSize, func() {
		for _, encoding := range []struct {
			name, contentType string
			newBody           func() io.Reader
		}{
			{"known length", "application/json", func() io.Reader { return strings.NewReader(jsonBody) }},
			{"chunked", "application/json", func() io.Reader { return io.MultiReader(strings.NewReader(jsonBody)) }},
			{"multipart", multipartContentType, func() io.Reader { return bytes.NewReader(multipartBody) }},
		} {
			var creates errgroup.Group
			for _, nodeURL := range slices.Repeat(s.listSiteAURLs(), createsPerNode) {
				creates.Go(func() error {
					if err := s.postCreate(t.Context(), nodeURL, testcluster.Tenant, encoding.contentType, encoding.newBody()); !errors.Is(err, errOverloaded) {
						return err
					}
					return nil
				})
			}
			require.NoError(t, creates.Wait(), encoding.name)
			require.NoError(t, s.postCreate(t.Context(), s.GetNode("a1").URL, testcluster.Tenant, encoding.contentType, encoding.newBody()), encoding.name)
		}
	})
}

func TestPushesOfOwedFilesFailNoUploadOfAnotherTenant(t *testing.T) {
	const envelopeCount, documentSize = 12, 2_000_000
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(20), scenario.WithoutCleanup), t}
	s.InjectFaults("kill b")
	s.WaitForState("a", client.StateAlone)
	creates := s.SendConcurrently("a", envelopeCount, func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(documentSize)) })
	s.InjectFaults("hold bulk", "start b")
	s.WaitForStatus("b", "lacks only files", func(status client.SiteStatus) bool {
		return status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && status.FilesOwed > 0
	})
	s.InjectFaults("heal")
	siteClient := s.NewSiteClient("a")
	s.requireCreatesDuring(400_000, func() {
		var signatures errgroup.Group
		for _, create := range creates {
			signatures.Go(func() error {
				_, err := siteClient.ApplyAction(t.Context(), create.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
				return err
			})
		}
		require.NoError(t, signatures.Wait())
	})
}

// slowReader returns one byte at a time until ctx ends.
type slowReader struct {
	ctx    context.Context
	source io.Reader
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if clock.Sleep(r.ctx, 100*time.Millisecond) == nil {
		buffer = buffer[:1]
	}
	return r.source.Read(buffer)
}

func TestCreateThatSpansThePeersReturnSendsItsFilesFirst(t *testing.T) {
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(20), scenario.WithoutCleanup), t}
	s.InjectFaults("kill b")
	s.WaitForState("a", client.StateAlone)
	const lastPartSize = 200_000
	largeDocument := history.NewFile(15_000_000)
	body := encodeMultipartCreate("slow", largeDocument, history.NewFile(lastPartSize))
	outageCtx, endOutage := context.WithCancel(t.Context())
	defer endOutage()
	slowOffset, nodeURL := len(body)-lastPartSize/2, s.GetNode("a1").URL
	var create errgroup.Group
	create.Go(func() error {
		slowBody := io.MultiReader(bytes.NewReader(body[:slowOffset]), slowReader{outageCtx, bytes.NewReader(body[slowOffset:])})
		return s.postCreate(t.Context(), nodeURL, testcluster.Tenant, multipartContentType, slowBody)
	})
	s.WaitForStatus("a", "stores the first part", func(status client.SiteStatus) bool { return status.FilesStored > 0 })
	s.InjectFaults("start b")
	s.WaitUntil("a create is two_site", func() error {
		if attempt := s.SendOnce("a1", s.NewCreate(history.NewFile(scenario.SmallFileSize))); attempt.Durability != client.TwoSite {
			return fmt.Errorf("last attempt: %s", attempt)
		}
		return nil
	})
	endOutage()
	require.NoError(t, create.Wait())
	s.InjectFaults("kill a")
	s.WaitForSuccess("b", s.NewDownload(largeDocument))
}

func TestReadersOfOwedRecordShareItsPages(t *testing.T) {
	// One copy of the first page for each reader would need the link for 13 s.
	const viewCount, readerCount = 150, 64
	s := &fixture{scenario.Start(t, scenario.WithBandwidthMbit(20), scenario.WithoutCleanup, withOneShard), t}
	document := history.NewFile(scenario.SmallFileSize)
	s.WaitForSuccess("a", s.NewCreate(document))
	// A step whose file is held back keeps site b from ingesting the log, so it forwards the reads.
	s.InjectFaults("hold bulk")
	s.RequireRefusals("a", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
	s.InjectFaults("pause b")
	s.WaitForState("a", client.StateAlone)
	envelopeID := s.createLongEnvelope(document, viewCount)
	s.InjectFaults("resume b")
	s.requireVersion("b", envelopeID, 1+viewCount)
	siteClient := s.NewSiteClient("b")
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			_, err := siteClient.GetEnvelope(t.Context(), envelopeID)
			return err
		})
	}
	require.NoError(t, readers.Wait())
}
