package contract_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newBulkBody(document file, rowCount int) object {
	rows := make(array, rowCount)
	for index := range rows {
		rows[index] = object{"parties": array{object{"id": "p1", "name": "N", "email": fmt.Sprintf("%d@example.com", index)}}}
	}
	return object{"title": "Policy update", "documents": document.newReferences(), "rows": rows}
}

// requireBulkLines checks that there is one line per row, and returns the lines by row index.
func (r response) requireBulkLines(t *testing.T, rowCount int) []object {
	t.Helper()
	require.Equal(t, 200, r.status, "%.500s", r.body)
	r.requireMediaType(t, "application/x-ndjson")
	require.Equal(t, rowCount, bytes.Count(r.body, []byte("\n")))
	lines := make([]object, rowCount)
	for text := range bytes.Lines(r.body) {
		var line object
		require.NoError(t, json.Unmarshal(text, &line))
		index := int(line["row"].(float64))
		require.Nil(t, lines[index], "row %d has two lines", index)
		lines[index] = line
	}
	return lines
}

func (r response) requireBulkReceipts(t *testing.T, rowCount int) []object {
	t.Helper()
	receipts, distinctIDs := r.requireBulkLines(t, rowCount), map[any]bool{}
	for _, receipt := range receipts {
		requireMembers(t, object{"version": 1, "status": "sent", "durability": "two_site"}, receipt)
		distinctIDs[receipt["envelope_id"]] = true
	}
	require.Len(t, distinctIDs, rowCount)
	return receipts
}

func testBulkSend(t *testing.T, c *cluster) {
	const rowCount = 20
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		document := node.uploadFile(t)
		body := mergeObjects(newBulkBody(document, rowCount), object{"metadata": object{"shared": "request", "overlaid": "request"}})
		rows := body["rows"].(array)
		rows[1].(object)["metadata"] = object{"overlaid": "row", "own": "row"}
		rows[3] = rows[2] // Equal rows still make two envelopes.
		send := newPost(bulkSendsPath, newKey(), body)
		receipts := creator.send(t, send).requireBulkReceipts(t, rowCount)
		for index, receipt := range receipts {
			record := node.getRecord(t, receipt["envelope_id"].(string))
			expectedMetadata := body["metadata"]
			if index == 1 {
				expectedMetadata = object{"shared": "request", "overlaid": "row", "own": "row"}
			}
			party := mergeObjects(rows[index].(object)["parties"].(array)[0].(object), object{"role": "signer", "order": 1, "status": "pending"})
			requireMembers(t, object{"title": "Policy update", "documents": document.newStoredReferences(), "metadata": expectedMetadata, "parties": array{party}}, record)
			require.Equal(t, receipt["step_hash"], getStep(record, 1)["hash"])
		}
		id := receipts[0]["envelope_id"].(string)
		node.sendAction(t, id, newAction("sign", "p1")).requireReceipt(t, 200, 2, "completed")
		require.Equal(t, receipts, node.send(t, send).requireBulkReceipts(t, rowCount))

		for _, overrides := range []object{{"title": "Other"}, {"rows": rows[:5]}, {"rows": append(rows[:rowCount:rowCount], rows[0])}} {
			node.send(t, newPost(bulkSendsPath, send.key, mergeObjects(body, overrides))).requireProblem(t, "idempotency_key_reused")
		}
		c.withOtherTenant(node).send(t, send).requireProblem(t, "file_not_found")
		withoutKey := newPost(bulkSendsPath, "", newBulkBody(document, 1))
		require.NotEqual(t, node.send(t, withoutKey).requireBulkReceipts(t, 1)[0]["envelope_id"], node.send(t, withoutKey).requireBulkReceipts(t, 1)[0]["envelope_id"])

		require.Equal(t, 204, node.send(t, newPurge(id)).status)
		lines := node.send(t, send).requireBulkLines(t, rowCount)
		requireMembers(t, object{"status": 410, "code": "purged", "retryable": false}, lines[0]["error"])
		require.Equal(t, receipts[1:], lines[1:])
	})
}

func testInvalidBulkSends(t *testing.T, c *cluster) {
	node, key := c.getEndpoint("b3"), newKey()
	valid := newBulkBody(node.uploadFile(t), 3)
	rows := valid["rows"].(array)
	tests := append(newInvalidDocumentCases(), newInvalidCase("rows", nil, "rows"), newInvalidCase("rows", array{}, "rows"), newInvalidCase("rows", array{7}, "rows", "7"))
	for _, test := range newInvalidPartyCases() {
		invalidRow := mergeObjects(rows[2].(object), test.overrides)
		tests = append(tests, newInvalidCase("rows", array{rows[0], rows[1], invalidRow}, append(test.detailParts, "rows[2]")...))
	}
	for _, test := range tests {
		t.Run(strings.Join(test.detailParts, " "), func(t *testing.T) {
			node.send(t, newPost(bulkSendsPath, key, mergeObjects(valid, test.overrides))).requireProblem(t, "invalid_request", test.detailParts...)
		})
	}
	for _, body := range malformedBodies {
		node.send(t, newPost(bulkSendsPath, key, body)).requireProblem(t, "invalid_request")
	}
	node.send(t, newPost(bulkSendsPath, key, newBulkBody(newFile(16), 3))).requireProblem(t, "file_not_found")
	// A row that an earlier attempt had created would conflict with this title.
	node.send(t, newPost(bulkSendsPath, key, mergeObjects(valid, object{"title": "Other"}))).requireBulkReceipts(t, 3)
}

// testInterruptedBulkSend repeats the request at the other site while rows are still in flight between the sites.
func testInterruptedBulkSend(t *testing.T, c *cluster) {
	for _, rowCount := range []int{200, 200, 3000} {
		c.requireResumedBulkSend(t, rowCount)
	}
}

func (c *cluster) requireResumedBulkSend(t *testing.T, rowCount int) {
	first, second := c.getEndpoint("a1"), c.getEndpoint("b1")
	send := newPost(bulkSendsPath, newKey(), newBulkBody(first.uploadFile(t), rowCount))
	stream, err := first.openResponse(send)
	require.NoError(t, err)
	text, err := bufio.NewReader(stream.Body).ReadBytes('\n')
	require.NoError(t, stream.Body.Close())
	require.NoError(t, err)
	var earlyReceipt object
	require.NoError(t, json.Unmarshal(text, &earlyReceipt))

	receipts := second.send(t, send).requireBulkReceipts(t, rowCount)
	require.Equal(t, earlyReceipt, receipts[int(earlyReceipt["row"].(float64))])
	for index, receipt := range first.send(t, send).requireBulkReceipts(t, rowCount) {
		require.Equal(t, receipts[index], receipt)
	}
}
