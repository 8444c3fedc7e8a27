package api

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// Request ids and fingerprints are stored with each step and compared with those of repeats at any
// later time, so their encoding must never change. That rules out protobuf, whose output is not
// specified to be stable.

const (
	digestLength = 16
	// encodingBufferSize holds a typical request on the stack.
	encodingBufferSize = 1024
	// extensionFlag in the type byte announces the members that appendExtension encodes.
	extensionFlag = 0x80

	fingerprintPrefix     = "serafin request v1\x00"
	bulkFingerprintPrefix = "serafin bulk send v1\x00"
)

// setIdempotencyKey sets the key, which may be empty, and the request id that follows from it.
func setIdempotencyKey(request *envelope.Request, key string) {
	if key == "" && request.IsImport() {
		key = deriveImportKey(request)
	}
	request.IdempotencyKey = key
	if key == "" {
		request.RequestId = make([]byte, digestLength)
		rand.Read(request.RequestId)
		return
	}
	request.RequestId = ids.DeriveRequestID(key)
}

// computeFingerprint returns the digest of a create or an action.
func computeFingerprint(request *envelope.Request) []byte {
	buffer := appendRequest(append(make([]byte, 0, encodingBufferSize), fingerprintPrefix...), request)
	// The encoding so far is prefix-free, so a request with this suffix differs from every request without it.
	if request.ReplacesFiles() {
		for _, file := range request.Files {
			buffer = appendText(buffer, string(file.Replaces))
		}
	}
	return computeDigest(buffer)
}

// computeBulkFingerprint returns the digest of a bulk send. rowsHash is the SHA-256 of the
// concatenated output of appendRequest for its rows.
func computeBulkFingerprint(shared *envelope.Request, rowsHash []byte) []byte {
	return computeDigest(append(appendRequest([]byte(bulkFingerprintPrefix), shared), rowsHash...))
}

func computeDigest(data []byte) []byte {
	hash := sha256.Sum256(data)
	return append(make([]byte, 0, digestLength), hash[:digestLength]...)
}

// appendRequest appends a prefix-free encoding of everything that the JSON body determines.
func appendRequest(buffer []byte, request *envelope.Request) []byte {
	if request.ExternalId == "" && request.ExpiresAtUnixMicro == 0 && request.SealMode == 0 && request.Name == "" && request.Email == "" {
		buffer = append(buffer, byte(request.Type))
	} else {
		buffer = appendExtension(append(buffer, byte(request.Type)|extensionFlag), request)
	}
	buffer = appendText(appendText(buffer, request.PartyId), request.Title)
	if request.ExpectedVersion == nil {
		buffer = append(buffer, 0)
	} else {
		buffer = binary.AppendUvarint(append(buffer, 1), *request.ExpectedVersion)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(request.Files)))
	for _, file := range request.Files {
		buffer = append(appendText(buffer, file.Name), file.Sha256...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(request.Metadata)))
	for _, entry := range request.Metadata {
		buffer = appendText(appendText(buffer, entry.Key), entry.Value)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(request.Parties)))
	for _, party := range request.Parties {
		buffer = appendText(appendText(appendText(buffer, party.Id), party.Name), party.Email)
		buffer = binary.AppendUvarint(append(buffer, byte(party.Role)), uint64(party.Order))
	}
	if request.IsImport() {
		buffer = appendImport(buffer, request.Import)
	}
	return buffer
}

func appendImport(buffer []byte, original *envelope.Import) []byte {
	buffer = append(appendText(buffer, original.Source), byte(original.Status))
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, original.CreatedAtUnixMicro), original.EndedAtUnixMicro)
	for _, party := range original.Parties {
		buffer = binary.AppendVarint(append(buffer, byte(party.Outcome)), party.ActedAtUnixMicro)
	}
	return buffer
}

func appendExtension(buffer []byte, request *envelope.Request) []byte {
	buffer = appendText(appendText(appendText(buffer, request.ExternalId), request.Name), request.Email)
	return binary.AppendVarint(append(buffer, byte(request.SealMode)), request.ExpiresAtUnixMicro)
}

func appendText(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}
