package shard

// This file reads the reference index for the audit, from a snapshot and outside the group's goroutine.

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// maxSkippedReferences is the number of further references to one file after which a seek is cheaper than the scan.
const maxSkippedReferences = 32

// ShortFileKeyLength and ReferenceLength are the lengths of ShortFileKey and Reference in bytes.
const (
	ShortFileKeyLength = referenceHashLength + len(ids.Tenant{})
	ReferenceLength    = referenceHashLength + ids.EnvelopeKeyLength
)

// ShortFileKey is the part of an ids.FileKey that the reference index holds: the start of the hash, then the tenant.
type ShortFileKey [ShortFileKeyLength]byte

// Reference is a row of the reference index: the start of a file's hash, then the key of an envelope that lists it.
type Reference [ReferenceLength]byte

// ShortenFileKey keeps the order of keys whose hashes are equal, or differ in the indexed bytes.
func ShortenFileKey(key ids.FileKey) (short ShortFileKey) {
	copy(short[:], key[:referenceHashLength])
	copy(short[referenceHashLength:], key[len(ids.Hash{}):])
	return short
}

// ExpandHash returns the file key whose hash continues with filler bytes.
func (k ShortFileKey) ExpandHash(filler byte) ids.FileKey {
	var hash ids.Hash
	for index := copy(hash[:], k[:referenceHashLength]); index < len(hash); index++ {
		hash[index] = filler
	}
	return ids.NewFileKey(ids.Tenant(k[referenceHashLength:]), hash)
}

// GetFile returns the referenced file.
func (r Reference) GetFile() ShortFileKey { return ShortFileKey(r[:]) }

// GetEnvelope returns the envelope that lists the file.
func (r Reference) GetEnvelope() ids.EnvelopeKey { return ids.EnvelopeKey(r[referenceHashLength:]) }

// ListReferences returns one reference to each of the first limit files from first through last, in ascending order.
func ListReferences(storage Reader, first, last ShortFileKey, limit int) (references []Reference) {
	start, end := GetReferenceRowRange(first, last)
	for needsSeek := true; needsSeek; {
		skippedCount := 0
		storage.Scan(start, end, func(key, _ []byte) bool {
			reference := Reference(key[1:])
			if len(references) > 0 && references[len(references)-1].GetFile() == reference.GetFile() {
				skippedCount++
			} else {
				references, skippedCount = append(references, reference), 0
			}
			return len(references) < limit && skippedCount < maxSkippedReferences
		})
		if needsSeek = skippedCount == maxSkippedReferences; needsSeek {
			_, start = GetReferenceRowRange(first, references[len(references)-1].GetFile())
		}
	}
	return references
}

// GetReferenceRowRange returns the key range of the rows that reference the files from first through last.
func GetReferenceRowRange(first, last ShortFileKey) (start, end []byte) {
	prefix := []byte{prefixReference}
	return slices.Concat(prefix, first[:]), slices.Concat(prefix, last[:], slices.Repeat([]byte{0xff}, ids.EnvelopeKeyLength))
}

// ResolveReference returns the whole key and the size of the file, or nil if no step or branch of the envelope lists it.
func ResolveReference(storage Reader, reference Reference) (file *ids.FileInfo, err error) {
	envelopeKey := reference.GetEnvelope()
	for _, prefix := range []byte{prefixStep, prefixBranch} {
		start := append([]byte{prefix}, envelopeKey[:]...)
		storage.Scan(start, slices.Concat(start, []byte{0xff}), func(_, value []byte) bool {
			var stored StoredStep
			if err = stored.UnmarshalVT(value); err != nil {
				return false
			}
			for _, listed := range stored.GetStep().GetRequest().GetFileInfos(envelopeKey.GetTenant()) {
				if ShortenFileKey(listed.Key) == reference.GetFile() {
					file = &listed
				}
			}
			return file == nil
		})
		if file != nil || err != nil {
			break
		}
	}
	return file, err
}

// IndexState tells what a replica's reference index proves about the files of its site.
type IndexState uint8

// Each state includes the guarantees of the lower ones.
const (
	// IndexUnavailable means that the replica does not serve, or that a catch-up is about to deliver referenced files.
	IndexUnavailable IndexState = iota
	// IndexSettled means that the site should hold each referenced file.
	IndexSettled
	// IndexComplete means that the site needs no other file for this shard. File cleanup has the same condition.
	IndexComplete
)

// GetIndexState needs a leader's lease. It counts as use, so an idle shard obtains a report from the peer.
func (r *Replica) GetIndexState() IndexState {
	l := r.leader
	switch {
	case !r.HasAllReferences() || l.machine.owesFiles() || l.protocol.IsMirrorOpen:
		return IndexUnavailable
	case l.isInSync():
		return IndexComplete
	default:
		l.lease.lastUseTime = l.environment.GetTime()
		return IndexSettled
	}
}
