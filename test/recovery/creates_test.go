package recovery

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// sendFunc makes one attempt of a create or a bulk send at site, and returns an operation for each envelope.
type sendFunc func(site string) []*history.Operation

// newSends returns createCount creates that carry their documents, and a bulk send of an uploaded document.
func (f *fixture) newSends(createCount, rowCount int) (sends []sendFunc) {
	for range createCount {
		attempt := f.NewCreate(history.NewFile(scenario.SmallFileSize))
		sends = append(sends, func(site string) []*history.Operation { return []*history.Operation{f.SendOnce(site, attempt)} })
	}
	document := history.NewFile(scenario.SmallFileSize)
	f.WaitForSuccess("a", f.NewUpload(document))
	rows := f.Recorder.NewBulkRows(rowCount, workload.NewParties(2), []history.File{document})
	return append(sends, func(site string) []*history.Operation {
		return f.Recorder.SendBulk(f.t.Context(), f.Recorder.PickTarget(testcluster.Tenant, site), rows)
	})
}

// sendSimultaneously starts all sends at all sites at once, and repeats each at its site until it has receipts.
// The result has the operations of each site in the same order.
func (f *fixture) sendSimultaneously(sends []sendFunc, sites ...string) map[string][]*history.Operation {
	attempts := make([][]*history.Operation, len(sends)*len(sites))
	sendAttempt := func(index int) { attempts[index] = sends[index/len(sites)](sites[index%len(sites)]) }
	var senders sync.WaitGroup
	for index := range attempts {
		senders.Go(func() { sendAttempt(index) })
	}
	senders.Wait()
	operations := map[string][]*history.Operation{}
	for index := range attempts {
		site := sites[index%len(sites)]
		f.WaitUntil("site "+site+" accepts the create", func() error {
			for _, operation := range attempts[index] {
				if !operation.IsSuccess() {
					sendAttempt(index)
					return fmt.Errorf("the answer is %s", operation)
				}
			}
			return nil
		})
		operations[site] = append(operations[site], attempts[index]...)
	}
	return operations
}

// readCreateEvents maps each envelope in the feed of site to the duplicate_of of its create event.
func (f *fixture) readCreateEvents(site string) map[string]string {
	duplicates, reader := map[string]string{}, f.NewSiteClient(site)
	for page := (client.EventPage{HasMore: true}); page.HasMore || len(page.Events) > 0; {
		var err error
		page, err = reader.ReadEvents(f.t.Context(), client.EventQuery{Cursor: page.Cursor, Limit: 1000})
		require.NoError(f.t, err)
		for _, event := range page.Events {
			if event.Type == client.StepCreate {
				duplicates[event.EnvelopeID] = event.DuplicateOf
			}
		}
	}
	return duplicates
}

func TestSimultaneousCreatesMakeOneEnvelope(t *testing.T) {
	const createCount, rowCount = 100, 200
	f := startFixture(t)
	requireEqualReceipts := func() {
		operations := f.sendSimultaneously(f.newSends(createCount, rowCount), "a", "b")
		for index, first := range operations["a"] {
			second := operations["b"][index]
			require.Equal(t, first.EnvelopeID, second.EnvelopeID)
			require.Equal(t, first.Result, second.Result)
		}
		f.signEnvelopes("b", []string{operations["b"][0].EnvelopeID}, signerIDs...)
	}
	requireEqualReceipts()
	for _, site := range history.Sites {
		require.Equal(t, site, f.WaitForSuccess("a", f.NewRead(f.CreateEnvelope(site))).Result.HomeSite)
	}
	f.requireCommand("site", "drain", "a")
	requireEqualReceipts()
	f.requireCommand("site", "resume", "a")
	f.requireRecovery()
	require.Len(t, f.readCreateEvents("b"), 2*(createCount+rowCount)+len(history.Sites))
}

func TestSimultaneousCreatesWithDifferentBodiesRejectOne(t *testing.T) {
	const keyCount = 20
	f := startFixture(t)
	for range keyCount {
		var attempts [2]scenario.AttemptFunc
		var senders sync.WaitGroup
		key := f.Recorder.NewID()
		for index, site := range history.Sites {
			request := f.Recorder.NewRequest(client.StepCreate)
			request.Key, request.Parties, request.Files, request.IsMultipart = key, workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}, true
			attempts[index] = f.NewWrite("", request)
			senders.Go(func() { f.SendOnce(site, attempts[index]) })
		}
		senders.Wait()
		statuses := []int{f.WaitForAnswer("a", attempts[0]).Status, f.WaitForAnswer("b", attempts[1]).Status}
		require.ElementsMatch(t, []int{http.StatusCreated, http.StatusUnprocessableEntity}, statuses)
	}
	f.requireRecovery()
	require.Len(t, f.readCreateEvents("a"), keyCount)
}

func TestCreatesInFlightAtCutNeedNoWitness(t *testing.T) {
	t.Parallel()
	const createCount, rowCount = 20, 100
	for _, witnessFault := range []string{"kill witness", "cut a witness", "cut b witness"} {
		t.Run(witnessFault, func(t *testing.T) {
			f := startFixture(t)
			sends := map[string][]sendFunc{"a": f.newSends(createCount, rowCount), "b": f.newSends(createCount, rowCount)}
			var sendsBySite []sendFunc
			for index := range sends["a"] {
				sendsBySite = append(sendsBySite, func(site string) []*history.Operation { return sends[site][index](site) })
			}
			// The sites notice the cut only after they have appended the creates.
			f.InjectFaults(witnessFault, "cut a b")
			accepted := f.sendSimultaneously(sendsBySite, "a", "b")
			f.InjectFaults("start witness", "heal")
			f.WaitUntilHealthy()
			for site, operations := range accepted {
				peer := history.GetPeerSite(site)
				for index, repeat := range f.sendSimultaneously(sends[site], peer)[peer] {
					require.Equal(t, operations[index].Result, repeat.Result)
				}
			}
			f.requireRecovery()
			require.Len(t, f.readCreateEvents("a"), 2*(createCount+rowCount))
		})
	}
}

func TestFeedReportsDuplicatesOfSeparatedSites(t *testing.T) {
	f := startFixture(t)
	sends := f.newSends(5, 5)
	f.InjectFaults("cut a b")
	operations := f.sendSimultaneously(sends, "a", "b")
	f.InjectFaults("heal")
	f.requireRecovery()
	for _, site := range history.Sites {
		duplicates, expected := f.readCreateEvents(site), map[string]string{}
		for index, operation := range operations["a"] {
			firstID, secondID := operation.EnvelopeID, operations["b"][index].EnvelopeID
			if duplicates[firstID] != "" {
				firstID, secondID = secondID, firstID
			}
			expected[firstID], expected[secondID] = "", firstID
		}
		require.Equal(t, expected, duplicates)
	}
}
