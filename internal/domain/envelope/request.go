package envelope

import (
	"slices"
	"unicode/utf8"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// The limits of one envelope.
const (
	MaxPartyCount = 100
	// MaxFileCount counts the documents and the files of all actions, with repetitions.
	MaxFileCount = 500
	MaxStepCount = 2000
	// MaxViewVersion is the last version that a view or a reassign can have. The versions up to
	// MaxStepCount are reserved, so that every party can still sign.
	MaxViewVersion = 1800
	// MaxViewSize is the encoded size of all requests, in bytes, up to which a view or a reassign is accepted.
	// With a further 1 MiB for each party's turn, a record still fits in one message between nodes.
	MaxViewSize = 128 << 20
	// MaxMetadataEntryCount applies to each step.
	MaxMetadataEntryCount = 50
	// MaxMetadataLength applies to each key and each value, in bytes.
	MaxMetadataLength = 1024
	// MaxPartyIDLength is in characters. It bounds the size of a State.
	MaxPartyIDLength = 255
	// MaxExternalIDLength is in characters.
	MaxExternalIDLength = 255
)

// Validate checks the rules that do not depend on the envelope's state. The detail of each
// validation error starts with the name of the field.
func (r *Request) Validate() *problem.Error {
	if err := ValidateMetadata(r.Metadata); err != nil {
		return err
	}
	switch {
	case r.Type == StepType_STEP_TYPE_CREATE:
		if err := ValidateParties(r.Parties); err != nil {
			return err
		}
		return ValidateDocuments(r.Files, r.SealMode)
	case r.IsImport():
		return r.validateImport()
	case r.Type == StepType_STEP_TYPE_UNSPECIFIED:
		return problem.Permanentf(problem.InvalidRequest, "type is required")
	case !r.Type.requiresParty() && r.PartyId != "":
		return problem.Permanentf(problem.InvalidRequest, "party_id is %.80q, but type %q takes no party_id", r.PartyId, r.Type.GetName())
	case r.Type.requiresParty() && r.PartyId == "":
		return problem.Permanentf(problem.InvalidRequest, "party_id is required for type %q", r.Type.GetName())
	case r.Type == StepType_STEP_TYPE_REASSIGN && r.Email == "":
		return problem.Permanentf(problem.InvalidRequest, `email is required for type "reassign"`)
	case r.Type != StepType_STEP_TYPE_REASSIGN && (r.Name != "" || r.Email != ""):
		return problem.Permanentf(problem.InvalidRequest, `name and email belong to type "reassign", not to %q`, r.Type.GetName())
	case r.Type == StepType_STEP_TYPE_SEAL && len(r.Files) == 0:
		return problem.Permanentf(problem.InvalidRequest, `files is empty; type "seal" needs the final document`)
	default:
		return validateFileCount("files", r.Files, MaxFileCount)
	}
}

// ValidateDocuments checks the documents of a new envelope.
func ValidateDocuments(documents []*File, sealMode SealMode) *problem.Error {
	if len(documents) == 0 {
		return problem.Permanentf(problem.InvalidRequest, "documents is empty; an envelope needs at least one document")
	}
	if index := slices.IndexFunc(documents, (*File).hasPrecondition); index >= 0 {
		return problem.Permanentf(problem.InvalidRequest, "documents[%d].replaces is %x, but only the files of an action take replaces", index, documents[index].Replaces)
	}
	return validateFileCount("documents", documents, sealMode.getFileLimit(MaxFileCount))
}

// getFileLimit returns the limit for the steps before the seal. It reserves one file for a step of type seal.
func (m SealMode) getFileLimit(maxFileCount int) int {
	if m == SealMode_SEAL_MODE_MANUAL {
		return maxFileCount - 1
	}
	return maxFileCount
}

func validateFileCount(fieldName string, files []*File, limit int) *problem.Error {
	if len(files) > limit {
		return problem.Permanentf(problem.TooLarge, "%s has %d entries; the limit is %d", fieldName, len(files), limit)
	}
	return nil
}

// ValidateParties checks the parties of a new envelope.
func ValidateParties(parties []*Party) *problem.Error {
	if len(parties) > MaxPartyCount {
		return problem.Permanentf(problem.TooLarge, "parties has %d entries; the limit is %d", len(parties), MaxPartyCount)
	}
	hasSigner := false
	for index, party := range parties {
		if party.Id == "" || utf8.RuneCountInString(party.Id) > MaxPartyIDLength {
			return problem.Permanentf(problem.InvalidRequest,
				"parties[%d].id is %.80q; expected 1 to %d characters", index, party.Id, MaxPartyIDLength)
		}
		if first := slices.IndexFunc(parties[:index], func(other *Party) bool { return other.Id == party.Id }); first >= 0 {
			return problem.Permanentf(problem.InvalidRequest,
				"parties[%d].id is %.80q, a duplicate of parties[%d].id", index, party.Id, first)
		}
		hasSigner = hasSigner || party.Role == Role_ROLE_SIGNER
	}
	if !hasSigner {
		return problem.Permanentf(problem.InvalidRequest, `parties has no entry with role "signer"; an envelope needs at least one`)
	}
	return nil
}

// ValidateMetadata checks the metadata of one step.
func ValidateMetadata(metadata []*MetadataEntry) *problem.Error {
	if len(metadata) > MaxMetadataEntryCount {
		return problem.Permanentf(problem.TooLarge, "metadata has %d entries; the limit is %d", len(metadata), MaxMetadataEntryCount)
	}
	for _, entry := range metadata {
		if len(entry.Key) > MaxMetadataLength {
			return problem.Permanentf(problem.TooLarge,
				"metadata key %.80q has %d bytes; the limit is %d", entry.Key, len(entry.Key), MaxMetadataLength)
		}
		if len(entry.Value) > MaxMetadataLength {
			return problem.Permanentf(problem.TooLarge,
				"metadata[%.80q] has %d bytes; the limit is %d", entry.Key, len(entry.Value), MaxMetadataLength)
		}
	}
	return nil
}

// SortMetadata sorts entries with distinct keys into the order that Request.Metadata requires.
func SortMetadata(metadata []*MetadataEntry) {
	slices.SortFunc(metadata, func(a, b *MetadataEntry) int { return compareUTF16(a.Key, b.Key) })
}

// AppendMergedMetadata appends the union of two sorted lists to merged, in sorted order. An entry of
// overlay replaces the entry of base with the same key. The entries are shared, not copied.
func AppendMergedMetadata(merged, base, overlay []*MetadataEntry) []*MetadataEntry {
	for len(base) > 0 && len(overlay) > 0 {
		comparison := compareUTF16(base[0].Key, overlay[0].Key)
		if comparison < 0 {
			merged = append(merged, base[0])
		} else {
			merged, overlay = append(merged, overlay[0]), overlay[1:]
		}
		if comparison <= 0 {
			base = base[1:]
		}
	}
	return append(append(merged, base...), overlay...)
}

// GetFileInfos returns the key and size of each entry of r.Files, in the same order. A hash that is
// listed twice appears twice.
func (r *Request) GetFileInfos(tenant ids.Tenant) []ids.FileInfo {
	if len(r.GetFiles()) == 0 {
		return nil
	}
	infos := make([]ids.FileInfo, len(r.GetFiles()))
	for index, file := range r.GetFiles() {
		infos[index] = ids.FileInfo{Key: ids.NewFileKey(tenant, ids.Hash(file.Sha256)), Size: file.Size}
	}
	return infos
}

// NewExpireRequest returns the request of the step that expires an envelope. Its request id is constant,
// so repeats find the step, and is not the digest of any idempotency key.
func NewExpireRequest() *Request {
	return &Request{Type: StepType_STEP_TYPE_EXPIRE, RequestId: []byte("serafin expire 1")}
}
