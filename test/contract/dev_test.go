package contract_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

// findBasePort returns a port after which count ports are free. They lie below 16384, where some ephemeral ranges start.
func findBasePort(t *testing.T, count int) int {
	// The random order keeps concurrent runs apart, since the ports are free again during a restart.
	for _, index := range rand.Perm(250) {
		basePort, freeCount := 11000+20*index, 0
		for offset := 1; offset <= count; offset++ {
			if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+offset)); err == nil {
				require.NoError(t, listener.Close())
				freeCount++
			}
		}
		if freeCount == count {
			return basePort
		}
	}
	t.Fatalf("no %d consecutive ports are free", count)
	return 0
}

// TestDev covers the flags and the lifecycle of `serafin dev`.
func TestDev(t *testing.T) {
	t.Parallel()
	const nodesPerSite, roundTripTime, bandwidthMbit = 4, 100 * time.Millisecond, 16
	testcluster.ReserveSlots(t, 1) // Another process could take the ports during this wait.
	directory, basePort := t.TempDir(), findBasePort(t, 2*nodesPerSite)
	flags := []string{"--nodes-per-site", strconv.Itoa(nodesPerSite), "--base-port", strconv.Itoa(basePort)}
	c := startCluster(t, directory, append(flags, "--rtt", roundTripTime.String(), "--wan-bandwidth-mbit", strconv.Itoa(bandwidthMbit))...)

	require.Len(t, c.file.Nodes, 2*nodesPerSite)
	pids := map[int]bool{c.file.Witness.PID: true}
	require.DirExists(t, c.file.Witness.DataDirectory)
	for index, node := range c.getEndpoints() {
		require.Equal(t, fmt.Sprint(node.Site, index%nodesPerSite+1), node.Name)
		require.Equal(t, fmt.Sprint("http://127.0.0.1:", basePort+index+1), node.URL)
		require.DirExists(t, node.DataDirectory)
		pids[node.PID] = true
		requireMembers(t, object{"state": "in_sync", "nodes_total": nodesPerSite}, node.sendOnce(t, newGet("/v1/status")).requireJSON(t, 200))
	}
	require.Len(t, pids, 2*nodesPerSite+1)

	// These are lower bounds, which a slow machine cannot violate.
	node, document := c.getEndpoint("a4"), newFile(2*mebibyte)
	start := time.Now()
	node.send(t, document.newPut()).requireStoredFile(t, document.hash, len(document.content), "two_site")
	require.Greater(t, time.Since(start).Seconds(), float64(8*len(document.content))/(bandwidthMbit*1e6))
	create := newPost(envelopesPath, newKey(), newCreateBody(document))
	start = time.Now()
	receipt := node.send(t, create).requireReceipt(t, 201, 1, "sent")
	require.Greater(t, time.Since(start), roundTripTime)
	id := receipt["envelope_id"].(string)
	node.sendAction(t, id, newAction("sign", "p1")).requireReceipt(t, 200, 2, "completed")
	record := node.getRecord(t, id)

	c.runSerially(t, testInterruptedBulkSend) // The long round trip widens its race.

	c.applyFaults(t, "pause b1")
	require.NoError(t, c.stop())
	for pid := range pids {
		require.False(t, isRunning(pid), "process %d outlives serafin dev", pid)
	}
	httpClient.CloseIdleConnections()

	c = startCluster(t, directory, append(flags, "--rtt", "0ms", "--file-grace-period", gracePeriod.String(), "--gc-interval", "500ms")...)
	for _, node := range []endpoint{node, c.getEndpoint("b1")} {
		requireEqualRecords(t, record, node.getRecord(t, id))
		require.Equal(t, receipt, node.send(t, create).requireJSON(t, 201))
		node.requireFile(t, document)
	}
	c.runSerially(t, testFileCollection)
}

const gracePeriod = 3 * time.Second

func (c *cluster) waitUntilCollected(t *testing.T, collected file) {
	t.Helper()
	for _, node := range c.getEndpoints() {
		waitUntil(t, node.Name+" has collected the file", func() bool { return node.send(t, newGet(collected.getPath())).status == 404 })
	}
}

func testFileCollection(t *testing.T, c *cluster) {
	first, second := c.getEndpoint("a1"), c.getEndpoint("b2")
	unreferenced, shared, released := first.uploadFile(t), first.uploadFile(t), first.uploadFile(t)
	second.createEnvelope(t, newCreateBody(shared))
	create := newPost(envelopesPath, newKey(), newCreateBody(released))
	id := first.send(t, create).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
	first.sendAction(t, id, object{"type": "sign", "party_id": "p1", "files": shared.newReferences()}).requireReceipt(t, 200, 2, "completed")

	// The grace period counts from the last upload, at either site.
	time.Sleep(gracePeriod / 2)
	lastUploadTime := time.Now()
	second.send(t, unreferenced.newPut()).requireStoredFile(t, unreferenced.hash, len(unreferenced.content), "two_site")
	c.waitUntilCollected(t, unreferenced)
	require.Greater(t, time.Since(lastUploadTime), gracePeriod)
	first.send(t, newPost(envelopesPath, newKey(), newCreateBody(unreferenced))).requireProblem(t, "file_not_found")
	second.requireFile(t, released)

	require.Equal(t, 204, second.send(t, newPurge(id)).status)
	c.waitUntilCollected(t, released)
	for _, node := range []endpoint{first, second} {
		node.requireFile(t, shared)
		node.send(t, create).requireProblem(t, "purged")
		require.Positive(t, node.send(t, newGet("/v1/status")).requireJSON(t, 200)["gc_rounds_completed"])
	}
}
