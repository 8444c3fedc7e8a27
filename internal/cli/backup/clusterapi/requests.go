package clusterapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/storeapi"
)

// siteRetryTime bounds the repeats of a request to one site. It outlasts an election.
const siteRetryTime = 3 * time.Second

func newBody(encoded []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded)))
}

// exchangeMessages takes a decode that may be nil.
func (c *Client) exchangeMessages(ctx context.Context, r request, decode func([]byte) error) error {
	return c.sendRequest(ctx, r, func(body io.ReadCloser) error {
		defer body.Close()
		encoded, err := io.ReadAll(io.LimitReader(body, backupapi.MaxRecordSize))
		if err != nil || decode == nil {
			return err
		}
		return decode(encoded)
	})
}

func exchangeJSON[Response any](ctx context.Context, c *Client, r request) (response Response, err error) {
	err = c.exchangeMessages(ctx, r, func(encoded []byte) error { return json.Unmarshal(encoded, &response) })
	return response, err
}

// DescribeCluster asks either site.
func (c *Client) DescribeCluster(ctx context.Context) (backupapi.Cluster, error) {
	cluster, err := exchangeJSON[backupapi.Cluster](ctx, c, request{path: backupapi.ClusterPath})
	if problem.HasCode(err, problem.NotFound) || err == nil && (cluster.ID == "" || cluster.ShardCount <= 0) {
		return cluster, problem.Errorf(problem.InvalidRequest, "the nodes do not serve %s; upgrade them first", backupapi.ClusterPath)
	}
	return cluster, err
}

// GetStatus asks only site.
func (c *Client) GetStatus(ctx context.Context, site ids.Site) (storeapi.Status, error) {
	return exchangeJSON[storeapi.Status](ctx, c, request{path: "/v1/status", site: site, isPinned: true, maxRetryTime: siteRetryTime})
}

// diskReport is a part of diagnostics.Report.
type diskReport struct {
	Sites [2]struct {
		Nodes []struct {
			DegradedReason nodehealth.Reason `json:"degraded_reason"`
		} `json:"nodes"`
	} `json:"sites"`
}

// HasFullDisk reports whether the status at site shows a node that is degraded for lack of space.
func (c *Client) HasFullDisk(ctx context.Context, site ids.Site) (bool, error) {
	report, err := exchangeJSON[diskReport](ctx, c, request{path: "/v1/admin/status", site: site, isPinned: true, maxRetryTime: siteRetryTime})
	for _, node := range report.Sites[site].Nodes {
		if node.DegradedReason == nodehealth.ReasonDiskFull {
			return true, err
		}
	}
	return false, err
}

// RecordCompletion tells only site.
func (c *Client) RecordCompletion(ctx context.Context, site ids.Site, startTime time.Time) error {
	encoded, err := json.Marshal(backupapi.Completion{StartTime: startTime})
	if err != nil {
		return err
	}
	return c.exchangeMessages(ctx, request{path: backupapi.CompletionPath, body: newBody(encoded), site: site, isPinned: true, maxRetryTime: siteRetryTime}, nil)
}

// ScanGaps has the fields of backupapi.ScanPage that any page of a scan has set.
type ScanGaps struct{ OmitsPeerSteps, MayLackEnvelopes bool }

// ScanResult describes all pages of a scan.
type ScanResult struct {
	// Cursor follows the scan. It is nil if the site cannot list the changes after the request's cursor.
	Cursor *backupapi.Cursor
	ScanGaps
}

// ScanShard calls visitItem for each item of all pages at site.
func (c *Client) ScanShard(ctx context.Context, site ids.Site, shard ids.Shard, mode backupapi.ScanMode, cursor *backupapi.Cursor,
	visitItem func(ids.EnvelopeKey, *backupapi.ScanItem) error,
) (result ScanResult, _ error) {
	for scan := (&backupapi.ScanRequest{Mode: mode, Cursor: cursor}); ; {
		page, err := c.readScanPage(ctx, site, shard, scan)
		if err != nil || page.IsCursorVoid {
			return ScanResult{}, err
		}
		result = ScanResult{cmp.Or(result.Cursor, page.Cursor), ScanGaps{result.OmitsPeerSteps || page.OmitsPeerSteps, result.MayLackEnvelopes || page.MayLackEnvelopes}}
		for _, item := range page.Items {
			key, err := backupapi.DecodeKey(item.EnvelopeKey)
			if err == nil {
				err = visitItem(key, item)
			}
			if err != nil {
				return ScanResult{}, err
			}
		}
		if scan.Start = page.NextStart; len(scan.Start) == 0 {
			return result, nil
		}
	}
}

func (c *Client) readScanPage(ctx context.Context, site ids.Site, shard ids.Shard, scan *backupapi.ScanRequest) (page *backupapi.ScanPage, _ error) {
	encoded, err := scan.MarshalVT()
	if err != nil {
		return nil, err
	}
	r := request{path: fmt.Sprintf("%s%d?%s=%s", backupapi.ShardsPath, shard, backupapi.ScanParameter, base64.RawURLEncoding.EncodeToString(encoded)), site: site, isPinned: true}
	if len(scan.Start) == 0 {
		r.maxRetryTime = siteRetryTime
	}
	err = c.exchangeMessages(ctx, r, func(encoded []byte) error {
		page = &backupapi.ScanPage{}
		if page.UnmarshalVT(encoded) != nil || page.Cursor == nil && !page.IsCursorVoid {
			return errors.New("the response is not a page of a scan")
		}
		return nil
	})
	return page, err
}

func getEnvelopePath(key ids.EnvelopeKey) string {
	return backupapi.EnvelopesPath + backupapi.FormatKey(key)
}

func getFilePath(key ids.EnvelopeKey, hash ids.Hash) string {
	return getEnvelopePath(key) + backupapi.FileSuffix + "?" + backupapi.HashParameter + "=" + hash.String()
}

// ReadRecord returns nil for an unknown envelope. The record is fresh, but not verified.
func (c *Client) ReadRecord(ctx context.Context, site ids.Site, key ids.EnvelopeKey) (*backupapi.Record, error) {
	return c.requestRecord(ctx, key, request{path: getEnvelopePath(key), site: site})
}

// ReadRecordAtSite is ReadRecord without the other site. It waits for the steps that site has, also if they are not final yet.
func (c *Client) ReadRecordAtSite(ctx context.Context, site ids.Site, key ids.EnvelopeKey) (*backupapi.Record, error) {
	return c.requestRecord(ctx, key, request{path: getEnvelopePath(key), site: site, isPinned: true, maxRetryTime: siteRetryTime})
}

// ReadCreate returns the final first step at the envelope's origin, which need not be the newest. Release 0.3 answers as for ReadRecordAtSite.
func (c *Client) ReadCreate(ctx context.Context, key ids.EnvelopeKey) (*backupapi.Record, error) {
	path := getEnvelopePath(key) + "?" + backupapi.CreateOnlyParameter + "=true"
	return c.requestRecord(ctx, key, request{path: path, site: key.GetOrigin(), isPinned: true, maxRetryTime: siteRetryTime})
}

func (c *Client) requestRecord(ctx context.Context, key ids.EnvelopeKey, r request) (record *backupapi.Record, _ error) {
	err := c.exchangeMessages(ctx, r, func(encoded []byte) error {
		record = &backupapi.Record{}
		if record.UnmarshalVT(encoded) != nil || !bytes.Equal(record.EnvelopeKey, key[:]) || len(record.Steps) == 0 && record.Tombstone == nil {
			return errors.New("the response is not the record of the envelope")
		}
		return nil
	})
	// A declaration has given up the envelopes that only the destroyed site had.
	if problem.HasCode(err, problem.NotFound) || GetReason(err) == problem.ReasonOriginDestroyed {
		return nil, nil
	}
	return record, err
}

// ErrDownloadInterrupted is wrapped by the errors of the result of OpenFile.
var ErrDownloadInterrupted = errors.New("the download was interrupted")

type download struct{ io.ReadCloser }

func (d download) Read(buffer []byte) (int, error) {
	length, err := d.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrDownloadInterrupted, err)
	}
	return length, err
}

// OpenFile downloads a file of an envelope. The caller verifies the bytes.
func (c *Client) OpenFile(ctx context.Context, site ids.Site, key ids.EnvelopeKey, hash ids.Hash) (content io.ReadCloser, err error) {
	err = c.sendRequest(ctx, request{path: getFilePath(key, hash), site: site}, func(body io.ReadCloser) error {
		content = download{body}
		return nil
	})
	return content, err
}

// UploadFile stores a file of an envelope at both sites.
func (c *Client) UploadFile(ctx context.Context, key ids.EnvelopeKey, hash ids.Hash, content *io.SectionReader) error {
	return c.exchangeMessages(ctx, request{path: getFilePath(key, hash), body: content, site: key.GetOrigin()}, nil)
}

// RestoreRecord never returns backupapi.Missing. It prefers the origin, which is the home of a restored envelope.
func (c *Client) RestoreRecord(ctx context.Context, record *backupapi.Record, signature string) (backupapi.Relation, error) {
	encoded, err := record.MarshalVT()
	if err != nil {
		return "", err
	}
	path := getEnvelopePath(record.GetKey()) + "?" + backupapi.SignatureParameter + "=" + signature
	comparison, err := exchangeJSON[backupapi.Comparison](ctx, c, request{path: path, body: newBody(encoded), site: record.GetKey().GetOrigin()})
	return comparison.Relation, err
}

func (c *Client) requestPolicy(ctx context.Context, r request) (policy *custody.Policy, _ error) {
	err := c.exchangeMessages(ctx, r, func(encoded []byte) error {
		if policy = (&custody.Policy{}); policy.UnmarshalVT(encoded) != nil || !policy.IsValid() {
			return errors.New("the response is not a policy")
		}
		return nil
	})
	return policy, err
}

// ReadPolicy returns the current policy of an envelope or a tenant. Release 0.3 refuses it.
func (c *Client) ReadPolicy(ctx context.Context, site ids.Site, subject ids.EnvelopeKey) (*custody.Policy, error) {
	return c.requestPolicy(ctx, request{path: backupapi.PoliciesPath + backupapi.FormatKey(subject), site: site, isPinned: true, maxRetryTime: siteRetryTime})
}

// RestorePolicy adds the placements of policy to an envelope or a tenant, and returns the result. It is empty from release 0.3.
func (c *Client) RestorePolicy(ctx context.Context, subject ids.EnvelopeKey, policy *custody.Policy) (*custody.Policy, error) {
	encoded, err := policy.MarshalVT()
	if err != nil {
		return nil, err
	}
	return c.requestPolicy(ctx, request{path: backupapi.PoliciesPath + backupapi.FormatKey(subject), body: newBody(encoded), site: subject.GetOrigin()})
}
