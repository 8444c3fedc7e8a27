package contract_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// progressTimeout is the time without progress after which a node answers 503.
const progressTimeout = 4 * time.Second

func testStatus(t *testing.T, c *cluster) {
	for _, node := range c.getEndpoints() {
		status := node.send(t, newGet("/v1/status")).requireJSON(t, 200)
		requireMembers(t, object{
			"site": node.Site, "node": node.Name, "state": "in_sync", "nodes_up": 3, "nodes_total": 3,
			"records_owed": 0, "files_owed": 0, "bytes_owed": 0, "files_stored": 0,
		}, status)
		require.IsType(t, 0.0, status["gc_rounds_completed"])
	}
	c.waitUntilHealthy(t)
	uploaded := c.getEndpoint("a1").uploadFile(t)
	c.getEndpoint("b1").send(t, uploaded.newPut()).requireStoredFile(t, uploaded.hash, len(uploaded.content), "two_site")
	c.getEndpoint("b2").uploadFile(t)
	for _, node := range c.getEndpoints() {
		c.waitForStatus(t, node.Name, object{"files_stored": 2})
	}
}

func testPublicRoutes(t *testing.T, c *cluster) {
	expectedKeys := c.getEndpoint("a1").getKeys(t)
	for _, key := range expectedKeys {
		require.NotContains(t, key, "d", "the key set holds a private key")
	}
	for _, node := range c.getEndpoints() {
		for _, node.token = range []string{"", "invalid"} {
			require.Equal(t, 200, node.send(t, newGet("/healthz")).status)
			require.Equal(t, 200, node.send(t, newGet("/readyz")).status)
			require.Equal(t, expectedKeys, node.getKeys(t))
			require.Contains(t, node.send(t, newGet("/openapi.json")).requireJSON(t, 200)["paths"], envelopesPath)
		}
	}
}

func testAuthentication(t *testing.T, c *cluster) {
	node := c.getEndpoint("b1")
	document, rejectedFile := node.uploadFile(t), newFile(10)
	id := node.createEnvelope(t, newCreateBody(document))
	requests := []request{
		newGet("/v1/status"), newGet(document.getPath()), newGet(getEnvelopePath(id)), newPurge(id), rejectedFile.newPut(),
		{method: http.MethodPost, path: "/v1/files", body: rejectedFile.content},
		newPost(envelopesPath, "", newCreateBody(document)), newPost(getActionsPath(id), "", newAction("void", "")),
		newPost(bulkSendsPath, "", newBulkBody(document, 1)),
	}
	anonymous := endpoint{process: node.process}
	for _, authorization := range []string{"", "Bearer", "Bearer invalid", "Bearer " + node.token[:len(node.token)-4], "Basic " + node.token, node.token} {
		for _, r := range requests {
			if authorization != "" {
				r.header = map[string]string{"Authorization": authorization}
			}
			anonymous.send(t, r).requireProblem(t, "unauthenticated")
		}
	}
	node.requireVersion(t, id, 1)
	node.send(t, newGet(rejectedFile.getPath())).requireProblem(t, "not_found")
}

func testTenancy(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		other := c.withOtherTenant(node)
		document := creator.uploadFile(t)
		create := newPost(envelopesPath, newKey(), newCreateBody(document))
		id := creator.send(t, create).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
		void := newPost(getActionsPath(id), newKey(), newAction("void", ""))
		requireHidden := func() {
			for _, r := range []request{newGet(getEnvelopePath(id)), newGet(getEnvelopePath(id) + "?min_version=1"), void, newPurge(id)} {
				other.send(t, r).requireProblem(t, "not_found")
			}
		}
		requireHidden()
		other.send(t, newGet(document.getPath())).requireProblem(t, "not_found")
		require.Equal(t, 404, other.send(t, request{method: http.MethodHead, path: document.getPath()}).status)
		other.send(t, create).requireProblem(t, "file_not_found")

		other.send(t, document.newPut()).requireStoredFile(t, document.hash, len(document.content), "two_site")
		otherID := other.send(t, create).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
		require.NotEqual(t, id, otherID)
		node.send(t, newGet(getEnvelopePath(otherID))).requireProblem(t, "not_found")

		node.send(t, void).requireReceipt(t, 200, 2, "voided")
		requireHidden()
		other.requireVersion(t, otherID, 1)
	})
}

func testUnknownResources(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		existingID := creator.createDefaultEnvelope(t)
		unknownIDs := []string{"unknown", existingID + "0", existingID[1:], strings.Repeat("x", 500), "%C3%A9%00"}
		for _, index := range []int{0, 1, len(existingID) / 2, len(existingID) - 1} {
			for _, character := range "a0" {
				if id := existingID[:index] + string(character) + existingID[index+1:]; id != existingID {
					unknownIDs = append(unknownIDs, id)
				}
			}
		}
		for _, id := range unknownIDs {
			node.sendOnce(t, newGet(getEnvelopePath(id))).requireProblem(t, "not_found")
			node.sendAction(t, id, newAction("view", "p1")).requireProblem(t, "not_found")
			node.send(t, newPurge(id)).requireProblem(t, "not_found")
		}
		node.send(t, newGet(newFile(16).getPath())).requireProblem(t, "not_found")
		node.send(t, newGet("/v1/unknown")).requireProblem(t, "not_found")
	})
}

// testFreshReads checks that no read is older than an answer that any client already has.
func testFreshReads(t *testing.T, c *cluster) {
	const viewCount = 30
	nodes := c.getEndpoints()
	id := nodes[0].createDefaultEnvelope(t)
	var mutex sync.Mutex
	var newestVersion int
	observeVersion := func(version int) int {
		mutex.Lock()
		defer mutex.Unlock()
		newestVersion = max(newestVersion, version)
		return newestVersion
	}
	sendConcurrently(t, len(nodes)+1, func(index int) (response, error) {
		for round := 0; observeVersion(0) <= viewCount; round++ {
			r, minVersion := newGet(getEnvelopePath(id)), observeVersion(0)
			if index == len(nodes) {
				r = newPost(getActionsPath(id), newKey(), newAction("view", "p1"))
			}
			answer, err := nodes[(index+round)%len(nodes)].trySendWithRetries(r)
			var body struct{ Version int }
			if err != nil || answer.status != 200 || json.Unmarshal(answer.body, &body) != nil || body.Version < minVersion {
				observeVersion(viewCount + 1) // Ends the other goroutines.
				return answer, fmt.Errorf("expected version %d or later, got %d %s (error %w)", minVersion, answer.status, answer.body, err)
			}
			observeVersion(body.Version)
		}
		return response{}, nil
	})
	for _, node := range []endpoint{c.getEndpoint("a2"), c.getEndpoint("b2")} {
		path := getEnvelopePath(id) + "?min_version="
		require.Equal(t, 200, node.send(t, newGet(path+"1")).status)
		require.Equal(t, 200, node.send(t, newGet(path+fmt.Sprint(viewCount+1))).status)
		for _, value := range []string{"abc", "-1", "1.5"} {
			node.send(t, newGet(path+value)).requireProblem(t, "invalid_request", "min_version", value)
		}
	}
	for _, answer := range sendConcurrently(t, len(nodes), func(index int) (response, error) {
		return nodes[index].trySend(newGet(getEnvelopePath(id) + "?min_version=1000"))
	}) {
		answer.requireProblem(t, "unavailable")
	}
}

// newStalledRequest returns r with only the first half of its body, and a function that ends the stall.
func newStalledRequest(r request) (stalled request, abort func()) {
	reader, writer := io.Pipe()
	// The HTTP/2 transport ends its read of the body by closing it.
	r.stream = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(r.body[:len(r.body)/2]), reader), reader}
	return r, func() { writer.CloseWithError(io.ErrUnexpectedEOF) }
}

func testStalledRequests(t *testing.T, c *cluster) {
	node, document := c.getEndpoint("a1"), newFile(100*kibibyte)
	requests := []request{
		document.newPut(),
		newPost(envelopesPath, newKey(), newCreateBody(document)),
		newMultipartPost(envelopesPath, newKey(), newRequestPart(newCreateBody(document)), document.newPart()),
		newPost(bulkSendsPath, newKey(), newBulkBody(document, 10)),
	}
	for _, answer := range sendConcurrently(t, len(requests), func(index int) (response, error) {
		stalled, abort := newStalledRequest(requests[index])
		defer abort()
		return node.trySend(stalled)
	}) {
		answer.requireProblem(t, "unavailable")
	}
	node.send(t, newGet(document.getPath())).requireProblem(t, "not_found")
}

func testSlowUpload(t *testing.T, c *cluster) {
	const chunkCount, chunkSize = 20, 100
	document := newFile(chunkCount * chunkSize)
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for offset := 0; offset < len(document.content); offset += chunkSize {
			time.Sleep((progressTimeout + time.Second) / chunkCount)
			if _, err := writer.Write(document.content[offset : offset+chunkSize]); err != nil {
				return
			}
		}
	}()
	answer := c.getEndpoint("b1").send(t, request{method: http.MethodPut, path: document.getPath(), stream: reader})
	answer.requireStoredFile(t, document.hash, len(document.content), "two_site")
	c.getEndpoint("a1").requireFile(t, document)
}

// testOverload keeps more bulk sends open than a node admits.
func testOverload(t *testing.T, c *cluster) {
	const requestCount = 64
	node := c.getEndpoint("b2")
	body := newBulkBody(node.uploadFile(t), 1)
	var rejectedKey string
	keyPrefix := newKey()
	for index, answer := range sendConcurrently(t, requestCount, func(index int) (response, error) {
		stalled, abort := newStalledRequest(newPost(bulkSendsPath, fmt.Sprint(keyPrefix, index), body))
		defer abort()
		return node.trySend(stalled)
	}) {
		if answer.status == http.StatusServiceUnavailable {
			continue
		}
		answer.requireProblem(t, "overloaded")
		rejectedKey = fmt.Sprint(keyPrefix, index)
	}
	require.NotEmpty(t, rejectedKey, "no request got 429")
	node.send(t, newPost(bulkSendsPath, rejectedKey, mergeObjects(body, object{"title": "Other"}))).requireBulkReceipts(t, 1)
}
