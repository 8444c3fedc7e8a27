package diagnostics

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/net/transport"
)

// certificateWarningPeriod is below the 30 days at which ACME clients renew. The alert SerafinCertificateExpiring has the same.
const certificateWarningPeriod = 21 * 24 * time.Hour

const actionRenewCertificates = "Run 'serafin cert renew', and copy its files into the configuration directories. No restart is needed."

// CertificateReport describes the certificates that a process uses.
type CertificateReport struct {
	// ExpiryTimes is indexed by file name.
	ExpiryTimes map[string]time.Time `json:"certificate_expiry_times,omitempty"`
	// ExpiredCertificates holds sorted file names.
	ExpiredCertificates []string `json:"expired_certificates,omitempty"`
	// HasExternalAPIIssuer is set if the cluster's authority has not issued the API certificate.
	HasExternalAPIIssuer bool   `json:"external_api_issuer,omitempty"`
	ReloadError          string `json:"certificate_reload_error,omitempty"`
}

func newCertificateReport(certificates *config.Certificates, now time.Time) CertificateReport {
	report := CertificateReport{ExpiryTimes: map[string]time.Time{}, ReloadError: certificates.ReloadError}
	for _, fileName := range slices.Sorted(maps.Keys(certificates.ByFileName)) {
		if report.ExpiryTimes[fileName] = certificates.ByFileName[fileName].NotAfter; now.After(report.ExpiryTimes[fileName]) {
			report.ExpiredCertificates = append(report.ExpiredCertificates, fileName)
		}
	}
	if leaf := certificates.API.Leaf; leaf != nil {
		report.HasExternalAPIIssuer = !bytes.Equal(leaf.AuthorityKeyId, certificates.Peer.Leaf.AuthorityKeyId)
	}
	return report
}

// ServeCertificateReport lets the nodes report on the witness, which has no API of its own.
func ServeCertificateReport(network *transport.Transport, getCertificates func() *config.Certificates) {
	network.Handle(transport.MethodWitnessGetCertificates, transport.ScopeCluster, func(request *transport.Request) {
		encoded, _ := json.Marshal(newCertificateReport(getCertificates(), time.Now())) // The year of a certificate has four digits.
		request.Reply(encoded)
	})
}

// fetchWitnessCertificates returns nil unless the witness answers soon.
func (s *Service) fetchWitnessCertificates(ctx context.Context) (report *CertificateReport) {
	if !s.options.Witness.IsReachable() || !s.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, downNodeCallTimeout)
	defer cancel()
	reply, err := s.options.Transport.Call(ctx, ids.Witness, transport.ChannelControl, transport.MethodWitnessGetCertificates)
	if err != nil || json.Unmarshal(reply, &report) != nil {
		return nil
	}
	return report
}

func (r *Report) listCertificateReports() map[ids.NodeID]CertificateReport {
	reports := map[ids.NodeID]CertificateReport{}
	for _, site := range r.Sites {
		for _, node := range site.Nodes {
			reports[node.Name] = node.CertificateReport
		}
		if site.WitnessCertificates != nil {
			reports[ids.Witness] = *site.WitnessCertificates
		}
	}
	return reports
}

func (l *findingList) addCertificateFindings(reports map[ids.NodeID]CertificateReport, now time.Time) {
	expiringByFileName, nodesByIssuer := map[string][]ids.NodeID{}, map[bool][]ids.NodeID{}
	for _, process := range slices.Sorted(maps.Keys(reports)) {
		report := reports[process]
		for _, fileName := range report.ExpiredCertificates {
			l.addFinding(SeverityCritical, "certificate_expired", actionRenewCertificates, "%s of %s has expired, so new TLS connections to it fail.", fileName, process)
		}
		for fileName, expiryTime := range report.ExpiryTimes {
			if expiryTime.Sub(now) < certificateWarningPeriod && !slices.Contains(report.ExpiredCertificates, fileName) {
				expiringByFileName[fileName] = append(expiringByFileName[fileName], process)
			}
			if fileName == config.APICertificateFileName {
				nodesByIssuer[report.HasExternalAPIIssuer] = append(nodesByIssuer[report.HasExternalAPIIssuer], process)
			}
		}
		if report.ReloadError != "" {
			l.addFinding(SeverityWarning, "certificate_reload_failed", "Correct the files in its configuration directory. Until then it cannot restart.",
				"%s keeps its previous certificates: %s.", process, report.ReloadError)
		}
	}
	for _, fileName := range slices.Sorted(maps.Keys(expiringByFileName)) {
		getExpiryTime := func(process ids.NodeID) time.Time { return reports[process].ExpiryTimes[fileName] }
		first := slices.MinFunc(expiringByFileName[fileName], func(a, b ids.NodeID) int { return getExpiryTime(a).Compare(getExpiryTime(b)) })
		l.addFinding(SeverityWarning, "certificate_expiring", actionRenewCertificates,
			"%s of %v expires soon, first at %s.", fileName, expiringByFileName[fileName], getExpiryTime(first).Format(time.RFC3339))
	}
	if len(nodesByIssuer) > 1 {
		l.addFinding(SeverityWarning, "certificate_issuers_differ", "Run 'serafin cert renew' with --api-certificate and --api-key, and copy its files into the configuration directories.",
			"The API certificate of %v is from the cluster's authority, but that of %v is not. Clients may trust only one.", nodesByIssuer[false], nodesByIssuer[true])
	}
}
