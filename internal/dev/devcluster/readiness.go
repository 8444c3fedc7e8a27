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
	"syscall"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	readinessInterval = 50 * time.Millisecond
	readinessTimeout  = 5 * time.Second
	progressInterval  = 10 * time.Second
	// stallTimeout is the time without progress after which a resumed cluster is taken to wait for the operator.
	stallTimeout = 15 * time.Second
)

// waitUntilInSync polls until every node is ready and both sites are in sync with all nodes up. It also returns
// once a resumed cluster has stalled, because the operator's commands and `serafin fault` need cluster.json.
func (c *Cluster) waitUntilInSync(ctx context.Context) error {
	client := &http.Client{Transport: &http.Transport{}, Timeout: readinessTimeout}
	defer client.CloseIdleConnections()
	var lastFailure error
	lastReportTime, progressTime := time.Now(), time.Now()
	err := waitUntil(ctx, readinessInterval, func() bool {
		failure := c.checkReadiness(ctx, client)
		if fmt.Sprint(failure) != fmt.Sprint(lastFailure) || errors.Is(failure, syscall.ECONNREFUSED) {
			progressTime = time.Now()
		} else if c.options.isResumed && time.Since(progressTime) >= stallTimeout {
			c.stallReason = failure
			return true
		}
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

// GetStallReason returns why a resumed cluster was not in sync when Start returned, or nil.
func (c *Cluster) GetStallReason() error { return c.stallReason }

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
			State       string `json:"state"`
			NodesUp     int    `json:"nodes_up"`
			RecordsOwed int64  `json:"records_owed"`
			BytesOwed   int64  `json:"bytes_owed"`
		}
		if json.Unmarshal(body, &status) != nil || status.State != "in_sync" || status.NodesUp != len(nodes) {
			return fmt.Errorf("the status of %s is %+v", first.Self, status)
		}
	}
	return nil
}

func (c *Cluster) fetchBody(ctx context.Context, client *http.Client, node *member, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.getURL()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.credentials.OperatorToken)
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
