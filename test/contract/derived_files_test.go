package contract_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// derivedFile is a file that starts with the bytes of base.
type derivedFile struct {
	file
	base file
}

func (f file) appendRandomBytes(count int) derivedFile {
	content := slices.Concat(f.content, newFile(count).content)
	return derivedFile{file{content: content, hash: computeHash(content)}, f}
}

func (f derivedFile) newAppendedPart() part {
	return part{f.hash + "+" + f.base.hash, f.content[len(f.base.content):]}
}

func (f derivedFile) newAppendedPut() request {
	return request{method: http.MethodPut, path: f.getPath() + "?base=" + f.base.hash, body: f.newAppendedPart().content}
}

func newSignPart(partyID string, signed file) part {
	return newRequestPart(mergeObjects(newAction("sign", partyID), object{"files": signed.newReferences()}))
}

// testDerivedUploads extends each file at alternating sites, so most bases are derived themselves.
func testDerivedUploads(t *testing.T, c *cluster) {
	nodes := c.getEndpoints()
	for _, sizes := range [][]int{
		{0, 1, 0, 62, 1, 64, 5000},
		{400 * kibibyte, 17 * kibibyte, 0, 100 * kibibyte, 300 * kibibyte, 300 * kibibyte, 1},
		{mebibyte, 1, mebibyte, 20 * kibibyte},
		{3*mebibyte + 17, 60 * kibibyte, mebibyte + 1, 3},
	} {
		current := newFile(sizes[0])
		nodes[1].send(t, current.newPut()).requireStoredFile(t, current.hash, sizes[0], "two_site")
		for index, appendedSize := range sizes[1:] {
			next := current.appendRandomBytes(appendedSize)
			uploader, remote := nodes[4*index%len(nodes)], nodes[(4*index+3)%len(nodes)]
			uploader.send(t, next.newAppendedPut()).requireStoredFile(t, next.hash, len(next.content), "two_site")
			uploader.requireFile(t, next.file)
			remote.requireFile(t, next.file)
			remote.send(t, next.newAppendedPut()).requireJSON(t, 200)
			current = next.file
		}
	}
}

func testInvalidDerivedUploads(t *testing.T, c *cluster) {
	node, remote := c.getEndpoint("a1"), c.getEndpoint("b2")
	signed := newFile(100 * kibibyte).appendRandomBytes(20 * kibibyte)
	node.send(t, signed.newAppendedPut()).requireProblem(t, "file_not_found", signed.base.hash)
	c.withOtherTenant(node).send(t, signed.base.newPut()).requireJSON(t, 201)
	c.withOtherTenant(node).send(t, signed.newAppendedPut()).requireJSON(t, 201)
	node.send(t, signed.newAppendedPut()).requireProblem(t, "file_not_found", signed.base.hash)

	node.send(t, signed.base.newPut()).requireJSON(t, 201)
	for _, body := range [][]byte{nil, signed.content, newFile(20 * kibibyte).content, newFile(2 * mebibyte).content} {
		mismatch := signed.newAppendedPut()
		mismatch.body = body
		node.send(t, mismatch).requireProblem(t, "hash_mismatch", signed.hash)
	}
	for _, query := range []string{"?base=", "?base=abc", "?base=" + signed.base.hash + "&base=" + signed.base.hash} {
		node.send(t, request{method: http.MethodPut, path: signed.getPath() + query}).requireProblem(t, "invalid_request", "base")
	}
	node.send(t, request{method: http.MethodPost, path: "/v1/files?base=" + signed.base.hash}).requireProblem(t, "invalid_request", "base")
	remote.send(t, newGet(signed.getPath())).requireProblem(t, "not_found")

	node.send(t, signed.newAppendedPut()).requireJSON(t, 201)
	signed.base = newFile(len(signed.base.content))
	node.send(t, signed.newAppendedPut()).requireProblem(t, "file_not_found", signed.base.hash)
}

// testDerivedRepeatWithoutBase uploads only the whole file, which leaves the state after the collection of a base.
func testDerivedRepeatWithoutBase(t *testing.T, c *cluster) {
	node, signed := c.getEndpoint("b1"), newFile(100*kibibyte).appendRandomBytes(20*kibibyte)
	node.send(t, signed.newPut()).requireJSON(t, 201)
	node.send(t, signed.newAppendedPut()).requireStoredFile(t, signed.hash, len(signed.content), "two_site")
	otherBytes := signed.newAppendedPut()
	otherBytes.body = newFile(len(otherBytes.body)).content
	node.send(t, otherBytes).requireProblem(t, "file_not_found", signed.base.hash)
}

func testDerivedParts(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		draft := newFile(10 * kibibyte).appendRandomBytes(3 * kibibyte)
		create := newCreateBody(draft.base, newParty("p1", "signer", 1), newParty("p2", "signer", 1))
		create["documents"] = slices.Concat(draft.base.newReferences(), draft.newReferences(), draft.newReferences())
		post := newMultipartPost(envelopesPath, newKey(), newRequestPart(create), draft.base.newPart(), draft.newAppendedPart(), draft.newAppendedPart())
		id := creator.send(t, post).requireReceipt(t, 201, 1, "sent")["envelope_id"].(string)

		signed, key := draft.appendRandomBytes(2*kibibyte), newKey()
		sign := func(filePart part) response {
			return node.send(t, newMultipartPost(getActionsPath(id), key, newSignPart("p1", signed.file), filePart))
		}
		appended, unknownHash := signed.newAppendedPart(), newFile(1000).hash
		withUnknownBase := part{signed.hash + "+" + unknownHash, appended.content}
		sign(withUnknownBase).requireProblem(t, "file_not_found", unknownHash)
		sign(part{appended.name, signed.content}).requireProblem(t, "hash_mismatch")
		for _, name := range []string{signed.hash + "+", signed.hash + "+abc", unknownHash + "+" + draft.hash, appended.name + "+" + draft.hash} {
			sign(part{name, appended.content}).requireProblem(t, "invalid_request", "part name")
		}
		receipt := sign(appended).requireReceipt(t, 200, 2, "sent")
		require.Equal(t, "two_site", receipt["durability"])
		for _, repeat := range []part{appended, signed.newPart(), withUnknownBase} {
			requireEqualReceipts(t, receipt, sign(repeat).requireJSON(t, 200))
		}
		requireMembers(t, object{"files": signed.newStoredReferences()}, getStep(creator.getRecord(t, id), 2))
		creator.requireFile(t, signed.file)
	})
}

func testDerivedSizeLimit(t *testing.T, c *cluster) {
	node, base := c.getEndpoint("a1"), newFile(mebibyte)
	node.send(t, base.newPut()).requireJSON(t, 201)
	const appendedSize = maxFileSize - mebibyte + 1
	put := base.appendRandomBytes(1).newAppendedPut()
	put.stream, put.streamSize = openRandomStream(0, appendedSize), appendedSize
	node.send(t, put).requireProblem(t, "too_large")
}
