package api

import (
	"math"
	"strings"
	"unicode/utf8"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const (
	// defaultOrder is the order of a party that specifies none.
	defaultOrder = 1
	// maxYear is the last year that RFC 3339 can express.
	maxYear     = 9999
	exampleTime = "2030-01-31T17:00:00Z"
)

// parseCreate parses and validates the JSON of POST /v1/envelopes.
func parseCreate(data []byte) (*envelope.Request, error) {
	request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_CREATE}
	return parseRequest(data, request, func(d *decoder, name []byte) {
		if string(name) == "parties" {
			request.Parties = d.readParties()
		} else if !d.readSharedMember(request, name) {
			d.rejectMember("title, parties, documents, metadata, external_id, expires_at or seal_mode")
		}
	})
}

// parseAction parses and validates the JSON of POST /v1/envelopes/{id}/actions.
func parseAction(data []byte) (*envelope.Request, error) {
	request := &envelope.Request{}
	return parseRequest(data, request, func(d *decoder, name []byte) {
		switch string(name) {
		case "type":
			request.Type = d.readActionType()
		case "party_id":
			request.PartyId = d.readOptionalString()
		case "files":
			request.Files = d.readFiles()
		case "expected_version":
			if !d.skipNull() {
				request.ExpectedVersion = new(d.readInteger(math.MaxUint64))
			}
		case "metadata":
			request.Metadata = d.readMetadata()
		case "name":
			request.Name = d.readOptionalString()
		case "email":
			request.Email = d.readOptionalString()
		default:
			d.rejectMember("type, party_id, files, expected_version, metadata, name or email")
		}
	})
}

// parseRequest lets readMember fill request, validates the result and sets its fingerprint.
func parseRequest(data []byte, request *envelope.Request, readMember func(d *decoder, name []byte)) (*envelope.Request, error) {
	err := decodeJSON(data, func(d *decoder) {
		d.readObject(func(name []byte) { readMember(d, name) })
	})
	if err != nil {
		return nil, err
	}
	return completeRequest(request)
}

func completeRequest(request *envelope.Request) (*envelope.Request, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	request.Fingerprint = computeFingerprint(request)
	return request, nil
}

// readSharedMember reads a member that a create and a bulk send have in common, or returns false.
func (d *decoder) readSharedMember(request *envelope.Request, name []byte) bool {
	switch string(name) {
	case "title":
		request.Title = d.readOptionalString()
	case "documents":
		request.Files = d.readFiles()
	case "seal_mode":
		if !d.skipNull() {
			request.SealMode = d.readSealMode()
		}
	default:
		return d.readOverridableMember(request, name)
	}
	return true
}

// readOverridableMember reads a shared member that a row of a bulk send can have too, or returns false.
// null leaves request unchanged.
func (d *decoder) readOverridableMember(request *envelope.Request, name []byte) bool {
	switch string(name) {
	case "metadata":
		request.Metadata = d.readMetadata()
	case "external_id":
		if !d.skipNull() {
			request.ExternalId = d.readExternalID()
		}
	case "expires_at":
		if !d.skipNull() {
			request.ExpiresAtUnixMicro = d.readExpiryTime()
		}
	default:
		return false
	}
	return true
}

func (d *decoder) readSealMode() envelope.SealMode {
	name := d.readBytes()
	mode, ok := envelope.ParseSealMode(string(name))
	if !ok {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected automatic or manual", name)
	}
	return mode
}

func (d *decoder) readExternalID() string {
	id := string(d.readBytes())
	if length := utf8.RuneCountInString(id); length == 0 || length > envelope.MaxExternalIDLength {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected 1 to %d characters", id, envelope.MaxExternalIDLength)
	}
	return id
}

// readExpiryTime accepts a past time, because the repeat of a create must succeed at any later time.
func (d *decoder) readExpiryTime() int64 {
	text := d.readBytes()
	instant, isValid := parseTime(string(text))
	if !isValid || instant.UnixMicro() <= 0 || instant.UTC().Year() > maxYear {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected an RFC 3339 time after 1970-01-01T00:00:00Z and up to the year %d, such as %s", text, maxYear, exampleTime)
	}
	return instant.UnixMicro()
}

func (d *decoder) readActionType() envelope.StepType {
	name := d.readBytes()
	stepType, ok := envelope.ParseActionType(string(name))
	if !ok {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected view, sign, approve, decline, void, reassign or seal", name)
	}
	return stepType
}

func (d *decoder) readParties() (parties []*envelope.Party) {
	d.readOptionalArray(envelope.MaxPartyCount, func() { parties = append(parties, d.readParty()) })
	return parties
}

func newDefaultParty() *envelope.Party {
	return &envelope.Party{Role: envelope.Role_ROLE_SIGNER, Order: defaultOrder}
}

func (d *decoder) readParty() *envelope.Party {
	party := newDefaultParty()
	d.readObject(func(name []byte) {
		if !d.readPartyMember(party, name) {
			d.rejectMember("id, name, email, role or order")
		}
	})
	return party
}

// readPartyMember reads a member that the parties of a create and of an import have in common, or returns false.
func (d *decoder) readPartyMember(party *envelope.Party, name []byte) bool {
	switch string(name) {
	case "id":
		party.Id = string(d.readBytes())
	case "name":
		party.Name = d.readOptionalString()
	case "email":
		party.Email = d.readOptionalString()
	case "role":
		if !d.skipNull() {
			party.Role = d.readRole()
		}
	case "order":
		if !d.skipNull() {
			party.Order = uint32(d.readInteger(math.MaxUint32))
		}
	default:
		return false
	}
	return true
}

func (d *decoder) readRole() envelope.Role {
	name := d.readBytes()
	role, ok := envelope.ParseRole(string(name))
	if !ok {
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected signer, approver or cc", name)
	}
	return role
}

func (d *decoder) readFiles() (files []*envelope.File) {
	d.readOptionalArray(envelope.MaxFileCount, func() { files = append(files, d.readFile()) })
	return files
}

func (d *decoder) readFile() *envelope.File {
	file := &envelope.File{}
	d.readObject(func(name []byte) {
		switch string(name) {
		case "name":
			file.Name = d.readOptionalString()
		case "sha256":
			file.Sha256 = d.readHash()
		case "replaces":
			if !d.skipNull() {
				file.Replaces = d.readHash()
			}
		default:
			d.rejectMember("name, sha256 or replaces")
		}
	})
	if file.Sha256 == nil {
		d.rejectValue(problem.InvalidRequest, "lacks the required member sha256")
	}
	return file
}

func (d *decoder) readHash() []byte {
	hash, err := ids.ParseHash(string(d.readBytes()))
	if err != nil {
		d.rejectValue(problem.InvalidRequest, "is invalid: %v", err)
	}
	return hash[:]
}

func (d *decoder) readMetadata() (metadata []*envelope.MetadataEntry) {
	if d.skipNull() {
		return nil
	}
	d.readObject(func(name []byte) {
		entry := &envelope.MetadataEntry{Key: string(name)}
		if d.skipNull() {
			return
		}
		if len(metadata) == envelope.MaxMetadataEntryCount {
			d.rejectValue(problem.TooLarge, "exceeds the limit of %d entries", envelope.MaxMetadataEntryCount)
		}
		entry.Value = string(d.readBytes())
		metadata = append(metadata, entry)
	})
	envelope.SortMetadata(metadata)
	return metadata
}

// parseSiteMode parses the JSON of PUT /v1/admin/site/mode.
func parseSiteMode(data []byte) (mode storeapi.SiteMode, err error) {
	err = decodeJSON(data, func(d *decoder) {
		d.readObject(func(name []byte) {
			if string(name) != "mode" {
				d.rejectMember("mode")
			}
			mode = storeapi.SiteMode(d.readBytes())
		})
	})
	if err == nil && mode != storeapi.ModeActive && mode != storeapi.ModeDraining && mode != storeapi.ModeFenced {
		err = problem.Errorf(problem.InvalidRequest, "mode is %.80q; expected active, draining or fenced", mode)
	}
	return mode, err
}

// parseIdempotencyKey returns the value of the Idempotency-Key header, or "" if it is absent.
func parseIdempotencyKey(exchange httpserver.Exchange) (string, error) {
	const name = "Idempotency-Key"
	valueCount := exchange.CountHeaders(name)
	if valueCount == 0 {
		return "", nil
	}
	key := string(exchange.GetHeader(name))
	switch length := utf8.RuneCountInString(key); {
	case valueCount > 1:
		return "", problem.Errorf(problem.InvalidRequest, "header Idempotency-Key occurs %d times; expected at most one", valueCount)
	case !utf8.ValidString(key):
		return "", problem.Errorf(problem.InvalidRequest, "header Idempotency-Key is %.80q; expected valid UTF-8", key)
	case strings.Trim(key, " \t") != key: // Only HTTP/2 delivers it, so a repeat over HTTP/1.1 would have another key.
		return "", problem.Errorf(problem.InvalidRequest, "header Idempotency-Key is %.80q; expected no leading or trailing white space", key)
	case length == 0 || length > maxIdempotencyKeyLength:
		return "", problem.Errorf(problem.InvalidRequest,
			"header Idempotency-Key %.80q has %d characters; expected 1 to %d", key, length, maxIdempotencyKeyLength)
	}
	return key, nil
}
