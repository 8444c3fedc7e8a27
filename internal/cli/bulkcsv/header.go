package bulkcsv

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"serafin.example/store/internal/cli/inputfield"
)

// maxTitleRowCount bounds the search for the header.
const maxTitleRowCount = 50

var supportedSeparators = []rune{',', ';', '\t', '|'}

// headerCandidate is a row with an email column, and a reader that is positioned below it.
type headerCandidate struct {
	record
	reader *recordReader
	// score grows with the columns that are not metadata. It is 0 if there is no candidate.
	score int
}

// findHeader selects the separator and the header row together: the pair that gives the most known columns.
func findHeader(text string, options Options) (headerCandidate, error) {
	text, declaredSeparator := cutSeparatorLine(text)
	separators := supportedSeparators
	switch {
	case options.Separator != 0:
		separators = []rune{options.Separator}
	case declaredSeparator != 0:
		separators = []rune{declaredSeparator}
	}
	if !slices.Contains(supportedSeparators, separators[0]) {
		return headerCandidate{}, fmt.Errorf("separator %q is not one of %q", separators[0], supportedSeparators)
	}
	var best, tied headerCandidate
	for _, separator := range separators {
		switch candidate := findHeaderWithSeparator(text, separator, options); {
		case candidate.score > best.score:
			best, tied = candidate, headerCandidate{}
		case candidate.score == best.score && !slices.Equal(candidate.cells, best.cells):
			tied = candidate
		}
	}
	switch {
	case strings.TrimSpace(text) == "":
		return best, errors.New("the file is empty")
	case best.score == 0:
		firstLine, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
		return best, fmt.Errorf("no header row with an email column precedes the first address; the file starts with %.80q. "+
			`Add a header such as "Name,Email", or name the column with --column HEADER=email`, firstLine)
	case tied.score > 0:
		return best, fmt.Errorf("the separator is ambiguous: %q gives the header %.40q and %q gives %.40q; pass --separator",
			best.reader.csv.Comma, best.cells, tied.reader.csv.Comma, tied.cells)
	}
	return best, nil
}

// findHeaderWithSeparator stops at the first row with an address, so that no recipient is skipped as a title.
func findHeaderWithSeparator(text string, separator rune, options Options) (best headerCandidate) {
	reader := newRecordReader(text, separator)
	bestReadCount := 0
	for readCount := 1; readCount <= maxTitleRowCount; readCount++ {
		record, err := reader.readRecord()
		if errors.Is(err, io.EOF) || slices.ContainsFunc(record.cells, isAddress) {
			break
		}
		if score := scoreHeader(record, options); score > best.score {
			best, bestReadCount = headerCandidate{record: record, score: score}, readCount
		}
	}
	best.reader = newRecordReader(text, separator)
	for range bestReadCount {
		_, _ = best.reader.readRecord() // A title row need not be valid CSV.
	}
	return best
}

func isAddress(cell string) bool {
	_, _, err := inputfield.ParseAddress(cell)
	return err == nil
}

func scoreHeader(header record, options Options) int {
	score, hasEmail := 0, false
	for index, cell := range header.cells {
		column := newColumn(index, cell, options)
		hasEmail = hasEmail || column.Field == fieldEmail
		if column.Field != fieldMetadata && column.Field != fieldUnnamed {
			score++
		}
		// The header "Email" must outscore a title such as "Recipients by email".
		if column.Field == fieldEmail && (column.prefix == "" || column.isPartyCertain) {
			score++
		}
	}
	if !hasEmail {
		return 0
	}
	return score
}
