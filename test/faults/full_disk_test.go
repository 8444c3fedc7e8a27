package faults

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/testcluster"
)

const (
	largeTitleLength = 256 << 10
	// initialFreeBytes is just outside the reserve.
	initialFreeBytes = testcluster.SmallDiskReserveBytes + 4<<20
)

// smallDiskCluster has a client of site b that does not retry, and a document that is at both sites.
type smallDiskCluster struct {
	*testcluster.Cluster
	b        *client.Client
	document client.File
}

func startSmallDiskCluster(t *testing.T, smallNodes ...string) *smallDiskCluster {
	t.Parallel()
	options := testcluster.Options{ShardCount: 3}
	testcluster.WithSmallDisks(t, smallNodes...)(&options)
	c := &smallDiskCluster{Cluster: testcluster.Start(t, options)}
	document := client.NewFile("document.pdf", []byte(rand.Text()))
	_, err := c.NewClient().UploadFile(t.Context(), document)
	require.NoError(t, err)
	c.document = document.GetReference()
	clientOptions, err := clusterclient.NewOptions(c.File)
	require.NoError(t, err)
	clientOptions.Token, clientOptions.DisableRetries = c.File.Tokens[testcluster.Tenant], true
	unrestricted, err := client.New(clientOptions)
	require.NoError(t, err)
	c.b, err = unrestricted.RestrictToSite("b")
	require.NoError(t, err)
	return c
}

// createLargeEnvelopes sends count creates at once, whose titles do not compress.
func (c *smallDiskCluster) createLargeEnvelopes(t *testing.T, api *client.Client, count int) error {
	var creates errgroup.Group
	for range count {
		creates.Go(func() error {
			title := make([]byte, base64.RawStdEncoding.DecodedLen(largeTitleLength))
			_, _ = rand.Read(title)
			_, err := api.CreateEnvelope(t.Context(), client.CreateRequest{
				Title: base64.RawStdEncoding.EncodeToString(title), Documents: []client.File{c.document},
				Parties: []client.Party{{ID: "p1", Name: "Signer", Email: "signer@example.com"}},
			})
			return err
		})
	}
	return creates.Wait()
}

func TestStepsOfThePeerStopNoNodeOfAFullSite(t *testing.T) {
	siteNodes := []string{"a1", "a2", "a3"}
	c := startSmallDiskCluster(t, siteNodes...)
	c.ApplyFaults("kill witness") // Site a cannot fence itself.
	for _, name := range siteNodes {
		c.FillDisk(name, initialFreeBytes)
	}
	for c.createLargeEnvelopes(t, c.b, 2) == nil || c.GetFreeBytes("a1") > testcluster.SmallDiskReserveBytes {
		require.Positive(t, c.GetFreeBytes("a1"))
	}
	require.Error(t, c.createLargeEnvelopes(t, c.b, testcluster.SmallDiskReserveBytes/largeTitleLength))
	for _, name := range siteNodes {
		require.Positive(t, c.GetFreeBytes(name))
		c.RemoveFiller(name)
	}
	c.ApplyFaults("start witness")
	c.WaitUntilHealthy()
	require.NoError(t, c.createLargeEnvelopes(t, c.NewSiteClient("a"), 6))
}

func TestOneFullNodeStopsNeitherItselfNorAShard(t *testing.T) {
	c := startSmallDiskCluster(t, "a1")
	c.FillDisk("a1", initialFreeBytes)
	api := c.NewSiteClient("b")
	for range initialFreeBytes / largeTitleLength {
		require.NoError(t, c.createLargeEnvelopes(t, api, 2))
	}
	require.Positive(t, c.GetFreeBytes("a1"))
	c.WaitForStatus("a", "a1 is degraded", func(status client.SiteStatus) bool { return status.NodesDegraded == 1 })
	c.RemoveFiller("a1")
	c.WaitUntilHealthy()
}

func TestTwoFullNodesFailNoWriteAtTheOtherSite(t *testing.T) {
	c := startSmallDiskCluster(t, "a1", "a2")
	c.FillDisk("a1", testcluster.SmallDiskReserveBytes-1<<20)
	c.FillDisk("a2", testcluster.SmallDiskReserveBytes-1<<20)
	c.document = client.NewFile("document.pdf", []byte(rand.Text()))
	require.NoError(t, c.createLargeEnvelopes(t, c.b, 1))
	c.waitForMode(client.ModeFenced)
	c.RemoveFiller("a1")
	c.RemoveFiller("a2")
	c.waitForMode(client.ModeActive)
}

func TestDiskWithoutFreeInodesCountsAsFull(t *testing.T) {
	c := startSmallDiskCluster(t, "a1", "a2")
	c.FillInodes("a1", 100)
	c.WaitForStatus("a", "a1 is degraded", func(status client.SiteStatus) bool { return slices.Contains(status.DegradedNodes, "a1") })
	c.WaitUntil("the status names the disk", func() error {
		output, _ := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "status", "--cluster", filepath.Join(c.Directory, clusterfile.Name)).CombinedOutput()
		if !regexp.MustCompile("disk_nearly_full.*a1").Match(output) {
			return fmt.Errorf("it is %s", output)
		}
		return nil
	})
	c.FillInodes("a1", 0)
	c.FillInodes("a2", 0)
	c.waitForMode(client.ModeFenced)
	_, err := c.NewSiteClient("b").UploadFile(t.Context(), client.NewFile("large.pdf", make([]byte, 2<<20)))
	require.NoError(t, err)
}

func (c *smallDiskCluster) waitForMode(expected client.SiteMode) {
	c.WaitForStatus("a", "is "+string(expected), func(status client.SiteStatus) bool { return status.Mode == expected })
}

// createWithNewDocument sends one create to site b, with a file that neither site has.
func (c *smallDiskCluster) createWithNewDocument(t *testing.T) error {
	c.document = client.NewFile("document.pdf", []byte(rand.Text()))
	return c.createLargeEnvelopes(t, c.b, 1)
}

func TestSiteWithAnExhaustedAndADeadNodeFencesItselfUntilThereIsSpace(t *testing.T) {
	c := startSmallDiskCluster(t, "a3")
	c.FillDisk("a3", testcluster.SmallDiskReserveBytes/5)
	// A shard loses its leader only if its replica on a3 lacks commands.
	api := c.NewSiteClient("b")
	for range 12 {
		require.NoError(t, c.createLargeEnvelopes(t, api, 2))
	}
	c.ApplyFaults("kill a1")
	c.waitForMode(client.ModeFenced)
	c.WaitUntil("site b accepts a create", func() error { return c.createWithNewDocument(t) })
	c.RemoveFiller("a3")
	c.waitForMode(client.ModeActive)
	c.WaitForState("a", client.StateInSync)
}

func TestFullSiteFencesItselfAlthoughThePeerHasOneFullNode(t *testing.T) {
	fullNodes := []string{"b1", "a1", "a2"}
	c := startSmallDiskCluster(t, fullNodes...)
	for _, name := range fullNodes {
		c.FillDisk(name, testcluster.SmallDiskReserveBytes-1<<20)
	}
	c.waitForMode(client.ModeFenced)
	c.document = client.NewFile("document.pdf", []byte(rand.Text()))
	require.NoError(t, c.createLargeEnvelopes(t, c.NewSiteClient("b"), 1))
}

func startFullSiteWithoutWitness(t *testing.T) *smallDiskCluster {
	c := startSmallDiskCluster(t, "a1", "a2")
	c.ApplyFaults("kill witness")
	c.WaitForStatus("b", "has lost the witness", func(status client.SiteStatus) bool { return !status.WitnessReachable })
	c.FillDisk("a1", testcluster.SmallDiskReserveBytes-1<<20)
	c.FillDisk("a2", testcluster.SmallDiskReserveBytes-1<<20)
	return c
}

func TestRefusalNamesTheFullNodesOfASiteThatCannotFenceItself(t *testing.T) {
	c := startFullSiteWithoutWitness(t)
	c.WaitUntil("site b names the full disks", func() error {
		if answer := fmt.Sprint(c.createWithNewDocument(t)); !regexp.MustCompile(`disk_full.*\[a1 a2\]`).MatchString(answer) {
			return fmt.Errorf("the error is %s", answer)
		}
		return nil
	})
	c.RemoveFiller("a1")
	c.WaitUntil("site b accepts a create", func() error { return c.createWithNewDocument(t) })
}

func TestFileThatExceedsTheFreeSpaceOfTheOtherSiteIsRefused(t *testing.T) {
	c := startSmallDiskCluster(t, "a1", "a2")
	c.FillDisk("a1", testcluster.SmallDiskReserveBytes+6<<20)
	c.FillDisk("a2", testcluster.SmallDiskReserveBytes+6<<20)
	c.ApplyFaults("kill witness")
	content := make([]byte, 8<<20)
	_, _ = rand.Read(content)
	_, err := c.b.UploadFile(t.Context(), client.NewFile("large.pdf", content))
	require.ErrorContains(t, err, "disk_full")
	require.NoError(t, c.createLargeEnvelopes(t, c.NewSiteClient("b"), 1))
}
