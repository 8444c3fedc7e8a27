package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"serafin.example/store/internal/base/problem"
)

// maxExactFloat is the largest integer below which float64 represents every integer.
const maxExactFloat = 1 << 53

// decoder reads typed values from JSON text. jsontext rejects invalid syntax, invalid UTF-8, lone
// surrogates and duplicate members. The first error is kept, and all reads after it do nothing.
// journal/api-json-decoder.md compares the alternatives.
type decoder struct {
	tokens jsontext.Decoder
	input  bytes.Buffer
	// unescaped is the scratch space for strings that contain escape sequences.
	unescaped []byte
	err       *problem.Error
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// decodeJSON calls readRoot to read the only value in data. The result does not alias data.
func decodeJSON(data []byte, readRoot func(*decoder)) error {
	d := decoders.Get().(*decoder)
	d.resetInput(data)
	readRoot(d)
	if d.err == nil {
		if rest := bytes.TrimLeft(data[d.getOffset():], " \t\r\n"); len(rest) > 0 {
			d.err = problem.Errorf(problem.InvalidRequest, "body has the trailing data %.40q after the JSON object", rest)
		}
	}
	err := d.err
	d.resetInput(nil)
	decoders.Put(d)
	if err != nil {
		return err
	}
	return nil
}

func (d *decoder) resetInput(data []byte) {
	// jsontext reads the contents of a bytes.Buffer without copying them.
	d.input = *bytes.NewBuffer(data)
	d.tokens.Reset(&d.input)
	d.unescaped, d.err = nil, nil
}

// getOffset returns the end of the last token in the input.
func (d *decoder) getOffset() int { return int(d.tokens.InputOffset()) }

// getPath returns the location of the last value, such as "rows[3].parties[0].id".
func (d *decoder) getPath() string {
	var path strings.Builder
	depth := 0
	for token := range d.tokens.StackPointer().Tokens() {
		depth++
		if kind, _ := d.tokens.StackIndex(depth); kind == '[' {
			fmt.Fprintf(&path, "[%s]", token)
		} else {
			fmt.Fprintf(&path, ".%.80s", token)
		}
	}
	if depth == 0 {
		return "body"
	}
	return strings.TrimPrefix(path.String(), ".")
}

// rejectValue fails with a detail that starts with the location of the last value.
func (d *decoder) rejectValue(code problem.Code, format string, arguments ...any) {
	if d.err == nil {
		d.err = problem.Errorf(code, "%s %s", d.getPath(), fmt.Sprintf(format, arguments...))
	}
}

// rejectMember fails on the member name that was just read.
func (d *decoder) rejectMember(expectedNames string) {
	d.rejectValue(problem.InvalidRequest, "is an unknown member; expected %s", expectedNames)
}

func (d *decoder) rejectSyntax(err error) {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		d.err = problem.Errorf(problem.InvalidRequest,
			"body is invalid JSON at byte %d, in %.200q: %.200v", syntax.ByteOffset, syntax.JSONPointer, syntax.Err)
	} else if errors.Is(err, io.EOF) {
		d.err = problem.Errorf(problem.InvalidRequest, "body is empty; expected a JSON object")
	} else {
		d.err = problem.Errorf(problem.InvalidRequest, "body is invalid JSON: %.200v", err)
	}
}

// readToken consumes the next token, which must be of the given kind.
func (d *decoder) readToken(kind jsontext.Kind, description string) (token jsontext.Token, ok bool) {
	if d.err != nil {
		return token, false
	}
	token, err := d.tokens.ReadToken()
	if err != nil {
		d.rejectSyntax(err)
		return token, false
	}
	switch token.Kind() {
	case kind:
		return token, true
	case '{':
		d.rejectValue(problem.InvalidRequest, "is an object; expected %s", description)
	case '[':
		d.rejectValue(problem.InvalidRequest, "is an array; expected %s", description)
	case '"':
		d.rejectValue(problem.InvalidRequest, "is %.80q; expected %s", token.String(), description)
	default:
		d.rejectValue(problem.InvalidRequest, "is %.80s; expected %s", token.String(), description)
	}
	return token, false
}

// skipNull consumes the next value if it is null, which stands for an absent member.
func (d *decoder) skipNull() bool {
	if d.err != nil || d.tokens.PeekKind() != 'n' {
		return false
	}
	d.readToken('n', "null")
	return true
}

// readBytes returns the content of a string. It is valid until the next read.
func (d *decoder) readBytes() []byte {
	if d.err != nil || d.tokens.PeekKind() != '"' {
		d.readToken('"', "a string")
		return nil
	}
	quoted, err := d.tokens.ReadValue()
	if err == nil && bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	if err == nil {
		d.unescaped, err = jsontext.AppendUnquote(d.unescaped[:0], quoted)
	}
	if err != nil {
		d.rejectSyntax(err)
		return nil
	}
	return d.unescaped
}

// readOptionalString returns a string, or "" for null.
func (d *decoder) readOptionalString() string {
	if d.skipNull() {
		return ""
	}
	return string(d.readBytes())
}

// readInteger returns an integer from 0 to maximum, in any notation that JSON has for it.
func (d *decoder) readInteger(maximum uint64) uint64 {
	token, ok := d.readToken('0', "an integer")
	if !ok {
		return 0
	}
	text := token.String()
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		var number float64
		number, err = strconv.ParseFloat(text, 64)
		if number < 0 || number > maxExactFloat || number != math.Trunc(number) {
			err = strconv.ErrRange
		}
		value = uint64(number)
	}
	if err != nil || value > maximum {
		d.rejectValue(problem.InvalidRequest, "is %.80s; expected an integer from 0 to %d", text, maximum)
	}
	return value
}

// readObject calls readMember to read the value of each member. name is valid until the next read.
func (d *decoder) readObject(readMember func(name []byte)) {
	d.readToken('{', "an object")
	for d.err == nil && d.tokens.PeekKind() == '"' {
		if name := d.readBytes(); d.err == nil {
			readMember(name)
		}
	}
	d.readToken('}', "a member name")
}

// readOptionalArray calls readElement for each element, and treats null as empty. It stops at
// maxCount, so that a long array of short elements cannot exhaust memory.
func (d *decoder) readOptionalArray(maxCount int, readElement func()) {
	if d.skipNull() {
		return
	}
	d.readToken('[', "an array")
	for count := 0; d.err == nil && d.tokens.PeekKind() != ']'; count++ {
		if readElement(); count == maxCount {
			d.rejectValue(problem.TooLarge, "exceeds the limit of %d entries", maxCount)
		}
	}
	d.readToken(']', "the end of the array")
}
