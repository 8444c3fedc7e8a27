package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"serafin.example/store/client"
)

// The checks of an answer. Each error that a model returns wraps one of them, or client.ErrVerification.
var (
	errWrongEnvelope = errors.New("wrong envelope")
	errWrongVersion  = errors.New("wrong version")
	errWrongStatus   = errors.New("wrong status")
	errWrongContent  = errors.New("wrong content")
	errDurability    = errors.New("unknown durability")
	errStaleRead     = errors.New("stale read")
	errForkedHistory = errors.New("forked history")
	errRepeatedStep  = errors.New("repeated step")
	errChangedSeal   = errors.New("changed seal")
)

var envelopeParties = []client.Party{
	{ID: "p1", Name: "First Signer", Email: "first@example.com", Role: client.RoleSigner, Order: 1},
	{ID: "p2", Name: "Second Signer", Email: "second@example.com", Role: client.RoleSigner, Order: 1},
}

// sentRequest is a write whose step may appear in the envelope.
type sentRequest struct {
	stepType client.StepType
	partyID  string
	files    []client.StoredFile
	// versionFloor is the highest version that was seen before the request was sent.
	versionFloor int
	// version is 0 until a receipt or a record shows it.
	version int
}

// envelopeModel holds what the generator sent to one envelope and what it has been told. It does
// no I/O and is safe for concurrent use.
type envelopeModel struct {
	tenantIndex int
	// title is unique, and is also the prefix of the idempotency keys.
	title string

	mutex    sync.Mutex
	id       string
	requests []sentRequest
	// steps[v-1] is what has been seen of version v. Its length is the highest version seen.
	steps []seenStep
	seal  string
}

// seenStep is the zero value for a version that no answer has shown yet.
type seenStep struct {
	hash   client.Hash
	isSeen bool
}

// addRequest registers a write before it is sent, and returns its index.
func (m *envelopeModel) addRequest(stepType client.StepType, partyID string, files []client.File) int {
	request := sentRequest{stepType: stepType, partyID: partyID}
	for _, file := range files {
		request.files = append(request.files, client.StoredFile{Name: file.Name, SHA256: file.SHA256, Size: file.Size})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	request.versionFloor = len(m.steps)
	m.requests = append(m.requests, request)
	return len(m.requests) - 1
}

func (m *envelopeModel) getIdempotencyKey(requestIndex int) string {
	return m.title + "." + strconv.Itoa(requestIndex)
}

// getState returns the envelope's id, empty before the first receipt, and the highest version seen.
func (m *envelopeModel) getState() (id string, version int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.id, len(m.steps)
}

func (m *envelopeModel) checkReceipt(requestIndex int, receipt client.Receipt) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	request := &m.requests[requestIndex]
	if request.stepType == client.StepCreate {
		m.id = receipt.EnvelopeID
	}
	expectedStatus := client.StatusSent
	if request.stepType == client.StepSign && request.partyID == envelopeParties[len(envelopeParties)-1].ID {
		expectedStatus = client.StatusCompleted
	}
	switch {
	case receipt.EnvelopeID != m.id:
		return fmt.Errorf("%w: receipt names %q", errWrongEnvelope, receipt.EnvelopeID)
	case receipt.Status != expectedStatus:
		return fmt.Errorf("%w: receipt has %q, expected %q", errWrongStatus, receipt.Status, expectedStatus)
	}
	if err := checkDurability(receipt.Durability); err != nil {
		return err
	}
	return m.observeStep(requestIndex, receipt.Version, receipt.StepHash)
}

func checkDurability(durability client.Durability) error {
	if durability != client.TwoSite && durability != client.SingleSite {
		return fmt.Errorf("%w: %q", errDurability, durability)
	}
	return nil
}

// observeStep checks that requests, versions and hashes correspond one to one across all answers.
func (m *envelopeModel) observeStep(requestIndex, version int, hash client.Hash) error {
	request := &m.requests[requestIndex]
	if request.version != 0 && request.version != version {
		return fmt.Errorf("%w: request %d is both version %d and %d", errRepeatedStep, requestIndex, request.version, version)
	}
	if version <= request.versionFloor || version > len(m.requests) {
		return fmt.Errorf("%w: request %d has version %d, expected %d to %d", errWrongVersion, requestIndex, version, request.versionFloor+1, len(m.requests))
	}
	for len(m.steps) < version {
		m.steps = append(m.steps, seenStep{})
	}
	step := &m.steps[version-1]
	if step.isSeen && (step.hash != hash || request.version == 0) {
		return fmt.Errorf("%w: version %d of request %d has hash %s, but was already seen with %s", errForkedHistory, version, requestIndex, hash, step.hash)
	}
	*step, request.version = seenStep{hash: hash, isSeen: true}, version
	return nil
}

// checkRecord checks the answer to a read that was sent after versionFloor had been seen.
func (m *envelopeModel) checkRecord(versionFloor int, record *client.Record, keys *client.KeySet) error {
	if record.Version < versionFloor {
		return fmt.Errorf("%w: version %d after version %d was seen", errStaleRead, record.Version, versionFloor)
	}
	if err := record.Verify(keys); err != nil {
		return err
	}
	if record.Title != m.title || !slices.Equal(record.Steps[0].Parties, envelopeParties) {
		return fmt.Errorf("%w: title or parties differ from the create request", errWrongContent)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range record.Steps {
		if err := m.checkStep(&record.Steps[index]); err != nil {
			return err
		}
	}
	return m.observeSeal(record.Seal)
}

func (m *envelopeModel) observeSeal(seal string) error {
	if m.seal == "" {
		m.seal = seal
	}
	if seal != "" && seal != m.seal {
		return fmt.Errorf("%w: %s after %s", errChangedSeal, seal, m.seal)
	}
	return nil
}

func (m *envelopeModel) checkStep(step *client.Step) error {
	suffix, hasPrefix := strings.CutPrefix(step.IdempotencyKey, m.title)
	requestIndex, err := strconv.Atoi(strings.TrimPrefix(suffix, "."))
	if !hasPrefix || err != nil || requestIndex < 0 || requestIndex >= len(m.requests) {
		return fmt.Errorf("%w: step %d has idempotency key %q, which was never sent", errWrongContent, step.Version, step.IdempotencyKey)
	}
	request := &m.requests[requestIndex]
	if step.Type != request.stepType || step.PartyID != request.partyID || !slices.Equal(step.Files, request.files) || len(step.Metadata) != 0 {
		return fmt.Errorf("%w: step %d differs from request %d", errWrongContent, step.Version, requestIndex)
	}
	return m.observeStep(requestIndex, step.Version, step.Hash)
}
