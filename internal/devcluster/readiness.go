package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	readinessInterval = 50 * time.Millisecond
	readinessTimeout  = 5 * time.Second
	progressInterval  = 10 * time.Second
)

// waitUntilInSync polls until every node is ready and both sites are in sync with all nodes up.
func (c *Cluster) waitUntilInSync(ctx context.Context) error {
	client := &http.Client{Transport: &http.Transport{}, Timeout: readinessTimeout}
	defer client.CloseIdleConnections()
	var lastFailure error
	lastReportTime := time.Now()
	err := waitUntil(ctx, readinessInterval, func() bool {
		failure := c.checkReadiness(ctx, client)
		if ctx.Err() == nil {
			lastFailure = failure
		}
		if failure != nil && time.Since(lastReportTime) >= progressInterval {
			slog.Info("the cluster is not in sync yet", "reason", failure)
			lastReportTime = time.Now()
		}
		return failure == nil
	})
	if err != nil && lastFailure != nil && errors.Is(err, ctx.Err()) {
		return fmt.Errorf("the cluster was not in sync (%w): %w", lastFailure, err)
	}
	return err
}

func (c *Cluster) checkReadiness(ctx context.Context, client *http.Client) error {
	c.mutex.Lock()
	members := slices.Clone(c.members)
	c.mutex.Unlock()
	var siteMembers [2][]*member
	for _, m := range members {
		if m.Self != ids.Witness {
			siteMembers[m.Self.GetSite()] = append(siteMembers[m.Self.GetSite()], m)
			if _, err := c.fetchBody(ctx, client, m, "/readyz"); err != nil {
				return err
			}
		}
	}
	for _, nodes := range siteMembers {
		first := nodes[0]
		body, err := c.fetchBody(ctx, client, first, "/v1/status")
		if err != nil {
			return err
		}
		var status struct {
			State   string `json:"state"`
			NodesUp int    `json:"nodes_up"`
		}
		if json.Unmarshal(body, &status) != nil || status.State != "in_sync" || status.NodesUp != len(nodes) {
			return fmt.Errorf("the status of %s is %s", first.Self, body)
		}
	}
	return nil
}

func (c *Cluster) fetchBody(ctx context.Context, client *http.Client, node *member, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.getURL()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.credentials.Tokens[statusTenantName])
	response, err := client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", node.Self, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("node %s answered %s with %s: %s", node.Self, path, response.Status, body)
	}
	return body, err
}
