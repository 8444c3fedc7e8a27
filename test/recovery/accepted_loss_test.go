package recovery

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func TestOpenEnvelopeWithAnAcceptedLossCanBeVoidedAndPurged(t *testing.T) {
	f := startFixture(t)
	document := history.NewFile(scenario.SmallFileSize)
	envelopeIDs := map[string]string{}
	for _, site := range history.Sites {
		envelopeIDs[site] = f.WaitForSuccess("a", f.NewCreate(document)).EnvelopeID
	}
	f.DamageCopies(document, scenario.CorruptCopy, allNodeNames...)
	f.requireRetryable(f.NewRead(envelopeIDs["a"]), f.NewAction(envelopeIDs["a"], client.StepVoid))
	for _, site := range history.Sites {
		f.WaitForStatus(site, "reports the loss", func(status client.SiteStatus) bool { return status.FilesLost == 1 })
		f.WaitUntil("site "+site+" accepts the loss", func() error {
			_, err := f.runCommand("site", "accept-lost-files", site)
			return err
		})
	}
	f.requireRetryable(f.newSignature(envelopeIDs["a"], signerIDs[0]))

	// Both envelopes have their home at site a, so site b forwards its void.
	for site, id := range envelopeIDs {
		void := f.NewAction(id, client.StepVoid)
		f.WaitForSuccess(site, void)
		f.WaitForSuccess(site, void)
		f.requireRetryable(f.NewRead(id))
		f.WaitForSuccess(site, f.NewPurge(id))
		require.Equal(t, http.StatusGone, f.WaitForAnswer(site, f.NewRead(id)).Status)
	}
}
