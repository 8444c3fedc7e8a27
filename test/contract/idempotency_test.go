package contract_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func testCreateKeys(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		document, key := creator.uploadFile(t), newKey()
		body := mergeObjects(newCreateBody(document), object{"metadata": object{"a": "1", "b": "2"}})
		receipt := creator.send(t, newPost(envelopesPath, key, body)).requireReceipt(t, 201, 1, "sent")
		id := receipt["envelope_id"].(string)
		node.sendAction(t, id, newAction("sign", "p1")).requireReceipt(t, 200, 2, "completed")

		reformatted := fmt.Sprintf(` { "title" : "L\u0065ase", "metadata": {"b": "2", "a": "1"},
			"parties": [ {"order": 1, "role": "signer", "name": "Name of p1", "id": "p1", "email": "p1@example.com"} ],
			"documents": [{"sha256": %q, "name": "file.pdf"}] }`+"\r\n", document.hash)
		for _, repeater := range c.getEndpoints() {
			require.Equal(t, receipt, repeater.send(t, newPost(envelopesPath, key, reformatted)).requireJSON(t, 201))
		}
		for _, overrides := range []object{
			{"title": "Other"}, {"metadata": nil}, {"metadata": object{"a": "12", "b": ""}},
			{"parties": array{newParty("p1", "signer", 2)}}, {"documents": node.uploadFile(t).newReferences()},
			{"documents": array{object{"name": "other.pdf", "sha256": document.hash}}},
		} {
			node.send(t, newPost(envelopesPath, key, mergeObjects(body, overrides))).requireProblem(t, "idempotency_key_reused")
		}
		node.send(t, newPost(envelopesPath, key, newCreateBody(newFile(16)))).decodeObject(t, 422, "application/problem+json")
		node.requireVersion(t, id, 2)

		distinctIDs := map[any]bool{id: true}
		for _, otherKey := range []string{"", "", strings.ToLower(key)} {
			distinctIDs[node.send(t, newPost(envelopesPath, otherKey, body)).requireReceipt(t, 201, 1, "sent")["envelope_id"]] = true
		}
		require.Len(t, distinctIDs, 4)
	})
}

func testActionKeys(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		document, key := creator.uploadFile(t), newKey()
		create := newPost(envelopesPath, key, newCreateBody(document, newParty("p1", "signer", 1), newParty("p2", "signer", 2)))
		id := creator.send(t, create).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
		path := getActionsPath(id)

		// The key of the create is free in the scope of the envelope.
		first := newPost(path, key, object{"type": "sign", "party_id": "p1", "expected_version": 3})
		second := newPost(path, newKey(), newAction("sign", "p2"))
		node.send(t, first).requireProblem(t, "version_conflict")
		node.send(t, second).requireProblem(t, "invalid_transition")
		node.send(t, newPost(path, "", newAction("view", "p1"))).requireReceipt(t, 200, 2, "sent")
		node.send(t, newPost(path, "", newAction("view", "p1"))).requireReceipt(t, 200, 3, "sent")
		firstReceipt := node.send(t, first).requireReceipt(t, 200, 4, "sent")
		secondReceipt := node.send(t, second).requireReceipt(t, 200, 5, "completed")

		reformatted := newPost(path, key, `{ "party_id": "p1", "type": "sign",   "expected_version": 3 }`)
		for _, repeater := range c.getEndpoints() {
			require.Equal(t, firstReceipt, repeater.send(t, reformatted).requireJSON(t, 200))
			require.Equal(t, secondReceipt, repeater.send(t, second).requireJSON(t, 200))
		}
		for _, overrides := range []object{
			{"type": "decline"}, {"party_id": "p1"}, {"party_id": "nobody"}, {"expected_version": 4},
			{"metadata": object{"a": "1"}}, {"files": document.newReferences()},
		} {
			node.send(t, newPost(path, second.key, mergeObjects(newAction("sign", "p2"), overrides))).requireProblem(t, "idempotency_key_reused")
		}
		creator.requireVersion(t, id, 5)

		otherPath := getActionsPath(creator.createEnvelope(t, newCreateBody(document)))
		node.send(t, newPost(otherPath, second.key, newAction("void", ""))).requireReceipt(t, 200, 2, "voided")
	})
}

func testKeyLength(t *testing.T, c *cluster) {
	node := c.getEndpoint("a3")
	document := node.uploadFile(t)
	for _, r := range []request{
		newPost(envelopesPath, "", newCreateBody(document)),
		newPost(getActionsPath(node.createEnvelope(t, newCreateBody(document))), "", newAction("view", "p1")),
		newPost(bulkSendsPath, "", newBulkBody(document, 2)),
	} {
		character := r.path[len("/v1/") : len("/v1/")+1] // Differs between a create and a bulk send.
		for _, r.key = range []string{character, strings.Repeat(character, 255), character + strings.Repeat("é", 254)} {
			answer := node.send(t, r)
			require.Contains(t, []int{200, 201}, answer.status, "%s", answer.body)
			require.NotContains(t, string(answer.body), `"error"`)
		}
		for _, r.header["Idempotency-Key"] = range []string{"", strings.Repeat(character, 256)} {
			node.send(t, r).requireProblem(t, "invalid_request", "Idempotency-Key")
		}
	}
}

func testConcurrentRepeats(t *testing.T, c *cluster) {
	nodes := c.getEndpoints()
	requireOneReceipt := func(r request, nodes []endpoint, httpStatus, version int) object {
		answers := sendConcurrently(t, 12, func(index int) (response, error) { return nodes[index%len(nodes)].trySendWithRetries(r) })
		receipt := answers[0].requireReceipt(t, httpStatus, version, "sent")
		for _, answer := range answers {
			requireEqualReceipts(t, receipt, answer.requireJSON(t, httpStatus))
		}
		return receipt
	}
	body := newCreateBody(nodes[0].uploadFile(t))
	for _, siteNodes := range [][]endpoint{nodes[:3], nodes[3:]} {
		id := requireOneReceipt(newPost(envelopesPath, newKey(), body), siteNodes, 201, 1)["envelope_id"].(string)
		requireOneReceipt(newPost(getActionsPath(id), newKey(), newAction("view", "p1")), nodes, 200, 2)
		nodes[0].requireVersion(t, id, 2)
	}

	// Creates at both sites at once may make two envelopes. Each must be usable, and no repeat makes a third.
	create := newPost(envelopesPath, newKey(), body)
	distinctIDs := map[string]bool{}
	for range 2 {
		for _, answer := range sendConcurrently(t, len(nodes), func(index int) (response, error) { return nodes[index].trySendWithRetries(create) }) {
			distinctIDs[answer.requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)] = true
		}
	}
	require.LessOrEqual(t, len(distinctIDs), 2)
	for id := range distinctIDs {
		nodes[0].sendAction(t, id, newAction("sign", "p1")).requireReceipt(t, 200, 2, "completed")
		nodes[3].requireVersion(t, id, 2)
	}
}
