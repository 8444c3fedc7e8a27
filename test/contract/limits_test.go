package contract_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// padJSON returns body followed by spaces up to size bytes.
func padJSON(body any, size int) string {
	encoded := encodeJSON(body)
	return string(encoded) + strings.Repeat(" ", size-len(encoded))
}

func testBodyLimits(t *testing.T, c *cluster) {
	node := c.getEndpoint("a1")
	create := newCreateBody(node.uploadFile(t))
	for path, body := range map[string]object{envelopesPath: create, getActionsPath(node.createEnvelope(t, create)): newAction("view", "p1")} {
		tooLarge := newPost(path, newKey(), padJSON(body, mebibyte+1))
		node.send(t, tooLarge).requireProblem(t, "too_large")
		node.send(t, newMultipartPost(path, tooLarge.key, part{"request", tooLarge.body})).requireProblem(t, "too_large")
		tooLarge.stream = io.MultiReader(bytes.NewReader(tooLarge.body))
		node.send(t, tooLarge).requireProblem(t, "too_large")
		require.Contains(t, []int{200, 201}, node.send(t, newPost(path, tooLarge.key, padJSON(body, mebibyte))).status)
	}
}

func newSigners(count int) (parties array) {
	for index := range count {
		parties = append(parties, newParty(fmt.Sprint("p", index), "signer", 1))
	}
	return parties
}

func testPartyLimit(t *testing.T, c *cluster) {
	node := c.getEndpoint("b2")
	document := node.uploadFile(t)
	require.Len(t, node.getRecord(t, node.createEnvelope(t, newCreateBody(document, newSigners(100)...)))["parties"], 100)
	node.send(t, newPost(envelopesPath, newKey(), newCreateBody(document, newSigners(101)...))).requireProblem(t, "too_large")
}

func testFileCountLimit(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		var references array
		var parts []part
		for range 501 {
			attachment := newFile(32)
			references, parts = append(references, attachment.newReferences()...), append(parts, attachment.newPart())
		}
		sendCreate := func(fileCount int) response {
			body := mergeObjects(newCreateBody(file{}), object{"documents": references[:fileCount]})
			return creator.send(t, newMultipartPost(envelopesPath, newKey(), slices.Insert(parts[:fileCount:fileCount], 0, newRequestPart(body))...))
		}
		sendCreate(501).requireProblem(t, "too_large")
		id := sendCreate(499).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
		sendView := func(files array) response {
			return node.sendAction(t, id, object{"type": "view", "party_id": "p1", "files": files})
		}
		first, second := node.uploadFile(t).newReferences(), node.uploadFile(t).newReferences()
		sendView(slices.Concat(first, second)).requireProblem(t, "too_large")
		sendView(first).requireReceipt(t, 200, 2, "sent")
		sendView(second).requireProblem(t, "too_large")
		node.sendAction(t, id, newAction("sign", "p1")).requireReceipt(t, 200, 3, "completed")
		node.requireVersion(t, id, 3)
		sendCreate(500).requireReceipt(t, 201, 1, "sent")
	})
}

func newMetadata(keyPrefix string, entryCount, valueSize int) object {
	metadata := object{}
	for index := range entryCount {
		metadata[fmt.Sprint(keyPrefix, index)] = strings.Repeat("v", valueSize)
	}
	return metadata
}

func testMetadataLimits(t *testing.T, c *cluster) {
	node := c.getEndpoint("a2")
	document := node.uploadFile(t)
	actionsPath := getActionsPath(c.getEndpoint("b1").createEnvelope(t, newCreateBody(document)))
	for path, body := range map[string]object{envelopesPath: newCreateBody(document), actionsPath: newAction("view", "p1"), bulkSendsPath: newBulkBody(document, 1)} {
		sendMetadata := func(metadata object) response {
			return node.send(t, newPost(path, newKey(), mergeObjects(body, object{"metadata": metadata})))
		}
		require.Contains(t, []int{200, 201}, sendMetadata(newMetadata("k", 50, kibibyte)).status)
		for _, metadata := range []object{newMetadata("k", 51, 1), newMetadata("k", 1, kibibyte+1), {"k": strings.Repeat("é", 513)}, {strings.Repeat("k", kibibyte+1): ""}} {
			sendMetadata(metadata).requireProblem(t, "too_large")
		}
	}
}

func testStepLimit(t *testing.T, c *cluster) {
	const lastViewVersion, workerCount, viewsPerWorker = 1800, 50, 37
	nodes := c.getEndpoints()
	id := nodes[0].createDefaultEnvelope(t, newSigners(100)...)
	// The views outnumber the limit, so they also race at it.
	sendConcurrently(t, workerCount, func(index int) (answer response, err error) {
		for range viewsPerWorker {
			answer, err = nodes[index%len(nodes)].trySendWithRetries(newPost(getActionsPath(id), newKey(), newAction("view", "p0")))
			if err != nil || answer.status != 200 && answer.status != 413 {
				return answer, fmt.Errorf("view: status %d, body %s, error %w", answer.status, answer.body, err)
			}
		}
		return answer, nil
	})
	for _, node := range []endpoint{nodes[0], nodes[3]} {
		node.requireVersion(t, id, lastViewVersion)
		node.sendAction(t, id, newAction("view", "p0")).requireProblem(t, "too_large")
	}
	for _, answer := range sendConcurrently(t, 100, func(index int) (response, error) {
		return nodes[index%len(nodes)].trySendWithRetries(newPost(getActionsPath(id), newKey(), newAction("sign", fmt.Sprint("p", index))))
	}) {
		answer.requireJSON(t, 200)
	}
	requireMembers(t, object{"version": lastViewVersion + 100, "status": "completed"}, nodes[4].getRecord(t, id))
}

func testBulkLimits(t *testing.T, c *cluster) {
	const maxRowCount, maxBodySize = 100000, 64 * mebibyte
	node := c.getEndpoint("b1")
	document := node.uploadFile(t)
	sendBulk := func(body any) response { return node.send(t, newPost(bulkSendsPath, newKey(), body)) }
	body := newBulkBody(document, maxRowCount+1)
	sendBulk(body).requireProblem(t, "too_large")
	// The error of the last row shows that the row count passes, without the cost of creating the envelopes.
	body["rows"] = append(body["rows"].(array)[:maxRowCount-1], object{"parties": array{}})
	sendBulk(body).requireProblem(t, "invalid_request", fmt.Sprint(maxRowCount-1))

	body = newBulkBody(document, 1)
	sendBulk(padJSON(body, maxBodySize)).requireBulkReceipts(t, 1)
	sendBulk(padJSON(body, maxBodySize+1)).requireProblem(t, "too_large")
	sendBulk(mergeObjects(body, object{"rows": array{object{"parties": newSigners(101)}}})).requireProblem(t, "too_large")
	row := object{"parties": newSigners(1), "metadata": newMetadata("row", 26, 1)}
	sendBulk(mergeObjects(body, object{"metadata": newMetadata("shared", 25, 1), "rows": array{row}})).requireProblem(t, "too_large")
}
