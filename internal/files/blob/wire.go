package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// The first three methods are hot and have fixed big-endian layouts. The next four use repair.proto.
const (
	// methodLookUp takes a lookup and returns one answer per key.
	methodLookUp = transport.MethodBlobLookUp
	// methodRead takes chunk addresses and returns an answer for each, followed by the chunk if it is held.
	methodRead          = transport.MethodBlobRead
	methodGetSummaries  = transport.MethodBlobGetSummaries
	methodGetBuckets    = transport.MethodBlobGetBuckets
	methodCompareRecent = transport.MethodBlobCompareRecent
	methodList          = transport.MethodBlobList
	methodHint          = transport.MethodBlobHint
	// methodGetCoverage takes and returns a CoverageReport.
	methodGetCoverage = transport.MethodBlobGetCoverage
	// methodCompare takes a ComparisonRequest and returns a ComparisonReply.
	methodCompare = transport.MethodBlobCompare
	// methodExchangeLosses takes concatenated file keys, or for none returns an encoded lossTable.
	methodExchangeLosses = transport.MethodBlobExchangeLosses
	// methodRenew takes a GroupDifference, and lowers the age of each held file to at most the listed one.
	methodRenew = transport.MethodBlobRenew
	// methodAdoptTombstones has no effect. A handoff of a program before cluster version 5 waits for its reply.
	methodAdoptTombstones = transport.MethodBlobAdoptTombstones
)

const (
	stampSize       = 16
	answerSize      = 8
	chunkIndexSize  = 4
	writeHeaderSize = ids.FileKeyLength + stampSize
)

func appendStamp(buffer []byte, sent stamp) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, sent.epoch), sent.placementVersion)
}

func decodeStamp(payload []byte) stamp {
	return stamp{binary.BigEndian.Uint64(payload), binary.BigEndian.Uint64(payload[stampSize/2:])}
}

// writeHeader is the description of a transfer.Stream.
type writeHeader struct {
	key   ids.FileKey
	stamp stamp
}

func (h writeHeader) encodeHeader() []byte {
	buffer := append(make([]byte, 0, writeHeaderSize), h.key[:]...)
	return appendStamp(buffer, h.stamp)
}

func cutWriteHeader(message []byte) (header writeHeader, rest []byte, err error) {
	if len(message) < writeHeaderSize {
		return header, nil, fmt.Errorf("write has invalid length %d", len(message))
	}
	return writeHeader{key: ids.FileKey(message), stamp: decodeStamp(message[ids.FileKeyLength:])}, message[writeHeaderSize:], nil
}

// writeStatus is the reply to a write. Other failures are transport errors.
type writeStatus byte

const (
	statusCreated writeStatus = iota
	statusRenewed
	// These two are statusCreated and statusRenewed with errPlacementChanged.
	statusCreatedButMoved
	statusRenewedButMoved
	statusDiskFull
)

func encodeWriteResult(isNew bool, err error) ([]byte, error) {
	switch {
	case errors.Is(err, pack.ErrDiskFull):
		return []byte{byte(statusDiskFull)}, nil
	case errors.Is(err, errPlacementChanged) && isNew:
		return []byte{byte(statusCreatedButMoved)}, nil
	case errors.Is(err, errPlacementChanged):
		return []byte{byte(statusRenewedButMoved)}, nil
	case err != nil:
		return nil, err
	case isNew:
		return []byte{byte(statusCreated)}, nil
	default:
		return []byte{byte(statusRenewed)}, nil
	}
}

func decodeWriteResult(reply []byte, err error) (bool, error) {
	switch {
	case err != nil:
		return false, err
	case len(reply) != 1 || writeStatus(reply[0]) > statusDiskFull:
		return false, fmt.Errorf("write reply %.8x is no status", reply)
	case writeStatus(reply[0]) == statusDiskFull:
		return false, pack.ErrDiskFull
	case writeStatus(reply[0]) >= statusCreatedButMoved:
		return writeStatus(reply[0]) == statusCreatedButMoved, errPlacementChanged
	default:
		return writeStatus(reply[0]) == statusCreated, nil
	}
}

// lookupMode selects what a node does for each key of a lookup.
type lookupMode byte

const (
	// modeStat consults the index.
	modeStat lookupMode = iota
	// modeVerify reads and checks the bytes.
	modeVerify
	// modePin pins the file at the lookup's epoch.
	modePin
	// modeExistence is modeStat, but from cluster version 5 a holder answers with a copyDescription.
	modeExistence
	// modeUploadAge returns an upper bound of the age, in microseconds, of a copy that is a recentUpload. It needs cluster version 6.
	modeUploadAge
	// modeAllowReserve is modeStat with pack.Store.AllowReserve. It needs cluster version 6.
	modeAllowReserve
)

// lookup asks one node about files.
type lookup struct {
	mode lookupMode
	// checksBytes makes modePin confirm only an intact copy, and modeVerify check the SHA-256 of the bytes on the disk.
	checksBytes bool
	// renewsUpload makes modePin restart the grace period of a held copy.
	renewsUpload bool
	// forbidsReuse makes modeVerify rely on no check from before the lookup, which has over a chunk to read. It needs cluster version 6.
	forbidsReuse bool
	// checkID needs cluster version 6, unless it is ids.AnonymousCheck.
	checkID ids.Check
	proof   proofStep
	// readTime and checkTimeout extend the timeout of the call, and are not sent.
	readTime, checkTimeout time.Duration
	stamp
	// waitMilliseconds is the time for which a modePin lookup waits for files that have not arrived.
	waitMilliseconds uint16
	keys             []ids.FileKey
}

const (
	lookupHeaderSize = 1 + stampSize + 2
	// The flags share the first byte with the mode.
	checksBytesFlag  = 0x80
	renewsUploadFlag = 0x40
	forbidsReuseFlag = 0x20
	// With checkIDFlag, the check id (8 bytes) follows the keys.
	checkIDFlag = 0x10
	checkIDSize = 8
	// With proofFlag, the proof's id (8 bytes) and isFinal (1 byte) end the lookup.
	proofFlag = 0x08
	proofSize = 9
)

func encodeLookup(request lookup) []byte {
	payload := append(make([]byte, 0, lookupHeaderSize+len(request.keys)*ids.FileKeyLength+checkIDSize), byte(request.mode))
	if request.checksBytes {
		payload[0] |= checksBytesFlag
	}
	if request.renewsUpload {
		payload[0] |= renewsUploadFlag
	}
	if request.forbidsReuse {
		payload[0] |= forbidsReuseFlag
	}
	payload = binary.BigEndian.AppendUint16(appendStamp(payload, request.stamp), request.waitMilliseconds)
	for index := range request.keys {
		payload = append(payload, request.keys[index][:]...)
	}
	if request.checkID != ids.AnonymousCheck {
		payload[0] |= checkIDFlag
		payload = binary.BigEndian.AppendUint64(payload, uint64(request.checkID))
	}
	if request.proof.id != 0 {
		payload[0] |= proofFlag
		payload = append(binary.BigEndian.AppendUint64(payload, request.proof.id), 0)
		if request.proof.isFinal {
			payload[len(payload)-1] = 1
		}
	}
	return payload
}

func decodeLookup(payload []byte) (lookup, error) {
	var proof proofStep
	if end := len(payload) - proofSize; end > 0 && payload[0]&proofFlag != 0 {
		finalByte := payload[len(payload)-1]
		payload, proof = payload[:end], proofStep{binary.BigEndian.Uint64(payload[end:]), finalByte == 1}
		if proof.id == 0 || finalByte > 1 {
			return lookup{}, fmt.Errorf("lookup has invalid proof id %d or final byte %d", proof.id, finalByte)
		}
	}
	var checkID ids.Check
	if end := len(payload) - checkIDSize; end > 0 && payload[0]&checkIDFlag != 0 {
		payload, checkID = payload[:end], ids.Check(binary.BigEndian.Uint64(payload[end:]))
		if checkID == ids.AnonymousCheck {
			return lookup{}, fmt.Errorf("lookup has invalid check id %d", checkID)
		}
	}
	if len(payload) < lookupHeaderSize || (len(payload)-lookupHeaderSize)%ids.FileKeyLength != 0 {
		return lookup{}, fmt.Errorf("lookup has invalid length %d", len(payload))
	}
	request := lookup{
		mode: lookupMode(payload[0] &^ (checksBytesFlag | renewsUploadFlag | forbidsReuseFlag | checkIDFlag | proofFlag)), stamp: decodeStamp(payload[1:]), checkID: checkID, proof: proof,
		checksBytes: payload[0]&checksBytesFlag != 0, renewsUpload: payload[0]&renewsUploadFlag != 0, forbidsReuse: payload[0]&forbidsReuseFlag != 0,
		waitMilliseconds: binary.BigEndian.Uint16(payload[1+stampSize:]),
		keys:             make([]ids.FileKey, (len(payload)-lookupHeaderSize)/ids.FileKeyLength),
	}
	for index := range request.keys {
		request.keys[index] = ids.FileKey(payload[lookupHeaderSize+index*ids.FileKeyLength:])
	}
	if len(request.keys) == 0 || request.mode > modeAllowReserve {
		return lookup{}, fmt.Errorf("lookup has invalid mode %d or key count %d", request.mode, len(request.keys))
	}
	return request, nil
}

func encodeAnswers(answers ...answer) []byte {
	payload := make([]byte, 0, len(answers)*answerSize)
	for _, value := range answers {
		payload = binary.BigEndian.AppendUint64(payload, uint64(value))
	}
	return payload
}

func decodeAnswers(payload []byte, count int) ([]answer, error) {
	if len(payload) != count*answerSize {
		return nil, fmt.Errorf("reply of length %d does not hold %d answers", len(payload), count)
	}
	answers := make([]answer, count)
	for index := range answers {
		answers[index] = answer(binary.BigEndian.Uint64(payload[index*answerSize:]))
	}
	return answers, nil
}

// chunkRead is the address of a chunk and the result of reading it.
type chunkRead struct {
	key   ids.FileKey
	index int
	// answer is the size of the whole file if data holds the chunk.
	answer answer
	data   []byte
	// buffer is the reference to the pooled buffer of data, if it has one.
	buffer iobuffer.Shared
	// prefix is the zero value unless the reader has bytes that the chunk may start with.
	prefix knownPrefix
	// archiveHint is nil unless the peer site is to read its archive too. The reads of one call share it.
	archiveHint *ids.EnvelopeKey
}

// setShared takes over the reference to chunk.
func (r *chunkRead) setShared(chunk iobuffer.Shared) { r.data, r.buffer = chunk.Data, chunk }

// getShared returns data under the read's own reference.
func (r *chunkRead) getShared() iobuffer.Shared {
	shared := r.buffer
	shared.Data = r.data
	return shared
}

// releaseData is optional, and lets other reads reuse the buffer.
func (r *chunkRead) releaseData() {
	r.buffer.Release()
	r.setShared(iobuffer.Shared{})
}

func newChunkRead(key ids.FileKey, index int) *chunkRead {
	return &chunkRead{key: key, index: index, answer: answerUnknown}
}

// With knownPrefixFlag beside the channel, each address ends with the length and the checksum of a knownPrefix. If that
// length is not 0, a byte precedes the chunk in the reply, which is 1 if the chunk omits the prefix. It needs cluster version 5.
const knownPrefixFlag, knownPrefixSize = 0x80, 8

// With archiveFlag beside the channel, the request ends with the archiveHint of its reads. It needs cluster version 5.
const archiveFlag = 0x40

// encodeReads starts with the channel on which a partner reads from the rest of its site.
func encodeReads(channel transport.Channel, reads []*chunkRead) []byte {
	payload := append(make([]byte, 0, 1+len(reads)*(ids.FileKeyLength+chunkIndexSize)), byte(channel))
	hasPrefixes := slices.ContainsFunc(reads, func(read *chunkRead) bool { return read.prefix.length > 0 })
	if hasPrefixes {
		payload[0] |= knownPrefixFlag
	}
	for _, read := range reads {
		payload = binary.BigEndian.AppendUint32(append(payload, read.key[:]...), uint32(read.index))
		if hasPrefixes {
			payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(payload, read.prefix.length), read.prefix.checksum)
		}
	}
	if hint := getArchiveHint(reads); hint != nil {
		payload[0] |= archiveFlag
		payload = append(payload, hint[:]...)
	}
	return payload
}

func decodeReads(payload []byte) (transport.Channel, []*chunkRead, error) {
	const addressSize = ids.FileKeyLength + chunkIndexSize
	entrySize := addressSize
	var archiveHint *ids.EnvelopeKey
	if end := len(payload) - ids.EnvelopeKeyLength; end > 0 && payload[0]&archiveFlag != 0 {
		archiveHint, payload = new(ids.EnvelopeKey(payload[end:])), slices.Concat([]byte{payload[0] &^ archiveFlag}, payload[1:end])
	}
	if len(payload) > 0 && payload[0]&knownPrefixFlag != 0 {
		entrySize += knownPrefixSize
	}
	if len(payload)%entrySize != 1 || len(payload)/entrySize > maxBatchFiles {
		return 0, nil, fmt.Errorf("read request has invalid length %d", len(payload))
	}
	channel := transport.Channel(payload[0] &^ knownPrefixFlag)
	if channel < transport.ChannelBulk || channel > transport.ChannelBulkBacklog {
		return 0, nil, fmt.Errorf("read request names channel %d, which is no bulk channel", channel)
	}
	reads := make([]*chunkRead, 0, len(payload)/entrySize)
	for rest := payload[1:]; len(rest) > 0; rest = rest[entrySize:] {
		read := newChunkRead(ids.FileKey(rest), int(binary.BigEndian.Uint32(rest[ids.FileKeyLength:])))
		if prefix := rest[addressSize:entrySize]; len(prefix) > 0 {
			read.prefix = knownPrefix{length: binary.BigEndian.Uint32(prefix), checksum: binary.BigEndian.Uint32(prefix[4:])}
		}
		read.archiveHint = archiveHint
		reads = append(reads, read)
	}
	return channel, reads, nil
}

func encodeChunks(reads []*chunkRead) [][]byte {
	parts := make([][]byte, 0, 2*len(reads))
	for _, read := range reads {
		if parts = append(parts, encodeAnswers(read.answer)); read.answer.isHeld() {
			parts = read.prefix.appendChunk(parts, read.data)
		}
	}
	return parts
}

// decodeChunks sets the results of reads to slices of payload.
func decodeChunks(payload []byte, reads []*chunkRead) error {
	for _, read := range reads {
		if len(payload) < answerSize {
			return errors.New("read reply is truncated")
		}
		value := answer(binary.BigEndian.Uint64(payload))
		payload = payload[answerSize:]
		if value.isHeld() {
			length := min(int64(value)-int64(read.index)*pack.ChunkSize, pack.ChunkSize)
			if read.prefix.length > 0 && len(payload) > 0 {
				if read.prefix.isOmitted, payload = payload[0] == 1, payload[1:]; read.prefix.isOmitted {
					length -= int64(read.prefix.length)
				}
			}
			if length < 0 || length > int64(len(payload)) {
				return fmt.Errorf("read reply has %d bytes for chunk %d of a file of size %d", len(payload), read.index, value)
			}
			if read.data, payload = payload[:length:length], payload[length:]; read.prefix.isOmitted {
				read.setShared(read.prefix.joinChunk(read.data))
			}
		}
		read.answer = value
	}
	return nil
}
