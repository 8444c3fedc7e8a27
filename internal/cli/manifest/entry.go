package manifest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/envelope"
)

// entry is a line of a manifest. The store validates its values.
type entry struct {
	Source         string                `json:"source"`
	ExternalID     string                `json:"external_id"`
	IdempotencyKey string                `json:"idempotency_key"`
	Status         client.EnvelopeStatus `json:"status"`
	CreatedAt      time.Time             `json:"created_at"`
	EndedAt        time.Time             `json:"ended_at"`
	Title          string                `json:"title"`
	Parties        []party               `json:"parties"`
	Documents      []document            `json:"documents"`
	// Metadata has nil for null, which stands for an absent entry.
	Metadata map[string]*string `json:"metadata"`
}

type party struct {
	client.ImportParty
	// Order hides that of ImportParty, in which 0 stands for the default.
	Order *int `json:"order"`
}

type document struct {
	// Path is empty for a file that the store already has.
	Path   string       `json:"path"`
	Name   string       `json:"name"`
	SHA256 *client.Hash `json:"sha256"`
}

// identity is equal for the entries that the store takes for one import.
type identity struct{ idempotencyKey, source, externalID string }

func (e *entry) getIdentity() identity {
	if e.IdempotencyKey != "" {
		return identity{idempotencyKey: e.IdempotencyKey}
	}
	return identity{source: e.Source, externalID: e.ExternalID}
}

// parseEntry returns the members that it has read before an error, too.
func parseEntry(source line) (*entry, error) {
	parsed := &entry{}
	switch {
	case source.isTooLong:
		return parsed, fmt.Errorf("the line exceeds %d MiB", maxLineSize>>20)
	case source.text[0] != '{':
		return parsed, fmt.Errorf("the line starts with %.40q; expected a JSON object", source.text)
	}
	if err := json.Unmarshal(source.text, parsed, json.RejectUnknownMembers(true)); err != nil {
		return parsed, describeJSONError(source.text, err)
	}
	if len(parsed.Documents) > envelope.MaxFileCount {
		return parsed, fmt.Errorf("documents has %d entries; the limit is %d", len(parsed.Documents), envelope.MaxFileCount)
	}
	for index, listed := range parsed.Parties {
		if order := listed.Order; order != nil && (*order < 1 || *order > math.MaxUint32) {
			return parsed, fmt.Errorf("parties[%d].order is %d; expected 1 to %d", index, *order, math.MaxUint32)
		}
	}
	for index := range parsed.Documents {
		listed := &parsed.Documents[index]
		if listed.Path == "" && listed.SHA256 == nil {
			return parsed, fmt.Errorf("documents[%d] needs a path, or the sha256 of an uploaded file", index)
		}
		// A manifest from Windows has backslashes, and must give the same names there and here.
		if listed.Path = strings.ReplaceAll(listed.Path, `\`, "/"); listed.Path != "" {
			listed.Name = cmp.Or(listed.Name, path.Base(listed.Path))
		}
	}
	return parsed, nil
}

// buildRequest takes one file for each document.
func (e *entry) buildRequest(files []client.File) client.ImportRequest {
	request := client.ImportRequest{
		IdempotencyKey: e.IdempotencyKey, Source: e.Source, ExternalID: e.ExternalID, Status: e.Status, CreatedAt: e.CreatedAt.UTC(), EndedAt: e.EndedAt.UTC(),
		Title: e.Title, Documents: files, Metadata: map[string]string{},
	}
	for _, listed := range e.Parties {
		if listed.ActedAt = listed.ActedAt.UTC(); listed.Order != nil {
			listed.ImportParty.Order = *listed.Order
		}
		request.Parties = append(request.Parties, listed.ImportParty)
	}
	for key, value := range e.Metadata {
		if value != nil {
			request.Metadata[key] = *value
		}
	}
	return request
}

// describeJSONError names the member as the API does, and no Go type.
func describeJSONError(text []byte, err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d of the line: %w", syntax.ByteOffset+1, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	member := formatPointer(semantic.JSONPointer)
	if errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("%.200s is an unknown member; other data belongs in metadata", member)
	}
	value := cmp.Or(string(semantic.JSONValue), kindNames[semantic.JSONKind])
	if semantic.JSONKind == '"' || semantic.JSONKind == '0' {
		// The error has the value only in some cases.
		if raw, err := jsontext.NewDecoder(bytes.NewReader(text[semantic.ByteOffset:])).ReadValue(); err == nil {
			value = string(raw)
		}
	}
	return fmt.Errorf("%.200s is %.80s; expected %s", member, value, describeType(semantic.GoType))
}

var kindNames = map[jsontext.Kind]string{'"': "a string", '0': "a number", '{': "an object", '[': "an array", 't': "true", 'f': "false"}

func describeType(expected reflect.Type) string {
	switch {
	case expected == reflect.TypeFor[time.Time]():
		return "an RFC 3339 time with a zone, such as 2021-03-04T17:00:00Z"
	case expected == reflect.TypeFor[client.Hash]():
		return "64 hexadecimal digits"
	case expected.Kind() == reflect.String:
		return "a string"
	case expected.Kind() == reflect.Int:
		return "an integer"
	case expected.Kind() == reflect.Slice:
		return "an array"
	default:
		return "an object"
	}
}

// formatPointer turns "/parties/0/id" into "parties[0].id".
func formatPointer(pointer jsontext.Pointer) (member string) {
	for token := range pointer.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			member += "[" + token + "]"
		} else {
			member += "." + token
		}
	}
	return strings.TrimPrefix(member, ".")
}
