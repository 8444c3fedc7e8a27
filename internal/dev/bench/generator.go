package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
)

// singleAttemptProbeTimeout replaces the client's default when retries are off: with nowhere to fail over
// to, abandoning a slow request would only turn a latency into an error.
const singleAttemptProbeTimeout = 10 * time.Second

// generator sends single operations and checks their answers. Every mode is built on it.
type generator struct {
	options Options
	// clients is indexed by tenant, then like options.Sites.
	clients [][]*client.Client
	// retryingClients is indexed by tenant. It serves set-up and the audit.
	retryingClients []*client.Client
	siteNames       []string // all sites of the cluster
	keys            *client.KeySet
	files           *fileFactory
	recorder        *recorder
	runID           string
	envelopeCount   atomic.Int64
}

func newGenerator(ctx context.Context, options Options) (*generator, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	cluster, err := options.loadCluster()
	if err != nil {
		return nil, err
	}
	if err := restrictCluster(cluster, options); err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", options.ClusterPath, err)
	}
	g := &generator{options: options, runID: rand.Text()[:12], files: newFileFactory(rand.Text(), options.FileSize)}
	if err := g.createClients(cluster); err != nil {
		return nil, err
	}
	if g.keys, err = g.retryingClients[0].GetKeys(ctx); err != nil {
		g.closeConnections()
		return nil, fmt.Errorf("get seal keys: %w", err)
	}
	return g, nil
}

// restrictCluster removes the nodes and the tenants that options leaves out.
func restrictCluster(cluster *clusterfile.File, options Options) error {
	for _, name := range options.ExcludedNodes {
		if !slices.ContainsFunc(cluster.Nodes, func(node clusterfile.Node) bool { return node.Name == name }) {
			return fmt.Errorf("exclude-nodes names the unknown node %q", name)
		}
	}
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node clusterfile.Node) bool { return slices.Contains(options.ExcludedNodes, node.Name) })
	for _, name := range options.Tenants {
		if cluster.Tokens[name] == "" {
			return fmt.Errorf("there is no token for tenant %q", name)
		}
	}
	maps.DeleteFunc(cluster.Tokens, func(name, _ string) bool { return len(options.Tenants) > 0 && !slices.Contains(options.Tenants, name) })
	if len(cluster.Tokens) == 0 {
		return errors.New("there are no tenant tokens")
	}
	return nil
}

// newSharedFileFactory returns a factory that makes the same files in all copies with the same Options.StartTime.
func (g *generator) newSharedFileFactory() *fileFactory {
	if g.options.StartTime.IsZero() {
		return g.files
	}
	return newFileFactory(strconv.FormatInt(g.options.StartTime.UnixNano(), 10), g.options.FileSize)
}

func (g *generator) createClients(cluster *clusterfile.File) error {
	options, err := clusterclient.NewOptions(cluster)
	if err != nil {
		return err
	}
	for _, site := range options.Sites {
		g.siteNames = append(g.siteNames, site.Name)
	}
	if len(g.options.Sites) == 0 {
		g.options.Sites = g.siteNames
	}
	tlsConfig, err := cluster.NewTLSConfig()
	if err != nil {
		return err
	}
	if cluster.DialContext == nil {
		options.Transport = &directTransport{tlsConfig: tlsConfig}
	}
	options.ReadinessInterval, options.DisableFileRouting = g.options.ReadinessInterval, g.options.UsesRandomNodes
	options.VersionCacheSize = -1 // min_version would hide a stale read from the checks.
	retryingClient, err := client.New(options)
	if err != nil {
		return err
	}
	loadClient, selectSite := retryingClient, (*client.Client).PreferSite
	if !g.options.Retries {
		options.DisableRetries, options.ProbeTimeout = true, singleAttemptProbeTimeout
		if loadClient, err = client.New(options); err != nil {
			return err
		}
		selectSite = (*client.Client).RestrictToSite
	}
	for _, tenant := range slices.Sorted(maps.Keys(cluster.Tokens)) {
		token := cluster.Tokens[tenant]
		siteClients := make([]*client.Client, len(g.options.Sites))
		for index, site := range g.options.Sites {
			if siteClients[index], err = selectSite(loadClient.WithToken(token), site); err != nil {
				return err
			}
		}
		setupClient, err := retryingClient.WithToken(token).PreferSite(g.options.Sites[0])
		if err != nil {
			return err
		}
		g.clients, g.retryingClients = append(g.clients, siteClients), append(g.retryingClients, setupClient)
	}
	return nil
}

func (g *generator) closeConnections() { g.retryingClients[0].CloseIdleConnections() }

// getStartTime returns when load begins. It is called once set-up is done.
func (g *generator) getStartTime() (time.Time, error) {
	now := time.Now()
	if g.options.StartTime.IsZero() {
		return now, nil
	}
	delay := g.options.StartTime.Sub(now)
	if delay < 0 {
		return time.Time{}, fmt.Errorf("start-at %s passed %v before set-up ended", g.options.StartTime.Format(time.RFC3339), -delay.Round(time.Millisecond))
	}
	return now.Add(delay), nil // Derived from now, it has a monotonic clock reading.
}

func (g *generator) createRecorder(startTime time.Time, warmUp, duration time.Duration) *recorder {
	recorder := newRecorder(startTime.Add(warmUp), duration)
	recorder.result.Options = g.options
	if !g.options.StartTime.IsZero() {
		recorder.result.StartTime = g.options.StartTime.Add(warmUp).UTC() // Exactly equal in all copies.
	}
	return recorder
}

func (g *generator) buildResult(mode string, duration time.Duration, firstCPU, lastCPU cpuSample) *Result {
	result := &g.recorder.result
	result.Mode, result.DurationSeconds = mode, duration.Seconds()
	result.setCPUUsage(firstCPU, lastCPU)
	return result
}

// selectSite returns a random target site and the tenant's client for it.
func (g *generator) selectSite(tenantIndex int) (string, *client.Client) {
	index := mathrand.IntN(len(g.options.Sites))
	return g.options.Sites[index], g.clients[tenantIndex][index]
}

func (g *generator) newTitle() string {
	return g.runID + "-" + strconv.FormatInt(g.envelopeCount.Add(1), 10)
}

func (g *generator) newModel(tenantIndex int) *envelopeModel {
	return &envelopeModel{tenantIndex: tenantIndex, title: g.newTitle()}
}

// write is a create or an action.
type write struct {
	stepType client.StepType
	partyID  string
	files    []client.File
	// expiryTime may be set for a create.
	expiryTime time.Time
	// isUploadedFirst sends the files in requests of their own instead of inline.
	isUploadedFirst bool
}

func (g *generator) sendWrite(ctx context.Context, api *client.Client, model *envelopeModel, request write) outcome {
	var result outcome
	ctx, result.stages = captureStages(ctx)
	id, _ := model.getState()
	files := slices.Clone(request.files)
	for index, file := range files {
		if file.Content == nil {
			continue
		}
		result.byteCount += file.Size
		if request.isUploadedFirst {
			if upload := uploadFile(ctx, api, id, file); upload.err != nil {
				return upload
			}
			files[index] = file.GetReference()
		}
	}
	requestIndex := model.addRequest(request.stepType, request.partyID, files)
	key := model.getIdempotencyKey(requestIndex)
	var receipt client.Receipt
	if request.stepType == client.StepCreate {
		receipt, result.err = api.CreateEnvelope(ctx, client.CreateRequest{IdempotencyKey: key, IncludesRecord: g.options.IncludesRecords, Title: model.title, Parties: envelopeParties, Documents: files, ExpiresAt: request.expiryTime})
	} else {
		receipt, result.err = api.ApplyAction(ctx, id, client.ActionRequest{IdempotencyKey: key, IncludesRecord: g.options.IncludesRecords, Type: request.stepType, PartyID: request.partyID, Files: files})
	}
	result.endTime, result.isSingleSite = time.Now(), receipt.Durability == client.SingleSite
	if result.err == nil {
		result.err = model.checkReceipt(requestIndex, receipt)
	}
	if result.err == nil && receipt.Record != nil {
		result.err = model.checkRecord(receipt.Version, receipt.Record, g.keys)
	} else if result.err == nil && g.options.IncludesRecords {
		// An application would read the omitted record, so that time counts.
		_, read := g.readRecord(ctx, api, model, true)
		result.endTime, result.err = read.endTime, read.err
	}
	return result.addEnvelopeID(id)
}

func (g *generator) readRecord(ctx context.Context, api *client.Client, model *envelopeModel, isSessionRead bool) (record *client.Record, result outcome) {
	id, versionFloor := model.getState()
	ctx, result.stages = captureStages(ctx)
	if isSessionRead {
		record, result.err = api.GetSessionEnvelope(ctx, id, versionFloor)
	} else {
		record, result.err = api.GetEnvelope(ctx, id)
	}
	if result.endTime = time.Now(); result.err == nil {
		result.err = model.checkRecord(versionFloor, record, g.keys)
	}
	return record, result.addEnvelopeID(id)
}

func uploadFile(ctx context.Context, api *client.Client, envelopeID string, file client.File) outcome {
	ctx, stages := captureStages(ctx)
	receipt, err := api.UploadFileForEnvelope(ctx, envelopeID, file)
	if err == nil {
		err = checkDurability(receipt.Durability)
	}
	return outcome{endTime: time.Now(), err: err, stages: stages, byteCount: file.Size, isSingleSite: receipt.Durability == client.SingleSite}
}

// downloadFile relies on the client to verify the bytes against the hash.
func downloadFile(ctx context.Context, api *client.Client, hash client.Hash) outcome {
	ctx, stages := captureStages(ctx)
	byteCount, err := api.DownloadFile(ctx, hash, io.Discard)
	if err != nil {
		err = fmt.Errorf("file %s: %w", hash, err)
	}
	return outcome{endTime: time.Now(), err: err, stages: stages, byteCount: byteCount}
}

func (o outcome) addEnvelopeID(id string) outcome {
	if o.err != nil && id != "" {
		o.err = fmt.Errorf("envelope %s: %w", id, o.err)
	}
	return o
}

// sleepUntil reports false if ctx ends first.
func sleepUntil(ctx context.Context, wakeTime time.Time) bool {
	if delay := time.Until(wakeTime); delay > 0 {
		return clock.Sleep(ctx, delay) == nil
	}
	return ctx.Err() == nil
}
