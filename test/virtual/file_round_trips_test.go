package virtual

import (
	"crypto/rand"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// siteRoundTrip is far above the jitter of the virtual network, and below the delay of any hedge.
const siteRoundTrip = 6 * time.Millisecond

// freshnessRoundTripCount precedes every request with a token, and is not counted in the names and limits of tests.
const freshnessRoundTripCount = 1

// countSiteRoundTrips returns, in ascending order, the duration of each call in units of siteRoundTrip.
func countSiteRoundTrips(t *testing.T, files []client.File, call func(client.File) error) (counts []int) {
	for _, file := range files {
		startTime := time.Now()
		require.NoError(t, call(file))
		counts = append(counts, int(time.Since(startTime)/siteRoundTrip))
	}
	slices.Sort(counts)
	return counts
}

func TestDownloadsTakeAtMostOneRoundTripInsideTheSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		routing := s.NewSiteClient("a")
		options, err := clusterclient.NewOptions(s.File)
		require.NoError(t, err)
		options.Token, options.DisableFileRouting = s.File.Tokens[testcluster.Tenant], true
		plain, err := client.New(options)
		require.NoError(t, err)
		defer plain.CloseIdleConnections()

		files := make([]client.File, 100)
		for index := range files {
			files[index] = client.NewFile("file", []byte(rand.Text()))
			_, err := routing.UploadFile(t.Context(), files[index])
			require.NoError(t, err)
		}
		s.InjectFaults("delay a a " + (siteRoundTrip / 2).String())
		for api, expectedCount := range map[*client.Client]int{routing: freshnessRoundTripCount, plain: freshnessRoundTripCount + 1} {
			downloadFile := func(file client.File) error {
				_, err := api.DownloadFile(t.Context(), file.SHA256, io.Discard)
				return err
			}
			countSiteRoundTrips(t, slices.Concat(files, files), downloadFile) // It opens the connections.
			counts := countSiteRoundTrips(t, files, downloadFile)
			require.Equal(t, expectedCount, counts[len(counts)*9/10], "%v", counts)
		}
	}, scenario.WithoutCleanup, withSixNodes)
}
