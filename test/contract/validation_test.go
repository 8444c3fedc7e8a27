package contract_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// invalidCase is a change to a valid body, and the field and value that the error's detail must name.
type invalidCase struct {
	overrides   object
	detailParts []string
}

func newInvalidCase(member string, value any, detailParts ...string) invalidCase {
	return invalidCase{overrides: object{member: value}, detailParts: detailParts}
}

var malformedBodies = []string{"", "{", "[]", "null", `"text"`, "{}", "{} {}", `{"title": "` + "\xff" + `"}`, strings.Repeat("[", 100000)}

func newInvalidPartyCases() []invalidCase {
	signer := newParty("p1", "signer", 1)
	newParties := func(member string, value any) array { return array{mergeObjects(signer, object{member: value})} }
	return []invalidCase{
		newInvalidCase("parties", nil, "parties"),
		newInvalidCase("parties", array{}, "parties"),
		newInvalidCase("parties", "p1", "parties", "p1"),
		newInvalidCase("parties", array{nil}, "parties"),
		newInvalidCase("parties", array{signer, signer}, "id", "p1"),
		newInvalidCase("parties", newParties("role", "cc"), "parties", "signer"),
		newInvalidCase("parties", newParties("role", "approver"), "parties", "signer"),
		newInvalidCase("parties", newParties("role", "notary"), "role", "notary"),
		newInvalidCase("parties", newParties("id", nil), "id"),
		newInvalidCase("parties", newParties("id", ""), "id"),
		newInvalidCase("parties", newParties("order", -7), "order", "-7"),
		newInvalidCase("parties", newParties("order", 1.5), "order", "1.5"),
		newInvalidCase("parties", newParties("order", "first"), "order", "first"),
		newInvalidCase("parties", newParties("email", 42), "email", "42"),
		newInvalidCase("metadata", object{"count": 42}, "metadata", "42"),
		newInvalidCase("metadata", array{"x"}, "metadata"),
	}
}

func newInvalidDocumentCases() []invalidCase {
	return []invalidCase{
		newInvalidCase("title", 42, "title", "42"),
		newInvalidCase("documents", nil, "documents"),
		newInvalidCase("documents", array{}, "documents"),
		newInvalidCase("documents", array{object{"name": "a.pdf"}}, "sha256"),
		newInvalidCase("documents", file{hash: "xyz"}.newReferences(), "sha256", "xyz"),
	}
}

func testInvalidCreates(t *testing.T, c *cluster) {
	node, key := c.getEndpoint("b1"), newKey()
	valid := newCreateBody(node.uploadFile(t))
	for _, test := range append(newInvalidPartyCases(), newInvalidDocumentCases()...) {
		t.Run(strings.Join(test.detailParts, " "), func(t *testing.T) {
			node.send(t, newPost(envelopesPath, key, mergeObjects(valid, test.overrides))).requireProblem(t, "invalid_request", test.detailParts...)
		})
	}
	for _, body := range malformedBodies {
		node.send(t, newPost(envelopesPath, key, body)).requireProblem(t, "invalid_request")
	}
	missing := newFile(16)
	node.send(t, newPost(envelopesPath, key, newCreateBody(missing))).requireProblem(t, "file_not_found", missing.hash)
	c.getEndpoint("a1").send(t, newPost(envelopesPath, key, valid)).requireReceipt(t, 201, 1, "sent")
}

func testInvalidActions(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		path, key, valid := getActionsPath(creator.createDefaultEnvelope(t)), newKey(), newAction("sign", "p1")
		for _, test := range []invalidCase{
			newInvalidCase("type", nil, "type"),
			newInvalidCase("type", "stamp", "type", "stamp"),
			newInvalidCase("type", "create", "type", "create"),
			newInvalidCase("type", "void", "party_id"),
			newInvalidCase("party_id", nil, "party_id"),
			newInvalidCase("party_id", "nobody", "party_id", "nobody"),
			{newAction("view", "nobody"), []string{"party_id", "nobody"}},
			newInvalidCase("expected_version", "one", "expected_version", "one"),
			newInvalidCase("expected_version", -1, "expected_version", "-1"),
			newInvalidCase("files", file{hash: "xyz"}.newReferences(), "sha256", "xyz"),
			newInvalidCase("files", "a.png", "files", "a.png"),
			newInvalidCase("metadata", object{"ok": true}, "metadata", "true"),
		} {
			t.Run(strings.Join(test.detailParts, " "), func(t *testing.T) {
				node.send(t, newPost(path, key, mergeObjects(valid, test.overrides))).requireProblem(t, "invalid_request", test.detailParts...)
			})
		}
		for _, body := range malformedBodies {
			node.send(t, newPost(path, key, body)).requireProblem(t, "invalid_request")
		}
		missing := newFile(16)
		node.send(t, newPost(path, key, mergeObjects(valid, object{"files": missing.newReferences()}))).requireProblem(t, "file_not_found", missing.hash)
		node.send(t, newPost(path, key, valid)).requireReceipt(t, 200, 2, "completed")
	})
}

func testMultipart(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		stored, small, large, signature := node.uploadFile(t), newFile(10), newFile(2*mebibyte+5), newFile(20*kibibyte)
		body := newCreateBody(stored)
		body["documents"] = array{stored.newReferences()[0], small.newReferences()[0], large.newReferences()[0]}
		key := newKey()
		create := newMultipartPost(envelopesPath, key, newRequestPart(body), large.newPart(), part{strings.ToUpper(small.hash), small.content})
		receipt := creator.send(t, create).requireReceipt(t, 201, 1, "sent")
		require.Equal(t, "two_site", receipt["durability"])
		id := receipt["envelope_id"].(string)
		for _, repeat := range []request{create, newPost(envelopesPath, key, body), newMultipartPost(envelopesPath, key, newRequestPart(body))} {
			require.Equal(t, receipt, node.send(t, repeat).requireJSON(t, 201))
		}

		body = object{"type": "sign", "party_id": "p1", "files": signature.newReferences()}
		sign := newMultipartPost(getActionsPath(id), key, newRequestPart(body), signature.newPart())
		receipt = node.send(t, sign).requireReceipt(t, 200, 2, "completed")
		require.Equal(t, "two_site", receipt["durability"])
		for _, reader := range []endpoint{creator, node} {
			require.Equal(t, receipt, reader.send(t, sign).requireJSON(t, 200))
			require.Equal(t, receipt, reader.send(t, newPost(getActionsPath(id), key, body)).requireJSON(t, 200))
			record := reader.getRecord(t, id)
			requireMembers(t, object{"documents": array{stored.newStoredReferences()[0], small.newStoredReferences()[0], large.newStoredReferences()[0]}}, record)
			requireMembers(t, object{"files": signature.newStoredReferences()}, getStep(record, 2))
			for _, expected := range []file{small, large, signature} {
				reader.requireFile(t, expected)
			}
		}
	})
}

func testInvalidMultipart(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		id := creator.createDefaultEnvelope(t)
		for _, path := range []string{envelopesPath, getActionsPath(id)} {
			attachment, key := newFile(1000), newKey()
			requestPart, expectedStatus, expectedVersion := newRequestPart(newCreateBody(attachment)), 201, 1
			if path != envelopesPath {
				requestPart = newRequestPart(object{"type": "view", "party_id": "p1", "files": attachment.newReferences()})
				expectedStatus, expectedVersion = 200, 2
			}
			sendParts := func(parts ...part) response { return node.send(t, newMultipartPost(path, key, parts...)) }
			sendParts().requireProblem(t, "invalid_request", "request")
			sendParts(attachment.newPart(), requestPart).requireProblem(t, "invalid_request", "request")
			sendParts(newRequestPart("{"), attachment.newPart()).requireProblem(t, "invalid_request")
			sendParts(requestPart, part{"signature", attachment.content}).requireProblem(t, "invalid_request", "signature")
			sendParts(requestPart, part{attachment.hash, attachment.content[1:]}).requireProblem(t, "hash_mismatch", attachment.hash)
			sendParts(requestPart).requireProblem(t, "file_not_found", attachment.hash)

			valid := newMultipartPost(path, key, requestPart, attachment.newPart())
			truncated, withoutBoundary := valid, valid
			truncated.body = valid.body[:len(valid.body)-500]
			withoutBoundary.header = map[string]string{"Content-Type": "multipart/form-data"}
			node.send(t, truncated).requireProblem(t, "invalid_request")
			node.send(t, withoutBoundary).requireProblem(t, "invalid_request")
			node.send(t, newGet(attachment.getPath())).requireProblem(t, "not_found")
			node.send(t, valid).requireReceipt(t, expectedStatus, expectedVersion, "sent")
		}
	})
}
