package workload

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// signInParallel lets a signer at each site replace the document. One who gets a conflict then replaces the other's version.
func (t *task) signInParallel() {
	created := t.sendCreate(t.pickTenant(), t.pickSite(), t.newCreate(NewParties(len(history.Sites))))
	if created == nil {
		return
	}
	signedFiles := []history.File{t.drawSignedFile(created), t.drawSignedFile(created)}
	t.runAtBothSites(func(signer *task, site string) {
		index := slices.Index(history.Sites, site)
		for _, version := range [][2]history.File{{created.documents[0], signedFiles[index]}, {signedFiles[1-index], signer.drawFile()}} {
			request := t.recorder.NewRequest(client.StepSign)
			request.PartyID, request.Replaces, request.Files, request.IsMultipart = created.parties[index].ID, version[0].Hash, version[1:], true
			if signer.sendAction(created, site, request).Code != client.CodeVersionConflict {
				return
			}
		}
	})
}
