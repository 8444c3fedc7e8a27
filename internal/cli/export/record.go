package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/envelope"
)

// These limits bound the memory and time that a record can cost, however well it compresses.
const (
	// maxUnescapedRecordSize exceeds envelope.MaxViewSize plus a request of 1 MiB for each party's turn and the seal.
	maxUnescapedRecordSize = 256 << 20
	// maxRecordSize allows for text of which JSON escapes every byte.
	maxRecordSize = maxUnescapedRecordSize * int64(len(`\u001f`))
	// maxRecordTokenCount exceeds the 270,000 tokens of 2,000 steps with full metadata. An empty object of 2 tokens becomes a step of 300 bytes.
	maxRecordTokenCount = 400_000
)

func parseRecord(data []byte) (*client.Record, error) {
	if err := checkTokenCount(data); err != nil {
		return nil, err
	}
	record, err := client.ParseRecord(data)
	if err != nil {
		return nil, err
	}
	hasTooManyParties := func(step client.Step) bool { return len(step.Parties) > envelope.MaxPartyCount }
	if len(record.Steps) > envelope.MaxStepCount || slices.ContainsFunc(record.Steps, hasTooManyParties) || len(ListFiles(record)) > envelope.MaxFileCount {
		return nil, errors.New("it has more steps, parties or files than an envelope can have")
	}
	return record, checkUnsealedMembers(data)
}

func checkTokenCount(data []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data))
	for range maxRecordTokenCount + 1 {
		if _, err := decoder.ReadToken(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("it has more than %d JSON tokens", maxRecordTokenCount)
}

// checkUnsealedMembers refuses members that no hash covers and that a reader could take for verified ones: additions to
// a party, a document or an import, and names such as "Title", which case-insensitive JSON parsers let replace "title".
func checkUnsealedMembers(data []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data))
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	for decoder.PeekKind() == '"' {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		switch name := token.String(); {
		case name == "parties":
			err = json.UnmarshalDecode(decoder, new([]client.PartyState), json.RejectUnknownMembers(true))
		case name == "documents":
			err = json.UnmarshalDecode(decoder, new([]client.StoredFile), json.RejectUnknownMembers(true))
		case name == "import":
			err = json.UnmarshalDecode(decoder, new(client.Import), json.RejectUnknownMembers(true))
		case isMemberNameVariant(name):
			err = fmt.Errorf("member %.80q is another spelling of a verified member", name)
		default:
			err = decoder.SkipValue()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var delimiterRemover = strings.NewReplacer("_", "", "-", "")

func isMemberNameVariant(name string) bool {
	undelimitedName := delimiterRemover.Replace(name)
	for field := range reflect.TypeFor[client.Record]().Fields() {
		knownName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.IsExported() && name != knownName && strings.EqualFold(undelimitedName, delimiterRemover.Replace(knownName)) {
			return true
		}
	}
	return false
}
