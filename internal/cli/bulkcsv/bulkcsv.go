// Package bulkcsv reads the rows of a bulk send from a CSV file as spreadsheets save it.
package bulkcsv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxErrorCount ends the validation of a file in which every row is wrong.
	maxErrorCount = 1000
)

// Options controls Parse. Error messages name the corresponding flags of `serafin bulk-send`.
type Options struct {
	// Encoding is a WHATWG label such as "windows-1252". The default is UTF-8. A byte order mark overrides it.
	Encoding string
	// Separator is 0 to take it from the header row.
	Separator rune
	// RenamedColumns maps a header or a column letter to the header to use instead.
	RenamedColumns map[string]string
	// IgnoredColumns holds headers or column letters.
	IgnoredColumns []string
	// OptionalParties holds the ids of parties that are left out of a row in which their name and email are empty.
	OptionalParties []string
	// FixedParties follow the file's parties in every row.
	FixedParties []client.Party
	// IsSequential makes parties without an order act one after the other.
	IsSequential bool
	// SharedMetadata is the request's metadata, which counts toward the limit of each row.
	SharedMetadata map[string]string
	// AllowsDuplicates permits rows that make equal envelopes.
	AllowsDuplicates bool
	// TimeZone applies to dates without a UTC offset, which are refused if it is nil.
	TimeZone *time.Location
	// DateOrder is empty to take it from the column's cells.
	DateOrder DateOrder
	// MinExpiryTime is the earliest expiry that a row may have.
	MinExpiryTime time.Time
}

// Table is a valid file.
type Table struct {
	// HeaderRow is the header's row number. Rows above it are ignored.
	HeaderRow int      `json:"header_row"`
	Separator string   `json:"separator"`
	Columns   []Column `json:"columns"`
	Rows      []Row    `json:"rows"`
}

// ListMetadataHeaders returns the headers of the columns that become metadata.
func (t *Table) ListMetadataHeaders() (headers []string) {
	for _, column := range t.Columns {
		if column.Field == fieldMetadata {
			headers = append(headers, cmp.Or(column.Header, column.Letter))
		}
	}
	return headers
}

// Row is one envelope.
type Row struct {
	// Number is the row number that a spreadsheet shows.
	Number int `json:"row"`
	client.BulkRow
}

// CellError is an error in a cell, or in a whole row if Column is empty.
type CellError struct {
	Row int `json:"row"`
	// Column is the spreadsheet's column letter.
	Column  string `json:"column,omitzero"`
	Header  string `json:"header,omitzero"`
	Message string `json:"message"`
}

func (e CellError) Error() string {
	location := fmt.Sprintf("row %d", e.Row)
	if e.Column != "" {
		location += ", column " + e.Column
	}
	if e.Header != "" {
		location += fmt.Sprintf(" (%.40q)", e.Header)
	}
	return location + ": " + e.Message
}

// CellErrors holds the errors of a file in row order.
type CellErrors []CellError

func (e CellErrors) Error() string {
	const maxPrintedCount = 20
	if len(e) == 1 {
		return e[0].Error()
	}
	lines := []string{fmt.Sprintf("%d errors", len(e))}
	if len(e) >= maxErrorCount {
		lines[0] = "at least " + lines[0]
	}
	for _, cellError := range e[:min(len(e), maxPrintedCount)] {
		lines = append(lines, cellError.Error())
	}
	if len(e) > maxPrintedCount {
		lines = append(lines, fmt.Sprintf("and %d more, which --json prints", len(e)-maxPrintedCount))
	}
	return strings.Join(lines, "\n  ")
}

// Parse reads and validates a whole file. Errors that have a location are of type CellErrors.
func Parse(input io.Reader, options Options) (*Table, error) {
	text, err := decodeText(input, options.Encoding)
	if err != nil {
		return nil, err
	}
	header, err := findHeader(text, options)
	if err != nil {
		return nil, err
	}
	layout, err := newLayout(header.record, options)
	if err != nil {
		return nil, err
	}
	table := &Table{HeaderRow: header.number, Separator: string(header.reader.csv.Comma), Columns: layout.columns}
	parser := newRowParser(layout, table.Separator, options)
	parser.checkHeader(header.record)
	for len(parser.errors) < maxErrorCount {
		record, err := header.reader.readRecord()
		if errors.Is(err, io.EOF) {
			break
		}
		switch {
		case err != nil:
			parser.addRowError(record.number, err)
		case len(table.Rows) == storeapi.MaxBulkRowCount:
			return nil, fmt.Errorf("row %d exceeds the limit of %d envelopes per bulk send; split the file", record.number, storeapi.MaxBulkRowCount)
		default:
			table.Rows = append(table.Rows, parser.parseRow(record))
		}
	}
	parser.setExpiryTimes(table.Rows)
	if len(parser.errors) > 0 {
		return nil, parser.errors
	}
	if len(table.Rows) == 0 {
		return nil, fmt.Errorf("the file has no rows below the header in row %d", header.number)
	}
	return table, nil
}
