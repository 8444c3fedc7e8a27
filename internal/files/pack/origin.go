package pack

// Origin says how a node obtained its copy of a file. A lower value is stronger evidence that the file exists.
// Values other than OriginUpload need cluster version 5.
type Origin uint8

const (
	// OriginUpload is a write or a renewal that was sent to a write quorum.
	OriginUpload Origin = iota
	// OriginConfirmed is a copy of a file that was known to exist when it was copied, or was found referenced since.
	OriginConfirmed
	// OriginUncertain is a copy of a file that cleanup may have deleted.
	OriginUncertain
	// OriginDeleted is a copy of a file that counted as deleted, unless an envelope references it.
	OriginDeleted
)

// IsConfirmed reports whether the copy counts toward the write quorum that proves a file to exist.
func (o Origin) IsConfirmed() bool { return o <= OriginConfirmed }

// provenance is the part of a record that later records of the same file update.
type provenance struct {
	uploadUnixMicro int64
	origin          Origin
}

// mergeProvenance keeps the latest time and the strongest origin. The time of an unconfirmed copy never becomes that of an upload.
func mergeProvenance(held, added provenance) provenance {
	merged := provenance{max(held.uploadUnixMicro, added.uploadUnixMicro), min(held.origin, added.origin)}
	if !added.origin.IsConfirmed() && added.uploadUnixMicro > held.uploadUnixMicro {
		merged.origin = max(merged.origin, OriginConfirmed)
	}
	return merged
}

func (h *header) getProvenance() provenance { return provenance{h.uploadUnixMicro, h.origin} }

func (e entry) getProvenance() provenance { return provenance{e.uploadUnixMicro, e.origin} }
