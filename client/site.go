package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// declareIdleTimeout allows for a scan of everything that the destroyed site still owed.
const declareIdleTimeout = time.Hour

// SiteState summarizes replication between the sites.
type SiteState string

// The states of a site.
const (
	StateInSync     SiteState = "in_sync"
	StateAlone      SiteState = "alone"
	StateCatchingUp SiteState = "catching_up"
)

// SiteMode is set by an operator.
type SiteMode string

const (
	// ModeActive is normal operation.
	ModeActive SiteMode = "active"
	// ModeDraining moves homes to the other site and fails readiness checks while that site passes them. Requests are still served.
	ModeDraining SiteMode = "draining"
	// ModeFenced stops all traffic to the other site and the witness, and refuses requests.
	ModeFenced SiteMode = "fenced"
)

// SiteStatus describes a site. The owed counts are what this site lacks.
type SiteStatus struct {
	Site              string    `json:"site"`
	Node              string    `json:"node"`
	State             SiteState `json:"state"`
	Mode              SiteMode  `json:"mode"`
	NodesUp           int       `json:"nodes_up"`
	NodesTotal        int       `json:"nodes_total"`
	WitnessReachable  bool      `json:"witness_reachable"`
	RecordsOwed       int64     `json:"records_owed"`
	FilesOwed         int64     `json:"files_owed"`
	BytesOwed         int64     `json:"bytes_owed"`
	FilesStored       int64     `json:"files_stored"`
	UnderReplicated   int       `json:"under_replicated"`
	GCRoundsCompleted int64     `json:"gc_rounds_completed"`
	ShardsTotal       int       `json:"shards_total"`
	ShardsUnavailable int       `json:"shards_unavailable"`
	// ShardsHandedOff counts shards in which the other site is home of envelopes created here.
	ShardsHandedOff int `json:"shards_handed_off"`
	// ShardsTakenOver counts shards in which this site is home of envelopes created at the other site.
	ShardsTakenOver int `json:"shards_taken_over"`
	// FilesLost counts the files that this site has found at neither site. It is 0 with a tenant's token.
	FilesLost int `json:"files_lost"`
	// NodesDegraded counts the nodes that run, but are slow or have lost a route. DegradedNodes names them.
	NodesDegraded int      `json:"nodes_degraded"`
	DegradedNodes []string `json:"degraded_nodes"`
	// DownNodes names the members that the answering node does not reach.
	DownNodes []string `json:"down_nodes"`
	// TakeoverObstacle is set while the site drains, if the other site could not take over after a stop.
	TakeoverObstacle string `json:"takeover_obstacle"`
}

// LostStep is a single_site step that was removed when the other site was declared destroyed.
type LostStep struct {
	Tenant         string `json:"tenant"`
	EnvelopeID     string `json:"envelope_id"`
	Version        int    `json:"version"`
	IdempotencyKey string `json:"idempotency_key"`
}

// GetStatus returns the status of the named site. It never fails over to another site.
func (c *Client) GetStatus(ctx context.Context, site string) (SiteStatus, error) {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return SiteStatus{}, err
	}
	return sendForJSON[SiteStatus](ctx, restricted, &call{method: http.MethodGet, path: "/v1/status"})
}

// SetSiteMode sets the mode of the named site. It requires an operator's token.
func (c *Client) SetSiteMode(ctx context.Context, site string, mode SiteMode) error {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return err
	}
	body, err := newJSONBody(map[string]SiteMode{"mode": mode})
	if err != nil {
		return err
	}
	return restricted.send(ctx, &call{method: http.MethodPut, path: "/v1/admin/site/mode", body: body})
}

// ErrDeclarationPending accompanies an incomplete list of lost steps. Repeat the declaration once all shards have a leader.
var ErrDeclarationPending = errors.New("the declaration is accepted, but waits for shards without a leader")

// DeclarePeerDestroyed makes survivingSite give up on everything that only the other site held, and
// returns the steps that are lost. It is irreversible and requires an operator's token.
func (c *Client) DeclarePeerDestroyed(ctx context.Context, survivingSite string) ([]LostStep, error) {
	return c.sendDeclaration(ctx, survivingSite, "")
}

// DeclarePeerDestroyedOnOldDisks is DeclarePeerDestroyed for a survivingSite that refuses it because its own
// disks are known to be old. The steps that those disks lack are lost, also two_site ones.
func (c *Client) DeclarePeerDestroyedOnOldDisks(ctx context.Context, survivingSite string) ([]LostStep, error) {
	return c.sendDeclaration(ctx, survivingSite, "accept_old_disks=true")
}

func (c *Client) sendDeclaration(ctx context.Context, survivingSite, query string) ([]LostStep, error) {
	restricted, err := c.RestrictToSite(survivingSite)
	if err != nil {
		return nil, err
	}
	type response struct {
		LostSteps     []LostStep `json:"lost_steps"`
		PendingShards []int      `json:"pending_shards"`
	}
	result, err := sendForJSON[response](ctx, restricted, &call{
		method: http.MethodPost, path: "/v1/admin/site/declare-peer-destroyed", query: query, extraIdleTimeout: declareIdleTimeout, requiredMember: "lost_steps",
	})
	if err == nil && len(result.PendingShards) > 0 {
		err = fmt.Errorf("%w: %v", ErrDeclarationPending, result.PendingShards)
	}
	return result.LostSteps, err
}

// AcceptLostFiles makes site give up on the files that SiteStatus.FilesLost counts, and returns their
// SHA-256 hashes in hexadecimal. It requires an operator's token.
func (c *Client) AcceptLostFiles(ctx context.Context, site string) ([]string, error) {
	restricted, err := c.RestrictToSite(site)
	if err != nil {
		return nil, err
	}
	type response struct {
		LostFiles []string `json:"lost_files"`
	}
	result, err := sendForJSON[response](ctx, restricted, &call{method: http.MethodPost, path: "/v1/admin/site/accept-lost-files", requiredMember: "lost_files"})
	return result.LostFiles, err
}
