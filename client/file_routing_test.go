package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// routedSite is a site of six nodes. The node "aN" has the host "hostN".
type routedSite struct {
	t      *testing.T
	client *Client

	mutex sync.Mutex
	// placement is empty for a server without that operation.
	placement           string
	failingHost         string
	hosts               []string
	placementFetchCount int
	fileCount           int
}

func newRoutedSite(t *testing.T, options Options, placement string) *routedSite {
	site := &routedSite{t: t, placement: placement}
	options.Transport = transportFunc(site.serveRequest)
	site.client = newTestClient(t, options, []string{"http://host1", "http://host2", "http://host3", "http://host4", "http://host5", "http://host6"})
	site.collectHosts(site.downloadNewFile)
	site.collectHosts(func() { site.signEnvelope() })
	return site
}

func (s *routedSite) serveRequest(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := httptest.NewRecorder()
	response.Header().Set(nodeHeaderName, strings.Replace(request.Host, "host", "a", 1))
	if request.URL.Path == filePlacementPath {
		s.placementFetchCount++
	} else if request.URL.Path != "/readyz" {
		s.hosts = append(s.hosts, request.Host)
	}
	switch {
	case request.Host == s.failingHost:
		return nil, io.ErrUnexpectedEOF
	case request.URL.Path != filePlacementPath:
		fmt.Fprintf(response, "{%s}", formatReceipt("e1", 2))
	case s.placement == "":
		writeProblem(response, http.StatusNotFound, CodeNotFound)
	default:
		fmt.Fprint(response, s.placement)
	}
	return response.Result(), nil
}

// collectHosts returns the number of requests per host in 300 calls.
func (s *routedSite) collectHosts(sendCall func()) map[string]int {
	s.hosts = nil
	for range 300 {
		sendCall()
		synctest.Wait()
	}
	requestCounts := map[string]int{}
	for _, host := range s.hosts {
		requestCounts[host]++
	}
	return requestCounts
}

// newFile returns a file whose hash is in the given half of all hashes.
func (s *routedSite) newFile(halfIndex byte, size int) File {
	for {
		s.fileCount++
		if file := NewFile("file", fmt.Appendf(nil, "%*d", size, s.fileCount)); file.SHA256[0]>>7 == halfIndex {
			return file
		}
	}
}

func (s *routedSite) downloadNewFile() { s.downloadFile(s.newFile(1, 10)) }

func (s *routedSite) downloadFile(file File) {
	_, err := s.client.DownloadFile(s.t.Context(), file.SHA256, io.Discard)
	require.ErrorIs(s.t, err, ErrVerification) // The body is a receipt.
}

func (s *routedSite) signEnvelope(files ...File) {
	_, err := s.client.ApplyAction(s.t.Context(), "e1", ActionRequest{Type: StepSign, PartyID: "p1", Files: files})
	require.NoError(s.t, err)
}

func TestFilesGoToNodesThatStoreThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newRoutedSite(t, Options{}, `{"groups": [["a1", "a2"], ["a5"]]}`)
		require.Equal(t, map[string]int{"host5": 300}, site.collectHosts(site.downloadNewFile))
		require.Equal(t, map[string]int{"host5": 300}, site.collectHosts(func() {
			site.signEnvelope(site.newFile(0, 10), site.newFile(1, 20), site.newFile(0, 30).GetReference())
		}))
		uploadCounts := site.collectHosts(func() { _, _ = site.client.UploadFile(t.Context(), site.newFile(0, 10)) })
		require.Len(t, uploadCounts, 2)
		require.Equal(t, 300, uploadCounts["host1"]+uploadCounts["host2"])
		require.Equal(t, 1, site.placementFetchCount)

		site.placement = `{"groups": [["a3"]]}`
		time.Sleep(placementLifetime)
		require.Equal(t, map[string]int{"host5": 1, "host3": 299}, site.collectHosts(site.downloadNewFile))
	})
}

func TestFilesAvoidAReplicaWithARunningTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newRoutedSite(t, Options{}, `{"groups": [["a1"], ["a1", "a2"]]}`)
		reader, blockedWriter := io.Pipe()
		go func() { _, _ = site.client.DownloadFile(t.Context(), site.newFile(0, 10).SHA256, blockedWriter) }()
		synctest.Wait()
		requestCounts := site.collectHosts(site.downloadNewFile)
		require.NoError(t, reader.Close())
		require.Equal(t, map[string]int{"host2": 300}, requestCounts)
		require.Len(t, site.collectHosts(site.downloadNewFile), 2)
	})
}

func TestAllNodesShareAPopularFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newRoutedSite(t, Options{}, `{"groups": [["a5"]]}`)
		file := site.newFile(0, 10)
		require.Len(t, site.collectHosts(func() { site.downloadFile(file) }), 6)
	})
}

func TestFilesOfAFailedNodeGoToAllOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newRoutedSite(t, Options{}, `{"groups": [["a5"]]}`)
		site.failingHost = "host5"
		requestCounts := site.collectHosts(func() { site.signEnvelope(site.newFile(0, 10)) })
		require.Len(t, requestCounts, 6)
		require.Equal(t, 1, requestCounts["host5"])
	})
}

func TestFilesGoToAnyNodeWithoutAUsablePlacement(t *testing.T) {
	for _, placement := range []string{"", "{", `{"groups": []}`, `{"groups": [[]]}`, `{"groups": [["", "http://host7"]]}`} {
		synctest.Test(t, func(t *testing.T) {
			site := newRoutedSite(t, Options{}, placement)
			require.Len(t, site.collectHosts(site.downloadNewFile), 6, placement)
			require.Equal(t, 1, site.placementFetchCount, placement)
		})
	}
	synctest.Test(t, func(t *testing.T) {
		site := newRoutedSite(t, Options{DisableFileRouting: true}, `{"groups": [["a5"]]}`)
		require.Len(t, site.collectHosts(site.downloadNewFile), 6)
		require.Zero(t, site.placementFetchCount)
	})
}
