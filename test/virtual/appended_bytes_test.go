package virtual

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

const appendedSize = 20 << 10

func newFileSignature(s *scenario.Scenario, envelopeID, partyID string, file history.File) scenario.AttemptFunc {
	request := s.Recorder.NewRequest(client.StepSign)
	request.PartyID, request.Files, request.IsMultipart = partyID, []history.File{file}, true
	return s.NewWrite(envelopeID, request)
}

func TestSignatureSendsOnlyItsAppendedBytesOverTheLink(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		for _, size := range []int{800_000, scenario.LargeFileSize} {
			document := history.NewFile(size)
			envelopeID := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
			for _, signer := range []struct{ site, partyID string }{{"a", "p1"}, {"b", "p2"}} {
				document = document.AppendBytes(appendedSize)
				startBytes := s.Virtual.GetLinkBytes()
				operation := s.SendOnce(signer.site, newFileSignature(s, envelopeID, signer.partyID, document))
				require.Equal(t, client.TwoSite, operation.Durability, "%s", operation)
				s.WaitForSuccess("a", s.NewDownload(document))
				s.WaitForSuccess("b", s.NewDownload(document))
				require.Less(t, s.Virtual.GetLinkBytes()-startBytes, size/4, "size %d at site %s", size, signer.site)
			}
		}
		s.CheckHistory()
	}, scenario.WithoutCleanup)
}

func TestCatchUpAndRebuildSendOnlyAppendedBytes(t *testing.T) {
	for name, repairs := range map[string][]string{"catch-up": {"start b"}, "rebuild": {"wipe b", "start b"}} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.InjectFaults("kill b")
				s.CreateEnvelope("a")
				newByteCount := 0
				for index, size := range []int{100_000, 200_000, 400_000, 800_000, 1<<20 - appendedSize/2, 1 << 20, 2_500_000} {
					document := history.NewFile(size)
					envelopeID := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
					for _, partyID := range []string{"p1", "p2"}[:2-index%2] {
						document = document.AppendBytes(appendedSize)
						s.WaitForSuccess("a", newFileSignature(s, envelopeID, partyID, document))
					}
					newByteCount += document.Size
				}
				startBytes := s.Virtual.GetLinkBytes()
				s.InjectFaults(repairs...)
				s.WaitForRecovery()
				// Whole files are 2.7 times newByteCount. The rest of the limit is for handshakes, heartbeats and comparisons.
				require.Less(t, s.Virtual.GetLinkBytes()-startBytes, newByteCount*3/2)
				s.InjectFaults("kill a")
				s.AuditSite("b")
				s.CheckHistory()
			}, withOneShard, scenario.WithoutCleanup)
		})
	}
}

func TestUploadThatNamesItsEnvelopeSendsOnlyItsAppendedBytes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		api, document := s.NewSiteClient("a"), history.NewFile(800_000)
		envelopeID := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
		signed := client.NewFile("signed.pdf", document.AppendBytes(appendedSize).GetContent())
		_, err := api.UploadFileForEnvelope(t.Context(), "no id", signed)
		require.ErrorContains(t, err, `envelope is "no id"`)

		startBytes := s.Virtual.GetLinkBytes()
		receipt, err := api.UploadFileForEnvelope(t.Context(), envelopeID, signed)
		require.NoError(t, err)
		require.Equal(t, client.TwoSite, receipt.Durability)
		_, err = s.NewSiteClient("b").DownloadFile(t.Context(), signed.SHA256, io.Discard)
		require.NoError(t, err)
		require.Less(t, s.Virtual.GetLinkBytes()-startBytes, document.Size/4)
	}, withOneShard, scenario.WithoutCleanup)
}
