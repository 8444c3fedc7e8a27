package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
)

func TestRepeatsOfAWriteSucceedHoweverLongItsFilesTakeToCheck(t *testing.T) {
	for name, test := range map[string]struct {
		fileCount, fileSize int
		readDuration        time.Duration
	}{
		"small files that outlast the timeout": {200, 40 << 10, 40 * time.Millisecond},
		"large files that outlast a minute":    {40, 2 << 20, 850 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				create := s.Recorder.NewRequest(client.StepCreate)
				create.Parties, create.IsMultipart = workload.NewParties(2), true
				for range test.fileCount {
					create.Files = append(create.Files, history.NewFile(test.fileSize))
				}
				envelopeID := s.WaitForSuccess("a", s.NewWrite("", create)).EnvelopeID
				time.Sleep(5 * time.Second)
				for _, site := range history.Sites {
					require.NoError(t, s.Virtual.SetPackReadDuration(site, test.readDuration))
				}
				repeatWrite := func(site, envelopeID string, request *history.Request) {
					attempt, startTime := s.NewWrite(envelopeID, request), time.Now()
					answer := s.SendOnce(site, attempt)
					for ; !answer.IsSuccess(); answer = s.SendOnce(site, attempt) {
						require.Less(t, time.Since(startTime), 5*time.Minute, "the write at site %s has no receipt: %s", site, answer)
						time.Sleep(2 * time.Second)
					}
					require.Equal(t, client.TwoSite, answer.Durability)
				}
				// The signature at site b is forwarded, and seals the envelope.
				for index, site := range history.Sites {
					signature := s.Recorder.NewRequest(client.StepSign)
					signature.PartyID = create.Parties[index].ID
					signature.Files, signature.IsMultipart = []history.File{history.NewFile(scenario.SmallFileSize)}, true
					repeatWrite(site, envelopeID, signature)
				}
				if test.fileSize <= 1<<20 { // The reads of the large files would take seconds of real time.
					reference := s.Recorder.NewRequest(client.StepCreate)
					reference.Parties, reference.Files = create.Parties, create.Files
					repeatWrite("a", "", reference)
				}
			}, useOneShard)
		})
	}
}

func TestSignatureReadsASlowFileOnceAtEachSite(t *testing.T) {
	const chunkCount, readDuration = 13, 700 * time.Millisecond
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeID := s.WaitForSuccess("a", s.NewCreate(history.NewFile(chunkCount<<20))).EnvelopeID
		time.Sleep(5 * time.Second)
		for _, site := range history.Sites {
			require.NoError(t, s.Virtual.SetPackReadDuration(site, readDuration))
		}
		startTime := time.Now()
		s.WaitForSuccess("a", s.NewAction(envelopeID, client.StepSign, history.NewFile(scenario.SmallFileSize)))
		require.Less(t, time.Since(startTime), chunkCount*readDuration*27/10)
	}, useOneShard)
}

// createEnvelopeWithSlowFiles creates an envelope with 200 small files, and then makes each read of a pack take 40 ms.
func createEnvelopeWithSlowFiles(t *testing.T, s *scenario.Scenario, fileSize int) (envelopeID string, create *history.Request) {
	create = s.Recorder.NewRequest(client.StepCreate)
	create.Parties, create.IsMultipart = workload.NewParties(2), true
	for range 200 {
		create.Files = append(create.Files, history.NewFile(fileSize))
	}
	envelopeID = s.WaitForSuccess("a", s.NewWrite("", create)).EnvelopeID
	time.Sleep(5 * time.Second)
	for _, site := range history.Sites {
		require.NoError(t, s.Virtual.SetPackReadDuration(site, 40*time.Millisecond))
	}
	return envelopeID, create
}

func TestReadWaitsForTheCheckOfManySmallFiles(t *testing.T) {
	requireReadOfSlowFiles(t, 60<<10)
}

func TestReadWaitsForSmallFilesBelowTheMinimumReadRate(t *testing.T) {
	requireReadOfSlowFiles(t, 10<<10)
}

func requireReadOfSlowFiles(t *testing.T, fileSize int) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeID, _ := createEnvelopeWithSlowFiles(t, s, fileSize)
		answer := s.SendOnce("a", s.NewRead(envelopeID))
		require.True(t, answer.IsSuccess(), "the read has failed: %s", answer)
	}, useOneShard)
}

// repeatUntilReceipt pauses between the attempts for longer than a pin is cached.
func repeatUntilReceipt(t *testing.T, s *scenario.Scenario, site string, attempt scenario.AttemptFunc) {
	startTime := time.Now()
	for answer := s.SendOnce(site, attempt); !answer.IsSuccess(); answer = s.SendOnce(site, attempt) {
		require.Less(t, time.Since(startTime), 2*time.Minute, "the write has no receipt: %s", answer)
		time.Sleep(10 * time.Second)
	}
}

func TestRepeatsOfAForwardedSignatureReuseTheCheckOfItsStoredFiles(t *testing.T) {
	knownbug.ExpectFailure(t, "PU1", "the write has no receipt")
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeID, create := createEnvelopeWithSlowFiles(t, s, 60<<10)
		signature := s.Recorder.NewRequest(client.StepSign)
		signature.PartyID, signature.Files = create.Parties[0].ID, create.Files[:99]
		repeatUntilReceipt(t, s, "b", s.NewWrite(envelopeID, signature))
	}, useOneShard)
}

func TestRepeatsOfACreateReuseTheCheckOfItsStoredFiles(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		create := s.Recorder.NewRequest(client.StepCreate)
		create.Parties = workload.NewParties(2)
		for range 100 {
			create.Files = append(create.Files, history.NewFile(60<<10))
		}
		s.SendConcurrently("a", len(create.Files), func(index int) scenario.AttemptFunc { return s.NewUpload(create.Files[index]) })
		time.Sleep(time.Minute)
		for _, site := range history.Sites {
			require.NoError(t, s.Virtual.SetPackReadDuration(site, 40*time.Millisecond))
		}
		repeatUntilReceipt(t, s, "a", s.NewWrite("", create))
	}, useOneShard, scenario.WithoutCleanup)
}
