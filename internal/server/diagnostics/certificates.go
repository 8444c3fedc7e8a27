package diagnostics

import (
	"crypto/x509"
	"slices"
	"time"
)

// listExpiredCertificates returns the sorted keys of those certificates that have expired at now.
func listExpiredCertificates(certificates map[string]*x509.Certificate, now time.Time) (fileNames []string) {
	for fileName, certificate := range certificates {
		if now.After(certificate.NotAfter) {
			fileNames = append(fileNames, fileName)
		}
	}
	slices.Sort(fileNames)
	return fileNames
}

func (l *findingList) addCertificateFindings(site *SiteReport) {
	for _, node := range site.Nodes {
		for _, fileName := range node.ExpiredCertificates {
			l.addFinding(SeverityCritical, "certificate_expired", "Replace the certificate and its key in the node's configuration directory, and restart the node.",
				"%s of %s has expired, so new TLS connections to it fail.", fileName, node.Name)
		}
	}
}
