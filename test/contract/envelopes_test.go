package contract_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func testRecord(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		document, signature := node.uploadFile(t), node.uploadFile(t)
		party := object{"id": "p1", "name": "A. Tenant", "email": "tenant@example.com"}
		partyWithDefaults := mergeObjects(party, object{"role": "signer", "order": 1})
		create := newPost(envelopesPath, newKey(), object{
			"title": "Lease", "parties": array{party}, "metadata": object{"any": "string"},
			"documents": file{hash: strings.ToUpper(document.hash)}.newReferences(),
		})
		receipts := []object{creator.send(t, create).requireReceipt(t, 201, 1, "sent")}
		id := receipts[0]["envelope_id"].(string)
		firstRecord := node.getRecord(t, id)
		requireMembers(t, object{
			"version": 1, "status": "sent", "home_site": creator.Site, "title": "Lease",
			"documents": document.newStoredReferences(), "metadata": object{"any": "string"},
			"parties": array{mergeObjects(partyWithDefaults, object{"status": "pending"})},
		}, firstRecord)

		sign := newPost(getActionsPath(id), newKey(), object{
			"type": "sign", "party_id": "p1", "files": signature.newReferences(), "expected_version": 2, "metadata": object{"ip": "192.0.2.1"},
		})
		receipts = append(receipts,
			node.sendAction(t, id, newAction("view", "p1")).requireReceipt(t, 200, 2, "sent"),
			node.send(t, sign).requireReceipt(t, 200, 3, "completed"))
		record := node.getRecord(t, id)
		requireMembers(t, object{
			"status": "completed", "documents": document.newStoredReferences(), "metadata": object{"any": "string"},
			"parties": array{mergeObjects(partyWithDefaults, object{"status": "signed"})},
		}, record)
		require.Equal(t, getStep(firstRecord, 1), getStep(record, 1))
		requireMembers(t, object{
			"type": "create", "title": "Lease", "files": document.newStoredReferences(), "metadata": object{"any": "string"},
			"idempotency_key": create.key, "site": creator.Site,
		}, getStep(record, 1))
		requireMembers(t, partyWithDefaults, getStep(record, 1)["parties"].(array)[0])
		requireMembers(t, object{"type": "view", "party_id": "p1", "files": array{}, "metadata": object{}}, getStep(record, 2))
		requireMembers(t, object{
			"type": "sign", "party_id": "p1", "files": signature.newStoredReferences(), "metadata": object{"ip": "192.0.2.1"},
			"idempotency_key": sign.key, "site": creator.Site,
		}, getStep(record, 3))
		for index, receipt := range receipts {
			requireMembers(t, object{"envelope_id": id, "step_hash": getStep(record, index+1)["hash"], "durability": "two_site"}, receipt)
		}
		for _, reader := range c.getEndpoints() {
			requireEqualRecords(t, record, reader.getRecord(t, id))
		}
	})
}

// testCanonicalJSON uses text on which common JSON encoders differ from RFC 8785.
func testCanonicalJSON(t *testing.T, c *cluster) {
	const text = "<a&b> \"q\" \\ / \x00\x01\b\f\n\r\t\x1f\x7f \u0080 é e\u0301 \u2028\u2029 \ufeff\ufffd 😀"
	metadata := object{"\U0001F600": "sorts before U+FB33 in UTF-16", "\ufb33": "", "10": "a", "9": "b", "A": "c", "a": "d", text: text, "hash": "e"}
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		party := object{"id": text, "name": text, "email": "Zoë@Example.com", "role": "signer", "order": 1000000}
		files := array{object{"name": "../" + text, "sha256": creator.uploadFile(t).hash}}
		create := newPost(envelopesPath, `key "é" \ <1>`+newKey(), object{"title": text, "parties": array{party}, "documents": files, "metadata": metadata})
		id := creator.send(t, create).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
		node.sendAction(t, id, object{"type": "sign", "party_id": text, "files": files, "metadata": metadata}).requireReceipt(t, 200, 2, "completed")
		record := node.getRecord(t, id)
		requireMembers(t, object{"title": text, "metadata": metadata}, record)
		requireMembers(t, party, record["parties"].(array)[0])
		requireMembers(t, files[0].(object), record["documents"].(array)[0])
		require.Equal(t, create.key, getStep(record, 1)["idempotency_key"])
		require.Equal(t, metadata, getStep(record, 2)["metadata"])
	})
}

func getPartyStatuses(record object) string {
	var statuses []string
	for _, party := range record["parties"].(array) {
		statuses = append(statuses, party.(object)["status"].(string))
	}
	return strings.Join(statuses, " ")
}

func testSigningOrder(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		id := creator.createDefaultEnvelope(t, newParty("last", "approver", 9), newParty("s1", "signer", 2),
			newParty("s2", "signer", 2), newParty("cc", "cc", 1), newParty("middle", "approver", 5), newParty("s3", "signer", 9))
		version := 1
		for _, stage := range []struct{ statuses, rejected, accepted string }{
			{"waiting pending pending copied waiting waiting", "sign:s3 decline:s3 approve:middle decline:middle approve:s1 sign:cc approve:cc decline:cc", "view:cc view:last view:s1 view:s1 sign:s2"},
			{"waiting pending signed copied waiting waiting", "sign:s2 decline:s2 approve:middle", "view:s2 sign:s1"},
			{"waiting signed signed copied pending waiting", "sign:middle sign:s3 approve:last", "approve:middle"},
			{"pending signed signed copied approved pending", "approve:middle decline:middle", "sign:s3"},
			{"pending signed signed copied approved signed", "sign:s3 sign:last", ""},
		} {
			require.Equal(t, stage.statuses, getPartyStatuses(node.getRecord(t, id)))
			for action := range strings.FieldsSeq(stage.rejected) {
				actionType, partyID, _ := strings.Cut(action, ":")
				node.sendAction(t, id, newAction(actionType, partyID)).requireProblem(t, "invalid_transition")
			}
			for action := range strings.FieldsSeq(stage.accepted) {
				actionType, partyID, _ := strings.Cut(action, ":")
				version++
				node.sendAction(t, id, newAction(actionType, partyID)).requireReceipt(t, 200, version, "sent")
			}
		}
		node.sendAction(t, id, newAction("approve", "last")).requireReceipt(t, 200, version+1, "completed")
		require.Equal(t, "approved signed signed copied approved signed", getPartyStatuses(creator.getRecord(t, id)))
	})
}

func testTerminalStates(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		document := creator.uploadFile(t)
		for _, test := range []struct {
			status, actionType, partyID, partyStatuses string
		}{
			{"completed", "sign", "p1", "signed approved"},
			{"declined", "decline", "p1", "declined approved"},
			{"voided", "void", "", " approved"},
		} {
			id := creator.createEnvelope(t, newCreateBody(document, newParty("p1", "signer", 1), newParty("p2", "approver", 1)))
			node.sendAction(t, id, newAction("approve", "p2")).requireReceipt(t, 200, 2, "sent")
			node.sendAction(t, id, newAction(test.actionType, test.partyID)).requireReceipt(t, 200, 3, test.status)
			record := node.getRecord(t, id)
			require.Equal(t, test.status, record["status"])
			require.Contains(t, getPartyStatuses(record), test.partyStatuses)
			for _, actionType := range []string{"view", "sign", "approve", "decline"} {
				node.sendAction(t, id, newAction(actionType, "p1")).requireProblem(t, "invalid_transition")
			}
			node.sendAction(t, id, newAction("void", "")).requireProblem(t, "invalid_transition")
			requireEqualRecords(t, record, creator.getRecord(t, id))
		}
		id := creator.createEnvelope(t, newCreateBody(document, newParty("p1", "signer", 2), newParty("p2", "approver", 1)))
		node.sendAction(t, id, newAction("decline", "p2")).requireReceipt(t, 200, 2, "declined")
	})
}

func testExpectedVersion(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		id := creator.createDefaultEnvelope(t)
		newView := func(version int) object { return object{"type": "view", "party_id": "p1", "expected_version": version} }
		node.sendAction(t, id, newView(1)).requireReceipt(t, 200, 2, "sent")
		for _, version := range []int{1, 3, 1000} {
			node.sendAction(t, id, newView(version)).requireProblem(t, "version_conflict")
		}
		creator.sendAction(t, id, newView(2)).requireReceipt(t, 200, 3, "sent")
		node.sendAction(t, id, newView(3)).requireReceipt(t, 200, 4, "sent")
	})
}

func testConcurrentActions(t *testing.T, c *cluster) {
	nodes := c.getEndpoints()
	sendFromEveryNode := func(id string, newBody func(index int) object) []response {
		return sendConcurrently(t, len(nodes), func(index int) (response, error) {
			return nodes[index].trySendWithRetries(newPost(getActionsPath(id), newKey(), newBody(index)))
		})
	}
	requireOneAccepted := func(answers []response, expectedCode string) {
		acceptedCount := 0
		for _, answer := range answers {
			if answer.status == 200 {
				acceptedCount++
			} else {
				answer.requireProblem(t, expectedCode)
			}
		}
		require.Equal(t, 1, acceptedCount)
	}
	var parties array
	for index := range nodes {
		parties = append(parties, newParty(fmt.Sprint("p", index), "signer", 1))
	}
	for _, creator := range nodes {
		id := creator.createDefaultEnvelope(t, parties...)
		answers := sendFromEveryNode(id, func(index int) object { return newAction("sign", fmt.Sprint("p", index)) })
		record := creator.getRecord(t, id)
		requireMembers(t, object{"status": "completed", "version": len(nodes) + 1}, record)
		for index, answer := range answers {
			receipt := answer.requireJSON(t, 200)
			step := getStep(record, int(receipt["version"].(float64)))
			requireMembers(t, object{"hash": receipt["step_hash"], "party_id": fmt.Sprint("p", index)}, step)
			require.Equal(t, receipt["version"] == record["version"], receipt["status"] == "completed")
		}

		id = creator.createDefaultEnvelope(t)
		requireOneAccepted(sendFromEveryNode(id, func(int) object { return object{"type": "view", "party_id": "p1", "expected_version": 1} }), "version_conflict")
		endings := []object{newAction("sign", "p1"), newAction("decline", "p1"), newAction("void", "")}
		requireOneAccepted(sendFromEveryNode(id, func(index int) object { return endings[index%len(endings)] }), "invalid_transition")
		creator.requireVersion(t, id, 3)
	}
}

func testPurge(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		document := creator.uploadFile(t)
		keptID := creator.createEnvelope(t, newCreateBody(document))
		for _, ending := range []object{newAction("sign", "p1"), newAction("decline", "p1"), newAction("void", "")} {
			create := newPost(envelopesPath, newKey(), newCreateBody(document))
			id := creator.send(t, create).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)
			node.send(t, newPurge(id)).requireProblem(t, "invalid_transition")
			action := newPost(getActionsPath(id), newKey(), ending)
			node.send(t, action).requireJSON(t, 200)
			for _, purger := range []endpoint{node, node, creator} {
				answer := purger.send(t, newPurge(id))
				require.Equal(t, 204, answer.status, "%s", answer.body)
			}
			for _, reader := range c.getEndpoints() {
				for _, r := range []request{newGet(getEnvelopePath(id)), newGet(getEnvelopePath(id) + "?min_version=2"), newSessionGet(id, 1), create, action} {
					reader.send(t, r).requireProblem(t, "purged")
				}
			}
			node.sendAction(t, id, newAction("view", "p1")).requireProblem(t, "purged")
			c.withOtherTenant(node).send(t, newGet(getEnvelopePath(id))).requireProblem(t, "not_found")
		}
		node.requireVersion(t, keptID, 1)
		node.requireFile(t, document)
	})
}
