// Package manifest reads the JSON Lines manifest of `serafin import`, and imports its envelopes.
package manifest

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLineSize is the API's limit for a request, plus as much for paths and escapes.
const maxLineSize = 2 << 20

// byteOrderMark also starts a later line if files were concatenated.
const byteOrderMark = "\ufeff"

// documentStartPattern matches the first line of a JSON array or of an indented object.
var documentStartPattern = regexp.MustCompile(`^(\[\s*(\{.*)?|\{)$`)

// line is a line of a manifest that is not blank.
type line struct {
	// number counts from 1, and includes blank lines.
	number int
	// text is UTF-8 without outer white space. It is valid until the next line is read.
	text []byte
	// isTooLong means that text is only the start of the line.
	isTooLong bool
}

// readLines ends with an error if input cannot be read, or is no JSON Lines file at all.
func readLines(input io.Reader) iter.Seq2[line, error] {
	return func(yield func(line, error) bool) {
		reader := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxLineSize)
		isFirst := true
		for number := 1; ; number++ {
			text, isTooLong, err := readLine(reader)
			if err != nil && !errors.Is(err, io.EOF) {
				yield(line{}, fmt.Errorf("read line %d: %w", number, err))
				return
			}
			if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark))); len(text) > 0 || isTooLong {
				if formatErr := checkFormat(text, isFirst); formatErr != nil {
					yield(line{}, fmt.Errorf("line %d %w", number, formatErr))
					return
				}
				if isFirst = false; !yield(line{number, text, isTooLong}, nil) {
					return
				}
			}
			if err != nil {
				return
			}
		}
	}
}

// readLine skips the rest of a line that exceeds the buffer of reader.
func readLine(reader *bufio.Reader) (text []byte, isTooLong bool, err error) {
	if text, err = reader.ReadSlice('\n'); !errors.Is(err, bufio.ErrBufferFull) {
		return text, false, err
	}
	text = bytes.Clone(text[:80])
	for errors.Is(err, bufio.ErrBufferFull) {
		_, err = reader.ReadSlice('\n')
	}
	return text, true, err
}

// checkFormat refuses a file of which every line would be invalid for the same reason.
func checkFormat(text []byte, isFirst bool) error {
	switch {
	case !isFirst:
		return nil
	case bytes.IndexByte(text, 0) >= 0:
		return errors.New("has a NUL byte; expected JSON Lines in UTF-8, or in UTF-16 with a byte order mark")
	case documentStartPattern.Match(text):
		return errors.New("starts a JSON array or an indented object; expected one object per line, as `jq -c '.[]'` or `jq -c .` writes them")
	}
	return nil
}
