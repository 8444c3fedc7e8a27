package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// formatVersion covers the key layout below and the messages of state.proto.
const formatVersion = 2

// The first byte of each key.
const (
	// prefixCustody, custodyOfTenant or custodyOfEnvelope, and a subject map to a CustodyRow.
	prefixCustody = 'H'
	// prefixCustodyChange, a site and one of CustodyRow.Positions map to the subject.
	prefixCustodyChange = 'I'
	// prefixEnvelopeCount and a tenant map to the tenantTotals of its envelopes that are not purged, unless it has none.
	prefixEnvelopeCount = 'U'
	// prefixFileRank, a tenant, a file's rank and the rest of an envelope key map to the file's size while the chain lists it.
	prefixFileRank = 'V'
	// prefixCheckpoint, a site and the complement of a position in its log map to a LogPoint.
	prefixCheckpoint = 'b'
	// prefixReleased and a sequence number map to a ReleasedRecord.
	prefixReleased = 'c'
	// prefixExpiry, expires_at and an envelope key map to the envelope's birth position while its status is sent.
	prefixExpiry = 'd'
	// prefixStep, the envelope key and the version map to a StoredStep.
	prefixStep = 'e'
	// prefixReference, the start of a file's hash and an envelope key exist while the envelope references the file.
	prefixReference = 'f'
	// prefixFeed, the tenant, the site that ordered a step and its position in that site's log map to a FeedRow.
	prefixFeed = 'g'
	// prefixHeader alone maps to the Header.
	prefixHeader = 'h'
	// prefixList, a term combined with the tenant, a status and a ListPosition exist while the envelope has both.
	prefixList = 'i'
	// prefixFork and an envelope key exist while the envelope awaits the operator's choice of a branch, or the rest of a restored chain.
	prefixFork = 'j'
	// prefixBranch, an envelope key, a version and a step's hash map to a StoredStep.
	prefixBranch = 'k'
	// prefixLog and a position map to a record of this site's log that the peer has not confirmed.
	prefixLog = 'l'
	// prefixLostStep, an envelope key and a step's hash map to a StoredStep that a declaration has removed,
	// with only its version and idempotency key, until the loss is acknowledged.
	prefixLostStep = 'm'
	// prefixDenial and a create key map to this site's takeover position at the time when it denied the key.
	prefixDenial = 'n'
	// prefixOwed and the complement of a sequence number map to an OwedRecord, so the newest is first.
	prefixOwed = 'o'
	// prefixPurge, a position in this site's log and an envelope key exist until that purge is confirmed.
	prefixPurge = 'p'
	// prefixRepeatedStep, an envelope key and a version map to a skipped StoredStep whose request has another step
	// in the chain. A later skipped step may need it in its branch. The rows exist until the skipping ends.
	prefixRepeatedStep = 'r'
	// prefixVoidedStep and a position in this site's log map to an Entry that a doubtful Takeover has voided.
	// The rows exist until the peer's Resync, which follows the entries in which the peer has merged them.
	prefixVoidedStep = 's'
	// prefixDifference and a file key exist while an OwedRecord with is_difference lists the file.
	prefixDifference = 'w'
	// prefixTakeover is like prefixCheckpoint, for the positions after which a takeover voided a log's entries.
	prefixTakeover = 't'
	// prefixVoidedCreate, an envelope key and the time of its create exist once that create is withdrawn or voided.
	prefixVoidedCreate = 'v'
	// prefixExpress and a position in the peer's log map to an ExpressCopy.
	prefixExpress = 'x'
	// prefixExpressEnvelope and an envelope key exist from its first express copy until the mirror passes one.
	prefixExpressEnvelope = 'y'
	// prefixVoidedPosition, a tenant, a site and a position in its log exist once a doubtful Takeover has voided or skipped that step.
	prefixVoidedPosition = 'z'
	// prefixOutline, an envelope key and a version map to the outline of that step. A seeded group derives them itself.
	prefixOutline = 'O'
	// prefixPurgeTime and a Unix time in seconds exist if this site applied a purge in that second.
	prefixPurgeTime = 'P'
	// prefixLocator and an envelope key map to a Locator.
	prefixLocator = 'A'
	// prefixDue, the time of its last step and an envelope key exist while a terminal envelope may need a bundle.
	prefixDue = 'D'
	// prefixErasure, a time and an envelope key exist until the bundles of that purged envelope are erased.
	prefixErasure = 'E'
)

// seededPrefixes holds, in order, the rows that are equal at both sites. A snapshot for the peer copies them.
var seededPrefixes = slices.Concat(version5SeededPrefixes, []byte{prefixVoidedPosition})

// version5SeededPrefixes holds those that exist before clusterversion.CorrectedRules.
var version5SeededPrefixes = slices.Concat([]byte{prefixCustody, prefixCustodyChange, prefixEnvelopeCount, prefixFileRank}, version4SeededPrefixes)

// version4SeededPrefixes holds those that exist before clusterversion.ExtendedRules.
var version4SeededPrefixes = []byte{prefixCheckpoint, prefixExpiry, prefixStep, prefixReference, prefixFeed, prefixList, prefixFork, prefixBranch, prefixTakeover, prefixVoidedCreate}

var headerKey = []byte{prefixHeader}

func getPrefixRange(prefix byte) (start, end []byte) { return []byte{prefix}, []byte{prefix + 1} }

func appendStepKey(buffer []byte, key ids.EnvelopeKey, version uint32) []byte {
	return binary.BigEndian.AppendUint32(append(append(buffer, prefixStep), key[:]...), version)
}

func makeStepKey(key ids.EnvelopeKey, version uint32) []byte {
	return appendStepKey(make([]byte, 0, 1+len(key)+4), key, version)
}

func appendNumberedKey(buffer []byte, prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, prefix), number)
}

func makeNumberedKey(prefix byte, number uint64) []byte {
	return appendNumberedKey(make([]byte, 0, 9), prefix, number)
}

func makeLogKey(position uint64) []byte { return makeNumberedKey(prefixLog, position) }

func makeExpressKey(position uint64) []byte { return makeNumberedKey(prefixExpress, position) }

func makeExpressEnvelopeKey(envelopeKey []byte) []byte {
	return append([]byte{prefixExpressEnvelope}, envelopeKey...)
}

func makeOwedKey(sequence uint64) []byte { return makeNumberedKey(prefixOwed, ^sequence) }

func getOwedSequence(key []byte) uint64 { return ^binary.BigEndian.Uint64(key[1:]) }

type encoder interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type decoder[T any] interface {
	*T
	encoder
	UnmarshalVT([]byte) error
}

// appendEncoded relies on generated marshalers, which have no failing path for these messages.
func appendEncoded(buffer []byte, message encoder) []byte {
	start, size := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return buffer
}

func mustEncode(message encoder) []byte { return appendEncoded([]byte{}, message) }

// mustDecode is for bytes that this package wrote or validated. A failure means a damaged replica,
// which must stop instead of diverging.
func mustDecode[T any, P decoder[T]](encoded []byte) P {
	message := P(new(T))
	if err := message.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode stored %T: %w", message, err))
	}
	return message
}

// decodedStep holds a StoredStep and its nested messages, so that decoding one needs few allocations.
type decodedStep struct {
	stored  StoredStep
	step    envelope.Step
	request envelope.Request
}

// decodeStep returns a step that shares the memory of d and of encoded. A step without a request gets an empty one.
func (d *decodedStep) decodeStep(encoded []byte) (*StoredStep, error) {
	*d = decodedStep{}
	d.stored.Step, d.step.Request = &d.step, &d.request
	return &d.stored, d.stored.UnmarshalVTUnsafe(encoded)
}

func (d *decodedStep) mustDecodeStep(encoded []byte) *StoredStep {
	stored, err := d.decodeStep(encoded)
	if err != nil {
		panic(fmt.Errorf("decode stored step: %w", err))
	}
	return stored
}

func cloneMessage[T any, P decoder[T]](message P) P { return mustDecode[T, P](mustEncode(message)) }

const recordHashSize = 8

// encodeRecord overwrites buffer with the log record of entry, which follows the record with previousHash.
func encodeRecord(buffer []byte, previousHash uint64, entry *Entry) []byte {
	record := appendEncoded(binary.BigEndian.AppendUint64(buffer[:0], 0), entry)
	binary.BigEndian.PutUint64(record, computeRecordHash(previousHash, record))
	return record
}

func computeRecordHash(previousHash uint64, record []byte) uint64 {
	return xxh3.HashSeed(record[recordHashSize:], previousHash)
}

func getRecordHash(record []byte) uint64 { return binary.BigEndian.Uint64(record) }

// decodeRecord validates a log record and replaces e by its entry, which shares the memory of record.
func (e *Entry) decodeRecord(record []byte) error {
	if len(record) < recordHashSize {
		return fmt.Errorf("log record has %d bytes, fewer than its hash", len(record))
	}
	*e = Entry{Files: e.Files[:0]}
	if err := e.UnmarshalVTUnsafe(record[recordHashSize:]); err != nil {
		return err
	}
	if (e.Step != nil || e.Custody != nil || e.IsWithdrawable || e.HasPrecedence) && len(e.EnvelopeKey) != ids.EnvelopeKeyLength || !areValidReferences(e.Files) {
		return errors.New("log entry has a key of the wrong length")
	}
	return e.validateAmendment()
}

func areValidReferences(references []*FileReference) bool {
	for _, reference := range references {
		if len(reference.Key) != ids.FileKeyLength {
			return false
		}
	}
	return true
}

// NewFileReference encodes file.
func NewFileReference(file ids.FileInfo, isNew bool) *FileReference {
	return &FileReference{Key: file.Key[:], Size: file.Size, IsNew: isNew}
}

func newFileReferences(files []ids.FileInfo, isNew bool) []*FileReference {
	return appendFileReferences(nil, slices.Clone(files), isNew)
}

// appendFileReferences appends references that share the memory of files.
func appendFileReferences(references []*FileReference, files []ids.FileInfo, isNew bool) []*FileReference {
	added := make([]FileReference, len(files))
	references = slices.Grow(references, len(files))
	for index := range files {
		added[index] = FileReference{Key: files[index].Key[:], Size: files[index].Size, IsNew: isNew}
		references = append(references, &added[index])
	}
	return references
}

// fileSet is a list of distinct files in insertion order.
type fileSet struct {
	files []ids.FileInfo
	// isAdded lacks the last of files, so a list with one distinct file needs no map.
	isAdded map[ids.FileKey]bool
}

func (s *fileSet) addReferences(references []*FileReference) {
	for _, reference := range references {
		key := ids.FileKey(reference.Key)
		if count := len(s.files); count > 0 {
			if s.files[count-1].Key == key || s.isAdded[key] {
				continue
			}
			if s.isAdded == nil {
				s.isAdded = map[ids.FileKey]bool{}
			}
			s.isAdded[s.files[count-1].Key] = true
		}
		s.files = append(s.files, ids.FileInfo{Key: key, Size: reference.Size})
	}
}

func getDistinctFiles(references []*FileReference) []ids.FileInfo {
	var set fileSet
	set.addReferences(references)
	return set.files
}

func getTotalSize(files []ids.FileInfo) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}
