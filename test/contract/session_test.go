package contract_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSessionGet(id string, minVersion int) request {
	return newGet(fmt.Sprintf("%s?consistency=session&min_version=%d", getEnvelopePath(id), minVersion))
}

func testSessionReads(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		id := creator.createDefaultEnvelope(t)
		creator.sendAction(t, id, newAction("view", "p1")).requireReceipt(t, 200, 2, "sent")
		requireEqualRecords(t, creator.getRecord(t, id), node.send(t, newSessionGet(id, 2)).requireJSON(t, 200))
		node.send(t, newSessionGet(id, 0)).requireJSON(t, 200)
		c.withOtherTenant(node).send(t, newSessionGet(id, 1)).requireProblem(t, "not_found")
		for query, parameter := range map[string]string{
			"consistency=session": "min_version", "consistency=session&min_version=": "min_version", "consistency=session&min_version=-1": "min_version",
			"consistency=eventual&min_version=1": "consistency", "consistency=&min_version=1": "consistency",
		} {
			node.send(t, newGet(getEnvelopePath(id)+"?"+query)).requireProblem(t, "invalid_request", parameter)
		}
	})
}

func testRecordsInReceipts(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		requireRecord := func(receiver endpoint, write request, httpStatus int) (id string) {
			write.header = map[string]string{"Content-Type": "application/json", "Prefer": "wait=5, return=representation"}
			answer := receiver.send(t, write)
			receipt := answer.requireJSON(t, httpStatus)
			require.Equal(t, "return=representation", answer.header.Get("Preference-Applied"))
			record := receipt["record"].(object)
			receiver.verifyRecord(t, record)
			requireEqualRecords(t, receiver.getRecord(t, receipt["envelope_id"].(string)), record)
			return record["id"].(string)
		}
		create := newPost(envelopesPath, newKey(), newCreateBody(creator.uploadFile(t)))
		id := requireRecord(creator, create, 201)
		require.Equal(t, id, requireRecord(node, create, 201))
		sign := newPost(getActionsPath(id), newKey(), newAction("sign", "p1"))
		requireRecord(node, sign, 200)
		requireRecord(creator, sign, 200)
		answer := node.send(t, sign)
		require.NotContains(t, answer.requireJSON(t, 200), "record")
		require.Empty(t, answer.header.Values("Preference-Applied"))
	})
}
