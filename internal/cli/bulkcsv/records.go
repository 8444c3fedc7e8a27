package bulkcsv

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"serafin.example/store/internal/cli/inputfield"
)

const (
	// maxInputSize allows for the API's limit of 64 MiB in UTF-16.
	maxInputSize = 128 << 20
	// maxLineSize is the API's limit for one row. It bounds the memory for the cells of a line.
	maxLineSize = 1 << 20
)

// workbookSignatures start the files of type xlsx and ods, and of type xls.
var workbookSignatures = []string{"PK\x03\x04", "\xd0\xcf\x11\xe0"}

// decodeText returns the input as UTF-8 with "\n" line ends.
func decodeText(input io.Reader, encodingName string) (string, error) {
	encodingName = cmp.Or(encodingName, "utf-8")
	encoding, err := htmlindex.Get(encodingName)
	if err != nil {
		return "", fmt.Errorf("--encoding %q is unknown; examples are utf-8, windows-1252, macintosh and shift_jis", encodingName)
	}
	data, err := io.ReadAll(io.LimitReader(input, maxInputSize+1))
	switch {
	case err != nil:
		return "", err
	case len(data) > maxInputSize:
		return "", fmt.Errorf("the file exceeds %d MiB; split it", maxInputSize>>20)
	case slices.ContainsFunc(workbookSignatures, func(signature string) bool { return bytes.HasPrefix(data, []byte(signature)) }):
		return "", errors.New(`the file is a workbook, not CSV; save the sheet as "CSV UTF-8"`)
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), data); err != nil {
		return "", fmt.Errorf("decode as %s: %w", encodingName, err)
	}
	text := strings.ReplaceAll(strings.ReplaceAll(string(data), "\r\n", "\n"), "\r", "\n")
	return text, checkLines(text, encodingName)
}

func checkLines(text, encodingName string) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		switch {
		case strings.Contains(line, "\x00"):
			return fmt.Errorf("line %d has a NUL character; for UTF-16 without a byte order mark, pass --encoding utf-16le", lineNumber)
		case strings.ContainsRune(line, utf8.RuneError):
			return fmt.Errorf("line %d (%.80q) has a damaged character, or is not in the encoding %s; save the sheet as \"CSV UTF-8\", "+
				"or pass its --encoding, which is windows-1252 for Excel in Western languages", lineNumber, strings.TrimSpace(line), encodingName)
		case len(line) > maxLineSize:
			return fmt.Errorf("line %d has %d bytes; the limit is %d", lineNumber, len(line), maxLineSize)
		}
	}
	return nil
}

// cutSeparatorLine removes Excel's first line "sep=;", which a spreadsheet does not count as a row.
func cutSeparatorLine(text string) (rest string, separator rune) {
	line, rest, _ := strings.Cut(text, "\n")
	if value, isFound := strings.CutPrefix(strings.ToLower(strings.Trim(line, `" `)), "sep="); isFound && len(value) == 1 {
		return rest, rune(value[0])
	}
	return text, 0
}

// record is a row of the sheet, with normalized cells.
type record struct {
	number int
	cells  []string
	// rawCells still have their outer line breaks and tabs.
	rawCells []string
}

type recordReader struct {
	csv *csv.Reader
	// continuationCount is the number of line breaks inside the cells read so far.
	continuationCount int
}

func newRecordReader(text string, separator rune) *recordReader {
	reader := csv.NewReader(strings.NewReader(text))
	// LazyQuotes stays off: after an unclosed quote it would merge the following rows into one cell.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return &recordReader{csv: reader}
}

// readRecord returns the next row that is not empty, or io.EOF. After another error, the record has only its number.
func (r *recordReader) readRecord() (record, error) {
	for {
		cells, err := r.csv.Read()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return record{number: parseError.StartLine - r.continuationCount},
				fmt.Errorf(`%w; put a cell that contains a quote between quotes, and write that quote as ""`, parseError.Err)
		}
		if err != nil {
			return record{}, err
		}
		lineNumber, _ := r.csv.FieldPos(0)
		current, usedCount := record{number: lineNumber - r.continuationCount, rawCells: slices.Clone(cells)}, 0
		for index, cell := range cells {
			r.continuationCount += strings.Count(cell, "\n")
			if cells[index] = inputfield.NormalizeText(cell); cells[index] != "" {
				usedCount = index + 1
			}
		}
		if current.cells = cells[:usedCount]; usedCount > 0 {
			return current, nil
		}
	}
}
