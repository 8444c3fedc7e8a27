package checker

import (
	"net/http"
	"slices"

	"serafin.example/store/internal/dev/history"
)

// checkFilesStayDeleted demands that a file that a site has called absent is served again only after a client has sent its content.
// A disk that returns after a loss may bring back an envelope, and with it the file.
func checkFilesStayDeleted(x *index, report reportFunc) {
	sends, absences := map[tenantFile][]*operation{}, map[tenantFile][]*operation{}
	for _, o := range x.Operations {
		for _, hash := range listSentFiles(o) {
			if wasSent(o) && (o.Kind != history.Upload || o.MayHaveApplied()) {
				sends[tenantFile{o.Tenant, hash}] = append(sends[tenantFile{o.Tenant, hash}], o)
			}
		}
		if file := (tenantFile{o.Tenant, o.FileHash}); o.Kind == history.Download && o.Status == http.StatusNotFound {
			absences[file] = append(absences[file], o)
		}
	}
	for _, o := range x.Operations {
		if o.Kind != history.Download || !o.IsSuccess() || x.followsDiskLoss(o.End) {
			continue
		}
		file := tenantFile{o.Tenant, o.FileHash}
		isContradicted := func(absence *operation) bool {
			// A request without a final answer may store its files at any later time.
			mayFollow := func(send *operation) bool {
				return send.Start <= o.End && (send.End >= absence.Start || send.IsRetryable())
			}
			return absence.End < o.Start && !slices.ContainsFunc(sends[file], mayFollow)
		}
		if position := slices.IndexFunc(absences[file], isContradicted); position >= 0 {
			report("%s follows %s, and no client has sent the file in between", o, absences[file][position])
		}
	}
}
