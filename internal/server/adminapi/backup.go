package adminapi

import (
	"context"
	"crypto"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/api"
	"serafin.example/store/internal/store/coordinator"
	"serafin.example/store/internal/store/tenants"
)

// BackupServer serves the endpoints of package backupapi on one node.
type BackupServer struct {
	Store             *coordinator.Coordinator
	Tenants           *tenants.Service
	Pacer             *BackupPacer
	DescribeCluster   func() backupapi.Cluster
	GetClusterVersion func() clusterversion.Version
	// AuthorityKeys verify the signatures of restored records.
	AuthorityKeys []crypto.PublicKey
	// RecordBackupTime is sitemap.Manager.RecordBackupTime.
	RecordBackupTime func(context.Context, time.Time) error
}

// GetRoutes returns the operator endpoints.
func (s *BackupServer) GetRoutes() []api.Route {
	newBulkAudit := func(operation string) api.Policy {
		return api.Policy{Audit: &api.Audit{Operation: operation, Describe: describeTenantOfKey, IsBulk: true, NeedsShards: operation == "restore"}}
	}
	// The record of a read has no target, because a run reads every tenant.
	readPolicy := api.Policy{Audit: &api.Audit{Operation: "backup", IsBulk: true, Describe: func(*http.Request) (target, detail string, _ error) { return "", "read", nil }}}
	newRoute := func(pattern string, get, put api.Handler, putPolicy api.Policy) api.Route {
		route := api.Route{Pattern: pattern, Access: api.AccessOperator, Handlers: map[string]api.Handler{}, Policies: api.Policies{http.MethodPut: putPolicy}}
		if pattern != backupapi.ClusterPath {
			route.Policies[http.MethodGet] = readPolicy
		}
		for method, handle := range map[string]api.Handler{http.MethodGet: get, http.MethodPut: put} {
			if handle != nil {
				route.Handlers[method] = s.requireClusterVersion(s.Pacer.limitRequests(handle))
			}
		}
		return route
	}
	return []api.Route{
		newRoute(backupapi.ClusterPath, s.describeCluster, nil, api.Policy{}),
		newRoute(backupapi.CompletionPath, nil, s.recordCompletion, newBulkAudit("backup")),
		newRoute(backupapi.PoliciesPath+"{key}", bindEnvelopeKey(s.readPolicy), bindEnvelopeKey(s.restorePolicy), newBulkAudit("restore")),
		newRoute(backupapi.ShardsPath+"{shard}", s.Pacer.paceRead(s.scanShard), nil, api.Policy{}),
		newRoute(backupapi.EnvelopesPath+"{key}", s.Pacer.paceRead(bindEnvelopeKey(s.readRecord)), bindEnvelopeKey(s.restoreRecord), newBulkAudit("restore")),
		newRoute(backupapi.EnvelopesPath+"{key}"+backupapi.FileSuffix, s.Pacer.paceRead(bindEnvelopeKey(s.downloadFile)), bindEnvelopeKey(s.uploadFile), newBulkAudit("restore")),
	}
}

func (s *BackupServer) requireClusterVersion(handle api.Handler) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if version := s.GetClusterVersion(); version < clusterversion.ExtendedRules {
			return problem.Errorf(problem.InvalidTransition, "backups need cluster version %d, but the cluster has version %d; finish the upgrade first", clusterversion.ExtendedRules, version)
		}
		return handle(writer, request)
	}
}

func describeTenantOfKey(request *http.Request) (target, detail string, _ error) {
	if key, err := backupapi.ParseKey(request.PathValue("key")); err == nil {
		target = fmt.Sprintf("%x", key.GetTenant())
	}
	return target, "", nil
}

func bindEnvelopeKey(handle func(http.ResponseWriter, *http.Request, ids.EnvelopeKey) error) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		key, err := backupapi.ParseKey(request.PathValue("key"))
		if err != nil {
			return problem.Errorf(problem.InvalidRequest, "path parameter key: %v", err)
		}
		return handle(writer, request, key)
	}
}

func setBinaryHeaders(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Cache-Control", "no-store")
}

func writeMessage(writer http.ResponseWriter, message interface{ MarshalVT() ([]byte, error) }) error {
	encoded, err := message.MarshalVT()
	if err == nil {
		setBinaryHeaders(writer)
		_, _ = writer.Write(encoded) // Fails only if the client has disconnected.
	}
	return err
}

func (s *BackupServer) describeCluster(writer http.ResponseWriter, _ *http.Request) error {
	return api.WriteJSON(writer, s.DescribeCluster())
}

func (s *BackupServer) recordCompletion(writer http.ResponseWriter, request *http.Request) error {
	// maxClockOffset allows for a start_time that another node has supplied.
	const maxClockOffset = time.Minute
	var completion backupapi.Completion
	if err := readJSON(writer, request, &completion); err != nil {
		return err
	}
	cluster := s.DescribeCluster()
	if completion.StartTime.Unix() <= 0 || completion.StartTime.After(cluster.Time.Add(maxClockOffset)) {
		return problem.Errorf(problem.InvalidRequest, "start_time is %s; expected a time in the past", completion.StartTime.Format(time.RFC3339))
	}
	// The recorded time never decreases, so it must not be ahead of any location.
	if cluster.EarliestTime.Unix() < int64(maxClockOffset.Seconds()) {
		return problem.Unavailablef(problem.ReasonTimeout, "neither the other site nor the witness has confirmed this site's time").WithNotApplied()
	}
	if completion.StartTime.After(cluster.EarliestTime) {
		completion.StartTime = cluster.EarliestTime
	}
	if err := s.RecordBackupTime(request.Context(), completion.StartTime); err != nil {
		return err
	}
	return api.WriteJSON(writer, completion)
}

func (s *BackupServer) scanShard(writer http.ResponseWriter, request *http.Request) error {
	shardCount := s.DescribeCluster().ShardCount
	id, err := strconv.Atoi(request.PathValue("shard"))
	if err != nil || id < 0 || id >= shardCount {
		return problem.Errorf(problem.InvalidRequest, "path parameter shard is %.40q; expected 0 to %d", request.PathValue("shard"), shardCount-1)
	}
	scan := &backupapi.ScanRequest{}
	encoded, err := base64.RawURLEncoding.DecodeString(request.URL.Query().Get(backupapi.ScanParameter))
	if err != nil || proto.Unmarshal(encoded, scan) != nil || backupapi.ScanMode_name[int32(scan.Mode)] == "" {
		return problem.Errorf(problem.InvalidRequest, "query parameter %s is not a ScanRequest in unpadded base64url", backupapi.ScanParameter)
	}
	// A program of an earlier release would store policies without the fields that it does not know.
	programVersion, _ := strconv.Atoi(request.Header.Get(backupapi.VersionHeader)) // 0 without the header.
	if version := s.GetClusterVersion(); version >= clusterversion.CorrectedRules && programVersion < int(version) {
		return problem.Errorf(problem.InvalidTransition, "the cluster has version %d, which this backup program cannot store completely (header %s is %.20q); "+
			"run `serafin backup` of the nodes' release", version, backupapi.VersionHeader, request.Header.Get(backupapi.VersionHeader))
	}
	page, err := s.Store.ScanShard(request.Context(), ids.Shard(id), scan)
	if err != nil {
		return err
	}
	return writeMessage(writer, page)
}

func (s *BackupServer) readRecord(writer http.ResponseWriter, request *http.Request, key ids.EnvelopeKey) (err error) {
	var record *backupapi.Record
	if request.URL.Query().Has(backupapi.CreateOnlyParameter) {
		record, err = s.Store.ReadBackupCreate(request.Context(), key)
	} else {
		record, err = s.Store.ReadBackupRecord(request.Context(), key, request.Header.Get(backupapi.UndecidedPurgeHeader) != "")
	}
	if failure, ok := errors.AsType[*problem.Error](err); ok && failure.Reason == problem.ReasonEnvelopeMissing {
		return problem.Errorf(problem.NotFound, "%s", failure.Detail)
	} else if err != nil {
		return err
	}
	return writeMessage(writer, record)
}

func (s *BackupServer) restoreRecord(writer http.ResponseWriter, request *http.Request, key ids.EnvelopeKey) error {
	record := &backupapi.Record{}
	if err := readMessage(request, backupapi.MaxRecordSize, record); err != nil {
		return err
	}
	if err := record.Verify(key, s.DescribeCluster().SealKeys); err != nil {
		return problem.Errorf(problem.InvalidRequest, "the record of envelope %s is invalid: %v", key.GetID(), err)
	}
	if record.NeedsSignature() && !record.IsSignatureValid(request.URL.Query().Get(backupapi.SignatureParameter), s.AuthorityKeys) {
		return problem.Errorf(api.CodeForbidden, "the record of envelope %s has no seal that proves its steps and its tenant, so query parameter %s must be its signature by the cluster's certificate authority; "+
			"use `serafin backup restore` of the cluster's release with its operator directory", key.GetID(), backupapi.SignatureParameter)
	}
	watchdog.ReportProgress(request.Context())
	relation, err := s.Store.RestoreEnvelope(request.Context(), record)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, backupapi.Comparison{Relation: relation})
}

func readMessage(request *http.Request, maxLength int64, message proto.Message) error {
	if err := checkContentLength(request, maxLength); err != nil {
		return err
	}
	encoded, err := io.ReadAll(request.Body)
	if err == nil && proto.Unmarshal(encoded, message) != nil {
		return problem.Errorf(problem.InvalidRequest, "the body is not an encoded %s", proto.MessageName(message))
	}
	return err
}

func checkContentLength(request *http.Request, maxLength int64) error {
	switch {
	case request.ContentLength < 0:
		return problem.Errorf(problem.InvalidRequest, "header Content-Length is required")
	case request.ContentLength > maxLength:
		return problem.Errorf(problem.TooLarge, "header Content-Length is %d; the limit is %d bytes", request.ContentLength, maxLength)
	}
	return nil
}

func parseHashParameter(request *http.Request) (ids.Hash, error) {
	hash, err := ids.ParseHash(request.URL.Query().Get(backupapi.HashParameter))
	if err != nil {
		return hash, problem.Errorf(problem.InvalidRequest, "query parameter %s: %v", backupapi.HashParameter, err)
	}
	return hash, nil
}

func (s *BackupServer) downloadFile(writer http.ResponseWriter, request *http.Request, key ids.EnvelopeKey) error {
	hash, err := parseHashParameter(request)
	if err != nil {
		return err
	}
	file, size, err := s.Store.OpenFile(request.Context(), ids.NewFileKey(key.GetTenant(), hash), key)
	if err != nil {
		return err
	}
	defer file.Close()
	setBinaryHeaders(writer)
	for sentSize := int64(0); sentSize < size; {
		data, err := file.ReadSlice(size - sentSize)
		if err != nil && sentSize == 0 {
			return err
		}
		if err == nil {
			// The socket has its own write timeout.
			err = watchdog.RunUntimed(request.Context(), func() error {
				_, err := writer.Write(data)
				return err
			})
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		sentSize += int64(len(data))
	}
	return nil
}

func (s *BackupServer) uploadFile(_ http.ResponseWriter, request *http.Request, key ids.EnvelopeKey) error {
	hash, err := parseHashParameter(request)
	if err == nil {
		err = checkContentLength(request, storeapi.MaxFileSize)
	}
	if err != nil {
		return err
	}
	receipt, err := s.Store.PutFile(request.Context(), key.GetTenant(), storeapi.FileContent{ExpectedHash: &hash, Body: request.Body, MaxSize: request.ContentLength})
	if err != nil {
		return err
	}
	if receipt.Durability != storeapi.TwoSite {
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "a restore needs both sites, but only this site has stored file %s", hash)
	}
	s.Pacer.paceUpload(request.Context(), receipt.Size)
	return nil
}
