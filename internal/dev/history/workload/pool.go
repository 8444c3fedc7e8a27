package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// envelope is what the clients know about an envelope. pool.mutex guards the fields after parties.
type envelope struct {
	tenant, id string
	// externalID and bulkSendID select the envelope in a list.
	externalID, bulkSendID string
	parties                []client.Party
	documents              []history.File

	version       int
	isTerminal    bool
	actedPartyIDs []string
}

// write is an earlier request that can be repeated.
type write struct {
	tenant, envelopeID string
	request            *history.Request
}

type tenantFile struct {
	tenant string
	history.File
}

// pool is the state that tasks share. Each list is in order of age.
type pool struct {
	mutex sync.Mutex
	// The others are subsets of all. The envelopes in held may have legal holds.
	all, open, hot, terminal, held []*envelope
	writes                         []write
	files                          []tenantFile
	// extensionCount gives each file that extends a document its own size.
	extensionCount atomic.Int64
}

// pickSkewed returns an item with a probability inversely proportional to its age in the list.
func pickSkewed[T any](p *pool, random *rand.Rand, items *[]T) (item T, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := len(*items)
	if count == 0 {
		return item, false
	}
	rank := min(int(math.Pow(float64(count+1), random.Float64())), count)
	return (*items)[count-rank], true
}

func appendItem[T any](p *pool, items *[]T, item T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*items = append(*items, item)
}

// addEnvelope adds the envelope of an acknowledged create.
func (p *pool) addEnvelope(create *history.Operation) *envelope {
	added := &envelope{tenant: create.Tenant, id: create.EnvelopeID, externalID: create.Request.ID, bulkSendID: create.BulkSendID, parties: create.Request.Parties, documents: create.Request.Files, version: 1}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.all, p.open = append(p.all, added), append(p.open, added)
	if len(added.parties) == hotPartyCount {
		p.hot = append(p.hot, added)
	}
	return added
}

// updateEnvelope takes in the answer to an action or a read.
func (p *pool) updateEnvelope(updated *envelope, operation *history.Operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if request := operation.Request; request != nil && request.Type != client.StepView && request.Type != client.StepReassign && operation.IsSuccess() {
		updated.actedPartyIDs = append(updated.actedPartyIDs, request.PartyID)
	}
	isTerminal := operation.Code == client.CodePurged
	if operation.Result != nil {
		updated.version, isTerminal = max(updated.version, operation.Result.Version), history.IsTerminal(operation.Result.Status)
	}
	if isTerminal && !updated.isTerminal {
		updated.isTerminal = true
		isUpdated := func(other *envelope) bool { return other == updated }
		p.open, p.hot, p.terminal = slices.DeleteFunc(p.open, isUpdated), slices.DeleteFunc(p.hot, isUpdated), append(p.terminal, updated)
	}
}

// getProgress returns the highest version seen, and the first party that is not known to have acted.
func (p *pool) getProgress(known *envelope) (version int, nextParty client.Party) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(known.parties, func(party client.Party) bool { return !slices.Contains(known.actedPartyIDs, party.ID) })
	return known.version, known.parties[max(index, 0)]
}
