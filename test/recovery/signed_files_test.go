package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func TestSignatureVerifiesTheFilesAtBothSites(t *testing.T) {
	// A node does not read a copy again within this time of its write.
	const writeTrustDuration = time.Second
	f := startFixture(t)
	documents, envelopeIDs := map[string]history.File{}, map[string]string{}
	for _, name := range []string{"a", "b", "lost"} {
		documents[name] = history.NewFile(scenario.SmallFileSize)
		envelopeIDs[name] = f.WaitForSuccess("a", f.NewCreate(documents[name])).EnvelopeID
	}
	f.WaitUntilHealthy()
	time.Sleep(writeTrustDuration)
	for _, site := range history.Sites {
		f.DamageCopies(documents[site], scenario.CorruptCopy, allNodeNames[3:]...)
		require.Equal(t, client.TwoSite, f.WaitForSuccess(site, f.newSignature(envelopeIDs[site], signerIDs[0])).Durability)
		var copies []scenario.DiskLocation
		for _, node := range allNodeNames[3:] {
			copies = append(copies, f.FindCopies(node, documents[site])...)
		}
		require.NotEmpty(t, copies, "site b has no intact copy after a two_site signature at site %s", site)
	}

	f.DamageCopies(documents["lost"], scenario.CorruptCopy, allNodeNames...)
	signature := f.newSignature(envelopeIDs["lost"], signerIDs[0])
	f.requireRetryable(signature)
	f.WaitForSuccess("a", f.NewUpload(documents["lost"]))
	f.WaitForSuccess("a", signature)
	f.requireRecovery()
}
