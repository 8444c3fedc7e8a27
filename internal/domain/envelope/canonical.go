package envelope

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"time"
	"unicode/utf8"

	"serafin.example/store/internal/base/ids"
)

// This file writes steps in the canonical JSON of RFC 8785: no whitespace, members in ascending
// order, minimal escapes. Stored hashes and seals depend on every byte, so the output for an existing
// step must never change.

// hashBufferSize holds a typical step on the stack. A larger step moves to the heap.
const hashBufferSize = 2048

func computeStepHash(step *Step) ids.Hash {
	return sha256.Sum256(appendStep(make([]byte, 0, hashBufferSize), step, nil))
}

// appendStep appends step with the given `hash` member, or without that member if hash is nil.
func appendStep(buffer []byte, step *Step, hash []byte) []byte {
	request := step.Request
	isCreate := request.Type.CreatesEnvelope()
	isReassign := request.Type == StepType_STEP_TYPE_REASSIGN
	buffer = append(buffer, '{')
	if isReassign {
		buffer = append(appendString(append(buffer, `"email":`...), request.Email), ',')
	}
	if request.ExpiresAtUnixMicro != 0 {
		buffer = append(appendTime(append(buffer, `"expires_at":`...), request.ExpiresAtUnixMicro), ',')
	}
	if request.ExternalId != "" {
		buffer = append(appendString(append(buffer, `"external_id":`...), request.ExternalId), ',')
	}
	buffer = appendFiles(append(buffer, `"files":`...), request.Files)
	if hash != nil {
		buffer = appendHex(append(buffer, `,"hash":`...), hash)
	}
	if request.IdempotencyKey != "" {
		buffer = appendString(append(buffer, `,"idempotency_key":`...), request.IdempotencyKey)
	}
	buffer = appendImport(buffer, request.Import, request.Parties)
	buffer = appendMetadata(append(buffer, `,"metadata":`...), request.Metadata)
	if isReassign {
		buffer = appendString(append(buffer, `,"name":`...), request.Name)
	}
	if isCreate {
		buffer = append(buffer, `,"parties":[`...)
		for index, party := range request.Parties {
			buffer = append(appendPartyMembers(append(appendSeparator(buffer, index), '{'), party), '}')
		}
		buffer = append(buffer, ']')
	}
	if request.PartyId != "" {
		buffer = appendString(append(buffer, `,"party_id":`...), request.PartyId)
	}
	buffer = appendHex(append(buffer, `,"previous_hash":`...), step.PreviousHash)
	if request.SealMode != SealMode_SEAL_MODE_AUTOMATIC {
		buffer = appendString(append(buffer, `,"seal_mode":`...), request.SealMode.GetName())
	}
	buffer = appendString(append(buffer, `,"site":`...), ids.Site(step.Site).String())
	buffer = appendTime(append(buffer, `,"time":`...), step.TimeUnixMicro)
	if isCreate {
		buffer = appendString(append(buffer, `,"title":`...), request.Title)
	}
	buffer = appendString(append(buffer, `,"type":`...), request.Type.GetName())
	buffer = strconv.AppendUint(append(buffer, `,"version":`...), uint64(step.Version), 10)
	return append(buffer, '}')
}

func appendFiles(buffer []byte, files []*File) []byte {
	buffer = append(buffer, '[')
	for index, file := range files {
		buffer = appendString(append(appendSeparator(buffer, index), `{"name":`...), file.Name)
		buffer = appendHex(append(buffer, `,"sha256":`...), file.Sha256)
		buffer = strconv.AppendInt(append(buffer, `,"size":`...), file.Size, 10)
		buffer = append(buffer, '}')
	}
	return append(buffer, ']')
}

func appendPartyMembers(buffer []byte, party *Party) []byte {
	buffer = appendString(append(buffer, `"email":`...), party.Email)
	buffer = appendString(append(buffer, `,"id":`...), party.Id)
	buffer = appendString(append(buffer, `,"name":`...), party.Name)
	buffer = strconv.AppendUint(append(buffer, `,"order":`...), uint64(party.Order), 10)
	return appendString(append(buffer, `,"role":`...), party.Role.GetName())
}

func appendMetadata(buffer []byte, metadata []*MetadataEntry) []byte {
	buffer = append(buffer, '{')
	for index, entry := range metadata {
		buffer = appendString(appendSeparator(buffer, index), entry.Key)
		buffer = appendString(append(buffer, ':'), entry.Value)
	}
	return append(buffer, '}')
}

// appendSeparator appends the comma that precedes the element at index.
func appendSeparator(buffer []byte, index int) []byte {
	if index > 0 {
		return append(buffer, ',')
	}
	return buffer
}

func appendHex(buffer, value []byte) []byte {
	return append(hex.AppendEncode(append(buffer, '"'), value), '"')
}

// appendTime appends RFC 3339 with exactly six fractional digits, so that times sort as strings.
func appendTime(buffer []byte, unixMicro int64) []byte {
	// Package time has a fast path for the layout RFC3339 only, so the fraction is added here.
	instant := time.UnixMicro(unixMicro).UTC()
	buffer = instant.AppendFormat(append(buffer, '"'), time.RFC3339)
	pointIndex := len(buffer) - len("Z")
	// Adding 1e6 pads the fraction with zeros. The decimal point overwrites the leading 1.
	buffer = strconv.AppendInt(buffer[:pointIndex], int64(1e6+instant.Nanosecond()/1e3), 10)
	buffer[pointIndex] = '.'
	return append(buffer, `Z"`...)
}

// escapeLetters maps a byte to the letter that follows the backslash in its escape sequence, or to 0
// if RFC 8785 leaves the byte unescaped.
var escapeLetters = func() (letters [256]byte) {
	for character := range ' ' {
		letters[character] = 'u'
	}
	letters['\b'], letters['\t'], letters['\n'], letters['\f'], letters['\r'] = 'b', 't', 'n', 'f', 'r'
	letters['"'], letters['\\'] = '"', '\\'
	return letters
}()

// appendString appends text, which must be valid UTF-8, as a JSON string.
func appendString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	start := 0
	for index := range len(text) {
		letter := escapeLetters[text[index]]
		if letter == 0 {
			continue
		}
		buffer = append(append(buffer, text[start:index]...), '\\', letter)
		if letter == 'u' {
			buffer = hex.AppendEncode(buffer, []byte{0, text[index]})
		}
		start = index + 1
	}
	return append(append(buffer, text[start:]...), '"')
}

// compareUTF16 compares two UTF-8 strings by their UTF-16 code units.
func compareUTF16(a, b string) int {
	for a != "" && b != "" {
		runeA, lengthA := utf8.DecodeRuneInString(a)
		runeB, lengthB := utf8.DecodeRuneInString(b)
		if runeA != runeB {
			return cmp.Compare(getUTF16Rank(runeA), getUTF16Rank(runeB))
		}
		a, b = a[lengthA:], b[lengthB:]
	}
	return cmp.Compare(len(a), len(b))
}

// getUTF16Rank moves U+E000 to U+FFFF after the supplementary planes, whose surrogates are lower.
func getUTF16Rank(character rune) rune {
	if character >= 0xE000 && character <= 0xFFFF {
		return character + utf8.MaxRune
	}
	return character
}
