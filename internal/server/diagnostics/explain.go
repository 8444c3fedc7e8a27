package diagnostics

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

const (
	readTimeout       = 1500 * time.Millisecond
	fileSearchTimeout = time.Second
	// maxListedFileCount bounds SiteDiagnosis.MissingFiles.
	maxListedFileCount = 10
	// readSucceeded is the SiteDiagnosis.ReadResult of a successful read.
	readSucceeded = "ok"
)

// Explanation is the body of GET /v1/admin/envelopes/{id}/explanation.
type Explanation struct {
	EnvelopeID string     `json:"envelope_id"`
	Shard      ids.Shard  `json:"shard"`
	OriginSite string     `json:"origin_site"`
	ReportedBy ids.NodeID `json:"reported_by"`
	// Sites is indexed by ids.Site.
	Sites [2]SiteDiagnosis `json:"sites"`
	// Findings is empty if both sites serve the envelope.
	Findings []Finding `json:"findings"`
}

// SiteDiagnosis is the state of an envelope at one site. An unreachable site has only its name and WaitingNodes.
type SiteDiagnosis struct {
	Site        string            `json:"site"`
	IsReachable bool              `json:"reachable"`
	Mode        storeapi.SiteMode `json:"mode,omitempty"`
	// WaitingNodes holds the nodes of an unreachable site that run, but await admission.
	WaitingNodes []ids.NodeID `json:"waiting_nodes,omitempty"`
	// ReadResult is "ok", or the reason or code with which a read of the envelope failed.
	ReadResult         string `json:"read_result,omitempty"`
	IsPeerSiteGone     bool   `json:"peer_site_gone"`
	IsWitnessReachable bool   `json:"witness_reachable"`

	Replicas          []ids.NodeID `json:"replicas,omitempty"`
	AnsweringReplicas []ids.NodeID `json:"answering_replicas,omitempty"`
	// Leader is 0 if the shard has none. The later fields then come from a follower, and may be stale.
	Leader     ids.NodeID `json:"leader,omitempty"`
	IsEmpty    bool       `json:"shard_empty"`
	HaltReason string     `json:"halt_reason,omitempty"`
	// Doubt completes the sentence "The shard ..." if it may lack steps of the envelope.
	Doubt      string `json:"doubt,omitempty"`
	IsDetached bool   `json:"detached"`
	HasGrant   bool   `json:"granted"`

	// Version is 0 if the site does not have the envelope. It includes TentativeSteps, which no client has seen.
	Version        uint32 `json:"version"`
	TentativeSteps uint32 `json:"tentative_steps"`
	Status         string `json:"status,omitempty"`
	IsTerminal     bool   `json:"terminal"`
	IsPurged       bool   `json:"purged"`
	HomeSite       string `json:"home_site,omitempty"`
	// CanOrderSteps is set if this site is the home and needs no grant, or has one.
	CanOrderSteps bool `json:"can_order_steps"`

	FileCount int `json:"file_count"`
	// MissingFileCount is nil if too few nodes answered to tell. MissingFiles has the first hashes.
	MissingFileCount *int     `json:"missing_file_count,omitempty"`
	MissingFiles     []string `json:"missing_files,omitempty"`
}

// GetExplanationPath returns the path and query that return an Explanation.
func GetExplanationPath(envelopeID, tenantName string) string {
	return "/v1/admin/envelopes/" + url.PathEscape(envelopeID) + "/explanation?tenant=" + url.QueryEscape(tenantName)
}

// FindUnreachableSite returns the site that did not answer, if there is one.
func (e *Explanation) FindUnreachableSite() (ids.Site, bool) {
	peer := e.ReportedBy.GetSite().GetPeer()
	return peer, !e.Sites[peer].IsReachable
}

// AddPeerView fills in the unreachable site from an explanation that one of its own nodes made.
func (e *Explanation) AddPeerView(other *Explanation) {
	site := other.ReportedBy.GetSite()
	e.Sites[site] = other.Sites[site]
	e.Findings = listEnvelopeFindings(e)
}

func (s *Service) explainEnvelope(key ids.EnvelopeKey) *Explanation {
	explanation := &Explanation{EnvelopeID: key.GetID().String(), Shard: key.GetID().GetShard(s.options.ShardCount), OriginSite: key.GetOrigin().String(), ReportedBy: s.self}
	diagnoses := callBothSites(s, methodDiagnoseSite, key, readTimeout+nodeCallTimeout+fileSearchTimeout, func() *SiteDiagnosis { return s.diagnoseSite(key) })
	for site, diagnosis := range diagnoses {
		explanation.Sites[site] = *cmp.Or(diagnosis, &SiteDiagnosis{Site: ids.Site(site).String()})
		if diagnosis == nil {
			explanation.Sites[site].WaitingNodes = s.findWaitingNodes(ids.Site(site))
		}
	}
	explanation.Findings = listEnvelopeFindings(explanation)
	return explanation
}

type replicaDiagnosis struct {
	Node ids.NodeID
	shard.EnvelopeDiagnosis
}

func (s *Service) diagnoseReplica(key ids.EnvelopeKey) (replicaDiagnosis, error) {
	ctx, cancel := context.WithTimeout(context.Background(), nodeCallTimeout)
	defer cancel()
	diagnosis, err := s.options.Shards.DiagnoseEnvelope(ctx, key)
	return replicaDiagnosis{s.self, diagnosis}, err
}

// diagnoseSite reads first, because a read fetches missing files and wakes a group that has no leader.
func (s *Service) diagnoseSite(key ids.EnvelopeKey) *SiteDiagnosis {
	siteMap := s.options.SiteMap.GetMap()
	site := &SiteDiagnosis{
		Site: s.self.GetSite().String(), IsReachable: true, Mode: siteMap.GetSiteMode(), ReadResult: s.probeRead(key),
		IsPeerSiteGone: s.options.Liveness.IsPeerSiteGone(), IsWitnessReachable: s.options.Witness.IsReachable(),
		Replicas: slices.Sorted(slices.Values(siteMap.GetShardNodes(key.GetID().GetShard(s.options.ShardCount)))),
	}
	var best *replicaDiagnosis
	for _, replica := range callSiteNodes[replicaDiagnosis](s, site.Replicas, methodDiagnoseReplica, key) {
		site.AnsweringReplicas = append(site.AnsweringReplicas, replica.Node)
		if best == nil || replica.IsLeader || !best.IsLeader && replica.Version > best.Version {
			best = replica
		}
	}
	if best != nil {
		site.copyReplicaState(best)
		s.findMissingFiles(site, best.Files)
	}
	return site
}

func (s *Service) probeRead(key ids.EnvelopeKey) string {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	record, err := s.options.Store.GetEnvelope(ctx, key, storeapi.ReadOptions{})
	if record.LoadSteps != nil {
		_, err = record.LoadSteps()
	}
	switch refusal, isRefused := errors.AsType[*problem.Error](err); {
	case err == nil:
		return readSucceeded
	case isRefused:
		return cmp.Or(string(refusal.Reason), string(refusal.Code))
	case ctx.Err() != nil:
		return string(problem.ReasonTimeout)
	default:
		return string(problem.ReasonInternal)
	}
}

func (d *SiteDiagnosis) copyReplicaState(replica *replicaDiagnosis) {
	if replica.IsLeader {
		d.Leader = replica.Node
	}
	protocol := replica.Protocol
	d.Doubt = replica.Doubt
	d.IsEmpty, d.HaltReason, d.IsDetached, d.HasGrant = protocol == nil, replica.HaltReason, protocol.GetIsDetached(), protocol.GetHasSoloGrant()
	d.Version, d.TentativeSteps, d.IsTerminal, d.IsPurged = replica.Version, replica.TentativeStepCount, replica.IsTerminal, replica.IsPurged
	if d.Version > 0 {
		d.Status, d.HomeSite, d.CanOrderSteps = replica.Status.GetName(), protocol.GetHome(replica.Birth).String(), protocol.CanAppendStep(replica.Birth)
	}
}

func (s *Service) findMissingFiles(site *SiteDiagnosis, files []ids.FileInfo) {
	ctx, cancel := context.WithTimeout(context.Background(), fileSearchTimeout)
	defer cancel()
	slices.SortFunc(files, func(a, b ids.FileInfo) int { return slices.Compare(a.Key[:], b.Key[:]) })
	files = slices.Compact(files)
	site.FileCount = len(files)
	absent, err := s.options.Files.Resolver.FindAbsent(ctx, files)
	if err != nil {
		return
	}
	site.MissingFileCount = new(len(absent))
	for _, file := range absent[:min(len(absent), maxListedFileCount)] {
		site.MissingFiles = append(site.MissingFiles, file.Key.GetHash().String())
	}
}
