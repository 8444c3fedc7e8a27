package security_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/test/testcluster"
)

const (
	observerName = "other"
	partyEmail   = "signer@example.com"
	externalID   = "contract-17"
)

func getFilePath(content string) string {
	return fmt.Sprintf("/v1/files/%x", sha256.Sum256([]byte(content)))
}

func newUpload(content string) request {
	return request{method: http.MethodPut, path: getFilePath(content), body: content}
}

func formatFiles(content string) string {
	return fmt.Sprintf(`[{"name":"a.pdf","sha256":"%x"}]`, sha256.Sum256([]byte(content)))
}

const partiesJSON = `[{"id":"p1","name":"A","email":"` + partyEmail + `"}]`

func newCreate(key, content string) request {
	body := fmt.Sprintf(`{"title":"T","external_id":%q,"parties":%s,"documents":%s}`, externalID, partiesJSON, formatFiles(content))
	return request{http.MethodPost, "/v1/envelopes", key, body}
}

func newBulkSend(key, content string) request {
	return request{http.MethodPost, "/v1/bulk-sends", key, fmt.Sprintf(`{"title":"T","documents":%s,"rows":[{"parties":%s}]}`, formatFiles(content), partiesJSON)}
}

func newAction(envelopeID, key, body string) request {
	return request{http.MethodPost, "/v1/envelopes/" + envelopeID + "/actions", key, body}
}

func newGet(path string) request { return request{method: http.MethodGet, path: path} }

// requireMember checks the status of r's answer, and returns a string member of its body.
func (e endpoint) requireMember(t *testing.T, r request, expectedStatus int, name string) string {
	t.Helper()
	received := e.sendRequest(t, r)
	require.Equal(t, expectedStatus, received.status, received.body)
	var members map[string]any
	require.NoError(t, json.Unmarshal([]byte(received.body), &members))
	require.IsType(t, "", members[name], received.body)
	return members[name].(string)
}

// TestAnswersDoNotDependOnAnotherTenant sends the same requests before and after another tenant stores
// the files and envelopes that they name. Status, headers and body must be equal.
func TestAnswersDoNotDependOnAnotherTenant(t *testing.T) {
	cluster := startCluster(t)
	owner := newEndpoint(cluster, "a1", cluster.File.Tokens[testcluster.Tenant])
	observers := []endpoint{newEndpoint(cluster, "a1", cluster.File.Tokens[observerName]), newEndpoint(cluster, "b2", cluster.File.Tokens[observerName])}
	contents := []string{"small file", strings.Repeat("streamed file ", 200_000)}
	process, err := config.LoadProcess(filepath.Join(cluster.Directory, "config", "a1"))
	require.NoError(t, err)
	getOwnerID := func(key string) string {
		tenant := ids.NewTenant(testcluster.Tenant)
		return ids.Issuer{ClusterID: process.ID}.IssueKey(ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, key, 0)), 0).GetID().String()
	}

	observers[0].requireMember(t, newUpload("own file"), http.StatusCreated, "sha256")
	ownID := observers[0].requireMember(t, newCreate("own", "own file"), http.StatusCreated, "envelope_id")
	probes := []request{
		newGet("/v1/envelopes"), newGet("/v1/envelopes?pending_email=" + partyEmail), newGet("/v1/envelopes?external_id=" + externalID),
		newGet("/v1/envelopes?party_email=" + partyEmail), newGet("/v1/envelopes?status=completed"), newGet("/v1/envelopes?limit=1"), newGet("/v1/events"), newGet("/v1/events?limit=1"),
		newGet("/v1/events?wait_seconds=1&cursor=" + observers[0].requireMember(t, newGet("/v1/events"), http.StatusOK, "cursor")),
	}
	for _, content := range contents {
		probes = append(probes, newGet(getFilePath(content)), request{method: http.MethodHead, path: getFilePath(content)},
			request{method: http.MethodPut, path: getFilePath(content), body: "wrong bytes"}, newCreate("open", content), newBulkSend("bulk", content),
			newAction(ownID, "sign", `{"type":"sign","party_id":"p1","files":`+formatFiles(content)+`}`))
	}
	for _, key := range []string{"open", "completed", "purged", "bulk"} {
		id := getOwnerID(key)
		probes = append(probes, newGet("/v1/envelopes/"+id), newGet("/v1/envelopes/"+id+"?min_version=9"), request{method: http.MethodDelete, path: "/v1/envelopes/" + id},
			newAction(id, "sign", `{"type":"sign","party_id":"p1"}`), newAction(id, "", `{"type":"view","party_id":"unknown"}`), newAction(id, "", `{"type":"void","expected_version":7}`))
	}
	probes = append(probes, request{method: http.MethodPost, path: fmt.Sprintf("/v1/bulk-sends/%x/void", ids.DeriveRequestID("bulk"))})
	sendProbes := func() (responses []response) {
		for _, observer := range observers {
			for _, probe := range probes {
				responses = append(responses, observer.sendRequest(t, probe))
			}
		}
		return responses
	}
	cluster.WaitUntil("the observer's event is final at both sites", func() error {
		for _, observer := range observers {
			if body := observer.sendRequest(t, newGet("/v1/events")).body; !strings.Contains(body, ownID) {
				return fmt.Errorf("the feed is %s", body)
			}
		}
		return nil
	})
	expected := sendProbes()

	for _, content := range contents {
		owner.requireMember(t, newUpload(content), http.StatusCreated, "sha256")
	}
	for index, key := range []string{"open", "completed", "purged"} {
		require.Equal(t, getOwnerID(key), owner.requireMember(t, newCreate(key, contents[index%2]), http.StatusCreated, "envelope_id"))
		if key != "open" {
			require.Equal(t, "completed", owner.requireMember(t, newAction(getOwnerID(key), "sign", `{"type":"sign","party_id":"p1"}`), http.StatusOK, "status"))
		}
	}
	require.Equal(t, http.StatusNoContent, owner.sendRequest(t, request{method: http.MethodDelete, path: "/v1/envelopes/" + getOwnerID("purged")}).status)
	bulkSendID := owner.requireMember(t, newBulkSend("bulk", contents[0]), http.StatusOK, "bulk_send_id")

	for index, actual := range sendProbes() {
		require.Equal(t, expected[index], actual, "%.200v", probes[index%len(probes)])
	}
	require.JSONEq(t, `{"envelopes":[],"complete":true}`, observers[0].sendRequest(t, newGet("/v1/envelopes?bulk_send_id="+bulkSendID)).body)
	for path, member := range map[string]string{"/v1/events?limit=1": "cursor", "/v1/envelopes?limit=1": "next_cursor"} {
		cursor := owner.requireMember(t, newGet(path), http.StatusOK, member)
		require.Equal(t, "invalid_request", observers[0].requireMember(t, newGet(path+"&cursor="+cursor), http.StatusBadRequest, "code"))
	}

	var status map[string]any
	require.NoError(t, json.Unmarshal([]byte(observers[0].sendRequest(t, newGet("/v1/status")).body), &status))
	maps.DeleteFunc(status, func(name string, _ any) bool {
		return !regexp.MustCompile(`file|byte|record|envelope|step`).MatchString(name)
	})
	require.ElementsMatch(t, []string{"records_owed", "files_owed", "bytes_owed", "files_stored"}, slices.Collect(maps.Keys(status)), "totals over all tenants")

	// The observer's first upload of the owner's content is new, also in the total of /v1/status.
	for index, content := range contents {
		observers[index].requireMember(t, newUpload(content), http.StatusCreated, "sha256")
	}
	for _, site := range testcluster.Sites {
		cluster.WaitForStatus(site, "counts each tenant's copy", func(status client.SiteStatus) bool { return int(status.FilesStored) == 1+2*len(contents) })
	}
	require.NotEqual(t, getOwnerID("open"), observers[0].requireMember(t, newCreate("open", "own file"), http.StatusCreated, "envelope_id"))
}
