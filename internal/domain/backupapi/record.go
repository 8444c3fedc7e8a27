package backupapi

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// MaxRecordSize exceeds envelope.MaxViewSize plus a request of 1 MiB for each party's turn and the seal, and fits into one call between nodes.
const MaxRecordSize = 240 << 20

// maxFingerprintLength is the length of envelope.Request.Fingerprint.
const maxFingerprintLength = 16

// ErrUnknownSealKey is wrapped by the error for a seal whose key is not among the trusted ones.
var ErrUnknownSealKey = errors.New("unknown seal key")

// GetKey requires a record that has passed Verify.
func (r *Record) GetKey() ids.EnvelopeKey { return ids.EnvelopeKey(r.EnvelopeKey) }

// GetChain returns the steps without their positions.
func (r *Record) GetChain() []*envelope.Step {
	steps := make([]*envelope.Step, len(r.GetSteps()))
	for index, step := range r.GetSteps() {
		steps[index] = step.Step
	}
	return steps
}

// GetLastStep requires a record that has steps.
func (r *Record) GetLastStep() *envelope.Step { return r.Steps[len(r.Steps)-1].Step }

// IsOpen reports whether parties can add steps, which is never so in the audit log. It requires a record that has steps.
func (r *Record) IsOpen() bool {
	status := r.GetLastStep().Status
	return (status == envelope.Status_STATUS_SENT || status == envelope.Status_STATUS_AWAITING_SEAL) && r.GetKey().GetTenant() != ids.AuditTenant
}

// HasStep reports whether the chain contains the step with version and hash.
func (r *Record) HasStep(version uint32, hash []byte) bool {
	return version >= 1 && int(version) <= len(r.GetSteps()) && bytes.Equal(r.Steps[version-1].Step.GetHash(), hash)
}

// ListFiles returns the distinct files of all steps, in the order of their first use.
func (r *Record) ListFiles() (files []ids.FileInfo) {
	isListed := map[ids.FileInfo]bool{}
	for _, step := range r.Steps {
		for _, file := range step.Step.Request.GetFileInfos(r.GetKey().GetTenant()) {
			if !isListed[file] {
				files, isListed[file] = append(files, file), true
			}
		}
	}
	return files
}

// Verify checks a record from an untrusted source: that it belongs to key, its hash chain, and that one of sealKeys made its seal.
func (r *Record) Verify(key ids.EnvelopeKey, sealKeys jose.JSONWebKeySet) error {
	switch {
	case !bytes.Equal(r.EnvelopeKey, key[:]):
		return fmt.Errorf("the record has envelope key %.40x, expected %x", r.EnvelopeKey, key)
	case (r.Tombstone == nil) == (len(r.Steps) == 0):
		return errors.New("the record must have either steps or a tombstone")
	case len(r.Tombstone.GetCreateFingerprint()) > maxFingerprintLength:
		return fmt.Errorf("create_fingerprint exceeds %d bytes", maxFingerprintLength)
	case r.Tombstone != nil:
		return nil
	}
	steps := r.GetChain()
	for index, step := range steps {
		if err := checkStepFormat(step); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	if _, err := envelope.VerifyChain(key.GetID(), steps, sealKeys); err != nil || r.GetLastStep().Seal == "" {
		return err
	}
	// VerifyChain passes a seal whose key it lacks.
	seal, err := jose.ParseSignedCompact(r.GetLastStep().Seal, []jose.SignatureAlgorithm{jose.EdDSA})
	if err == nil && len(sealKeys.Key(seal.Signatures[0].Header.KeyID)) == 0 {
		err = fmt.Errorf("%w %.80q", ErrUnknownSealKey, seal.Signatures[0].Header.KeyID)
	}
	return err
}

func checkStepFormat(step *envelope.Step) error {
	request := step.GetRequest()
	hasUnknownRole := func(party *envelope.Party) bool { return envelope.Role_name[int32(party.Role)] == "" }
	if request == nil || envelope.StepType_name[int32(request.Type)] == "" || envelope.Status_name[int32(step.Status)] == "" ||
		envelope.SealMode_name[int32(request.SealMode)] == "" || slices.ContainsFunc(request.Parties, hasUnknownRole) {
		return errors.New("it has no request, or an unknown type, status, seal_mode or role")
	}
	for _, file := range request.Files {
		if len(file.Sha256) != len(ids.Hash{}) || file.Size < 0 || file.Size > storeapi.MaxFileSize {
			return fmt.Errorf("a file has sha256 %.40x and size %d", file.Sha256, file.Size)
		}
	}
	return nil
}

// CompareRecords takes a verified record of a backup, and the live record, which is nil for an unknown envelope.
func CompareRecords(stored, live *Record) Relation {
	switch {
	case live == nil:
		return Missing
	case live.Tombstone != nil:
		return Purged
	case stored.Tombstone != nil || live.HasStep(stored.GetLastStep().Version, stored.GetLastStep().Hash):
		return Present
	case stored.HasStep(live.GetLastStep().Version, live.GetLastStep().Hash):
		return Missing
	default:
		return Diverged
	}
}
