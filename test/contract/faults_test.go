package contract_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestFaults covers `serafin fault` and the promises that only show during a fault.
func TestFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), "--base-port", "0")
	for _, test := range []clusterTest{
		testInvalidFaults, testNodeKill, testPause, testWipe, testWitnessCut, testSiteKill, testLinkCut, testOneWayCut,
	} {
		c.runSerially(t, test)
		c.applyFaults(t, "heal", "start a", "start b", "start witness", "resume a", "resume b", "resume witness")
		c.waitUntilHealthy(t)
	}
}

func testInvalidFaults(t *testing.T, c *cluster) {
	for _, fault := range []string{"", "explode a", "kill", "kill c7", "cut a", "cut a a", "cut a1 a"} {
		output, err := c.runFault(t, fault)
		require.Error(t, err, fault)
		require.NotEmpty(t, output)
	}
}

// requireSigning signs an envelope from each of two nodes at the other one, with two_site durability.
func (c *cluster) requireSigning(t *testing.T, firstName, secondName string) {
	t.Helper()
	nodes := []endpoint{c.getEndpoint(firstName), c.getEndpoint(secondName)}
	for index, creator := range nodes {
		id := creator.createDefaultEnvelope(t)
		receipt := nodes[1-index].sendAction(t, id, newAction("sign", "p1")).requireReceipt(t, 200, 2, "completed")
		require.Equal(t, "two_site", receipt["durability"])
		creator.requireVersion(t, id, 2)
	}
}

func testNodeKill(t *testing.T, c *cluster) {
	killed, exited, survivor := c.getProcess(t, "a1"), c.getProcess(t, "b2"), c.getProcess(t, "a2")
	c.applyFaults(t, "kill a1")
	require.False(t, isRunning(killed.PID))
	c.requireSigning(t, "a2", "b1")
	require.NoError(t, syscall.Kill(exited.PID, syscall.SIGKILL))
	c.requireSigning(t, "a2", "b1")
	for _, name := range []string{"a3", "b3"} {
		c.waitForStatus(t, name, object{"nodes_up": 2, "nodes_total": 3, "state": "in_sync"})
		waitUntil(t, name+" reports under_replicated", func() bool {
			return c.getEndpoint(name).send(t, newGet("/v1/status")).requireJSON(t, 200)["under_replicated"].(float64) > 0
		})
	}
	require.False(t, isRunning(c.getProcess(t, "b2").PID), "a node that exits stays down")

	c.applyFaults(t, "start a", "start b2")
	for _, previous := range []process{killed, exited} {
		current := c.getProcess(t, previous.Name)
		require.True(t, isRunning(current.PID))
		require.Equal(t, previous.URL, current.URL)
	}
	require.Equal(t, survivor, c.getProcess(t, "a2"))
}

func testPause(t *testing.T, c *cluster) {
	for _, name := range []string{"b1", "witness"} {
		pid := c.getProcess(t, name).PID
		c.applyFaults(t, "pause "+name)
		require.Equal(t, "T", readProcessStatus(pid, "State"))
		c.requireSigning(t, "a1", "b2")
		c.applyFaults(t, "resume "+name)
		require.NotEqual(t, "T", readProcessStatus(pid, "State"))
		require.Equal(t, pid, c.getProcess(t, name).PID)
	}
}

func testWipe(t *testing.T, c *cluster) {
	node := c.getEndpoint("a3")
	document := node.uploadFile(t)
	id := node.createEnvelope(t, newCreateBody(document))
	record := node.getRecord(t, id)
	for _, target := range []struct{ name, observed string }{{"a3", "a3"}, {"witness", "witness"}, {"a", "a3"}} {
		wiped := c.getProcess(t, target.observed)
		c.applyFaults(t, "wipe "+target.name)
		require.False(t, isRunning(wiped.PID))
		entries, err := os.ReadDir(wiped.DataDirectory)
		require.NoError(t, err)
		require.Empty(t, entries)
		c.applyFaults(t, "start "+target.name)
		c.waitForStatus(t, "a3", object{})
		requireEqualRecords(t, record, node.getRecord(t, id))
		node.requireFile(t, document)
		c.waitUntilHealthy(t)
	}
}

func testWitnessCut(t *testing.T, c *cluster) {
	c.applyFaults(t, "cut witness a")
	c.waitForStatus(t, "a1", object{"witness_reachable": false})
	c.waitForStatus(t, "b1", object{"witness_reachable": true})
	c.requireSigning(t, "a1", "b1")
	c.applyFaults(t, "kill witness")
	c.waitForStatus(t, "b1", object{"witness_reachable": false})
	c.requireSigning(t, "a1", "b1")
}

func testSiteKill(t *testing.T, c *cluster) {
	home, survivor := c.getEndpoint("a1"), c.getEndpoint("b1")
	document, lateFile := home.uploadFile(t), newFile(3000)
	create := newPost(envelopesPath, newKey(), newCreateBody(document))
	createReceipt := home.send(t, create).requireReceipt(t, 201, 1, "sent")
	id := createReceipt["envelope_id"].(string)
	c.waitUntilHealthy(t)
	c.applyFaults(t, "kill a")

	sign := newPost(getActionsPath(id), newKey(), newAction("sign", "p1"))
	signReceipt := survivor.send(t, sign).requireReceipt(t, 200, 2, "completed")
	require.Equal(t, "single_site", signReceipt["durability"])
	c.waitForStatus(t, "b2", object{"state": "alone", "witness_reachable": true, "nodes_up": 3})
	requireEqualReceipts(t, createReceipt, survivor.send(t, create).requireJSON(t, 201))
	survivor.requireFile(t, document)
	survivor.send(t, lateFile.newPut()).requireStoredFile(t, lateFile.hash, len(lateFile.content), "single_site")
	for _, line := range survivor.send(t, newPost(bulkSendsPath, newKey(), newBulkBody(lateFile, 5))).requireBulkLines(t, 5) {
		require.Equal(t, "single_site", line["durability"], "%v", line)
	}
	voidedID := survivor.createEnvelope(t, newCreateBody(document))
	survivor.sendAction(t, voidedID, newAction("void", "")).requireReceipt(t, 200, 2, "voided")
	survivor.requireUnavailable(t, newPurge(voidedID))
	record := survivor.getRecord(t, id)
	require.Equal(t, "b", getStep(record, 2)["site"])

	c.applyFaults(t, "start a")
	c.waitForStatus(t, "a1", object{})
	requireEqualRecords(t, record, home.getRecord(t, id))
	requireEqualReceipts(t, signReceipt, home.send(t, sign).requireJSON(t, 200))
	require.Equal(t, 204, home.send(t, newPurge(voidedID)).status)
	home.requireFile(t, lateFile)
	c.waitUntilHealthy(t)
	c.requireSigning(t, "a1", "b1")
}

// requireUnavailable sends each request once, all at the same time, and expects 503.
func (e endpoint) requireUnavailable(t *testing.T, requests ...request) {
	t.Helper()
	for _, answer := range sendConcurrently(t, len(requests), func(index int) (response, error) { return e.trySend(requests[index]) }) {
		answer.requireProblem(t, "unavailable")
	}
}

func testLinkCut(t *testing.T, c *cluster) {
	home, away := c.getEndpoint("b2"), c.getEndpoint("a2")
	id, completedID := home.createDefaultEnvelope(t), home.createDefaultEnvelope(t)
	home.sendAction(t, completedID, newAction("sign", "p1")).requireReceipt(t, 200, 2, "completed")
	c.waitUntilHealthy(t)
	c.applyFaults(t, "cut a b")

	require.Equal(t, "single_site", home.sendAction(t, id, newAction("view", "p1")).requireReceipt(t, 200, 2, "sent")["durability"])
	lateFile := home.uploadFile(t)
	lateID := home.createEnvelope(t, newCreateBody(lateFile))
	for _, name := range []string{"a1", "b1"} {
		c.waitForStatus(t, name, object{"state": "alone", "witness_reachable": true})
	}
	away.createDefaultEnvelope(t)
	sign := newPost(getActionsPath(id), newKey(), newAction("sign", "p1"))
	uncertainRequests := []request{
		sign, newGet(getEnvelopePath(id)), newGet(getEnvelopePath(id) + "?min_version=2"), newGet(getEnvelopePath(lateID)),
		newGet(lateFile.getPath()), newPost(envelopesPath, newKey(), newCreateBody(lateFile)), newPurge(completedID),
	}
	away.requireUnavailable(t, uncertainRequests...)

	// Site b has acknowledged a step that site a lacks, so its death must not hand the envelope off.
	c.applyFaults(t, "kill b")
	for start := time.Now(); time.Since(start) < progressTimeout; time.Sleep(pollInterval) {
		away.requireUnavailable(t, uncertainRequests...)
	}
	c.applyFaults(t, "heal", "start b")
	away.send(t, sign).requireReceipt(t, 200, 3, "completed")
	away.requireVersion(t, lateID, 1)
	away.requireFile(t, lateFile)
}

func testOneWayCut(t *testing.T, c *cluster) {
	home, away := c.getEndpoint("a1"), c.getEndpoint("b3")
	id := home.createDefaultEnvelope(t)
	c.applyFaults(t, "cut a b --one-way")
	require.Equal(t, "single_site", home.sendAction(t, id, newAction("view", "p1")).requireReceipt(t, 200, 2, "sent")["durability"])
	away.requireUnavailable(t, newGet(getEnvelopePath(id)))
	c.applyFaults(t, "heal")
	away.requireVersion(t, id, 2)
}
