package virtual

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// newBrowser returns a client that sends no token.
func newBrowser(s *scenario.Scenario) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}}
}

func fetchLink(browser *http.Client, url string) (status int, body []byte, err error) {
	response, err := browser.Get(url)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// requireLinkStatus requires expectedStatus as the first answer other than 503 at each node of sites, and with 200 the bytes of file.
func requireLinkStatus(t *testing.T, s *scenario.Scenario, link client.DownloadLink, file history.File, expectedStatus int, sites ...string) {
	t.Helper()
	for _, site := range sites {
		for _, url := range s.File.GetURLs(site) {
			var status int
			var body []byte
			s.WaitUntil(url+" answers", func() (err error) {
				if status, body, err = fetchLink(newBrowser(s), url+link.Path); status == http.StatusServiceUnavailable {
					return fmt.Errorf("the answer is %s", body)
				}
				return err
			})
			require.Equal(t, expectedStatus, status, "%s: %.200s", url, body)
			if status == http.StatusOK {
				require.Equal(t, file.GetContent(), body)
			}
		}
	}
}

func TestLinkWorksAtEveryNodeThroughFaultsUntilItExpires(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		file := history.NewFile(scenario.LargeFileSize)
		s.WaitForSuccess("a", s.NewCreate(file))
		link, err := s.NewSiteClient("a").CreateDownloadLink(t.Context(), file.Hash, client.LinkOptions{Name: "lease.pdf", Lifetime: 40 * time.Second})
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(40*time.Second), link.ExpiresAt, time.Second)
		requireLinkStatus(t, s, link, file, http.StatusOK, "a", "b")

		s.InjectFaults("power-off a")
		startTime := time.Now()
		requireLinkStatus(t, s, link, file, http.StatusOK, "b")
		require.Less(t, time.Since(startTime), time.Second, "a download has waited for the other site")
		s.InjectFaults("wipe a", "start a")
		requireLinkStatus(t, s, link, file, http.StatusOK, "a")

		time.Sleep(time.Until(link.ExpiresAt) + 100*time.Millisecond)
		requireLinkStatus(t, s, link, file, http.StatusUnauthorized, "a", "b")
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestLinkEndsWithRevocationsAndKeyChanges(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		file, ctx := history.NewFile(scenario.SmallFileSize), t.Context()
		s.WaitForSuccess("a", s.NewCreate(file))
		administrator, err := openKeyAdministrator(s.Cluster)
		require.NoError(t, err)
		createLink := func() (token string, link client.DownloadLink) {
			time.Sleep(time.Millisecond) // The token must be younger than the last revocation.
			token, err := provision.IssueToken(admin.FindOperatorDirectory(s.Directory), auth.Claims{TenantName: testcluster.Tenant, Scopes: auth.ScopeRead}, 24*time.Hour)
			require.NoError(t, err)
			link, err = s.NewClient().WithToken(token).CreateDownloadLink(ctx, file.Hash, client.LinkOptions{})
			require.NoError(t, err)
			requireLinkStatus(t, s, link, file, http.StatusOK, "a", "b")
			return token, link
		}

		token, revoked := createLink()
		_, link := createLink()
		s.InjectFaults("kill b2")
		require.NoError(t, administrator.RevokeToken(ctx, token))
		s.InjectFaults("start b2")
		requireLinkStatus(t, s, revoked, file, http.StatusUnauthorized, "b", "a")
		requireLinkStatus(t, s, link, file, http.StatusOK, "a", "b")

		require.NoError(t, administrator.RevokeTenantTokens(ctx, testcluster.Tenant))
		requireLinkStatus(t, s, link, file, http.StatusUnauthorized, "a", "b")

		_, link = createLink()
		require.NoError(t, administrator.RotateSealKey(ctx))
		requireLinkStatus(t, s, link, file, http.StatusUnauthorized, "a", "b")

		_, link = createLink()
		require.NoError(t, administrator.RotateTokenKey(ctx))
		requireLinkStatus(t, s, link, file, http.StatusOK, "a", "b")
		administrator, err = openKeyAdministrator(s.Cluster)
		require.NoError(t, err)
		require.NoError(t, administrator.RetireTokenKeys(ctx))
		requireLinkStatus(t, s, link, file, http.StatusUnauthorized, "a", "b")
		createLink()
	})
}

func TestLinkServesAnEvictedFile(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		file, api := f.files[1], f.NewClient()
		early, err := api.CreateDownloadLink(t.Context(), file.Hash, client.LinkOptions{})
		require.NoError(t, err)
		f.attachOwnArchives("a", "b")
		for _, site := range history.Sites {
			f.WaitForStatus(site, "has evicted all files", func(status client.SiteStatus) bool { return status.FilesStored == 0 })
		}
		hinted, err := api.CreateDownloadLink(t.Context(), file.Hash, client.LinkOptions{EnvelopeID: f.envelopeIDs[0]})
		require.NoError(t, err)
		require.EqualValues(t, file.Size, hinted.Size)
		requireLinkStatus(t, f.Scenario, hinted, file, http.StatusOK, "a", "b")
		requireLinkStatus(t, f.Scenario, early, file, http.StatusOK, "a", "b")
	})
}
