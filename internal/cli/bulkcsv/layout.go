package bulkcsv

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"serafin.example/store/internal/domain/envelope"
)

const (
	// defaultPartyID is the id of a party whose headers do not name it.
	defaultPartyID = "p1"
	// maxColumnCount is the width of an Excel sheet.
	maxColumnCount = 16384
)

// layout is the meaning of a header row.
type layout struct {
	columns []Column
	// emailIndexes holds the index of each party's email column, in the order of the parties.
	emailIndexes []int

	headerRow int
	errors    CellErrors
}

func newLayout(header record, options Options) (*layout, error) {
	if len(header.cells) > maxColumnCount {
		return nil, fmt.Errorf("the header has %d columns; the limit is %d", len(header.cells), maxColumnCount)
	}
	l := &layout{headerRow: header.number}
	for index, cell := range header.cells {
		l.columns = append(l.columns, newColumn(index, cell, options))
		if l.columns[index].Field == fieldEmail {
			l.emailIndexes = append(l.emailIndexes, index)
		}
	}
	if partyCount := len(l.emailIndexes) + len(options.FixedParties); partyCount > envelope.MaxPartyCount {
		return nil, fmt.Errorf("each envelope would have %d parties; the limit is %d", partyCount, envelope.MaxPartyCount)
	}
	if l.nameParties(); len(l.errors) == 0 {
		l.sortNumberedParties()
		l.assignPartyColumns()
		l.checkColumns()
	}
	if len(l.errors) > 0 {
		return nil, l.errors
	}
	return l, l.checkOptions(options)
}

func (l *layout) addError(column *Column, format string, arguments ...any) {
	l.errors = append(l.errors, CellError{Row: l.headerRow, Column: column.Letter, Header: column.Header, Message: fmt.Sprintf(format, arguments...)})
}

func (l *layout) addAmbiguityError(column *Column, field Field) {
	if field == fieldExternalID || field == fieldExpiresAt {
		l.addError(column, "this may be the envelope's %[2]s or plain data; pass --column %[1]s=%[2]s for the envelope, "+
			"--column %[1]s=metadata:%[3]s for plain data, or --ignore-column %[1]s", column.Letter, field, column.MetadataKey)
		return
	}
	l.addError(column, "this may be a party's %[2]s or plain data; pass --column %[1]s=%[2]s or %[1]s=PARTY::%[2]s for a party, "+
		"--column %[1]s=metadata:%[3]s for plain data, or --ignore-column %[1]s", column.Letter, field, column.MetadataKey)
}

// nameParties makes one party of each email column. Among several, each header must say that it is a
// party's: "Manager Email" in a staff list must not silently become a request to sign.
func (l *layout) nameParties() {
	for _, index := range l.emailIndexes {
		column := &l.columns[index]
		column.PartyID = defaultPartyID
		switch {
		case column.isPartyCertain || column.isPartyExplicit && len(l.emailIndexes) == 1:
			column.PartyID = column.prefix
		case column.prefix != "" && len(l.emailIndexes) > 1:
			l.addError(column, "the file has several email columns, and this one is ambiguous; pass --column %[1]s=%[2]s::email "+
				"for a party, --column %[1]s=metadata:%[3]s for plain data, or --ignore-column %[1]s", column.Letter, column.prefix, column.MetadataKey)
		}
	}
}

// mayHoldPartyAddress is true for a column that is metadata by default, if its header names a party or an email, or if the
// only email column may be a third person's, as "Manager Email" is and "Witness Email" is.
func (l *layout) mayHoldPartyAddress(column *Column) bool {
	if column.Field != fieldMetadata || column.separatedKey == "" {
		return false
	}
	if strings.Contains(column.Header, "::") || partyWordPattern.MatchString(column.separatedKey) {
		return true
	}
	return len(l.emailIndexes) == 1 && slices.ContainsFunc(l.emailIndexes, func(index int) bool {
		email := &l.columns[index]
		hasColumnWithoutPrefix := slices.ContainsFunc(l.columns, func(other Column) bool { return other.PartyID == email.PartyID && other.prefix == "" })
		return email.prefix != "" && (hasColumnWithoutPrefix || !firstPartyPrefixPattern.MatchString(email.prefix))
	})
}

// sortNumberedParties puts recipient_1 before recipient_2, wherever their columns are. Other parties keep their order.
func (l *layout) sortNumberedParties() {
	numbers, stems, indexesByStem := map[int]int{}, map[int]string{}, map[string][]int{}
	for _, index := range l.emailIndexes {
		id := l.columns[index].PartyID
		stem := strings.TrimRightFunc(id, unicode.IsDigit)
		if number, err := strconv.Atoi(id[len(stem):]); err == nil {
			numbers[index], stems[index], indexesByStem[stem] = number, stem, append(indexesByStem[stem], index)
		}
	}
	for _, indexes := range indexesByStem {
		slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(numbers[left], numbers[right]) })
	}
	for partyIndex, index := range l.emailIndexes {
		if stem, isNumbered := stems[index]; isNumbered {
			l.emailIndexes[partyIndex], indexesByStem[stem] = indexesByStem[stem][0], indexesByStem[stem][1:]
		}
	}
}

// assignPartyColumns gives each name, role and order column to the party with the same prefix. Without
// such a party, a header like "Company Name" is metadata.
func (l *layout) assignPartyColumns() {
	for index := range l.columns {
		column := &l.columns[index]
		if field := column.findAmbiguousField(func(prefix string) bool { return l.findParty(prefix) >= 0 }); field != "" {
			l.addAmbiguityError(column, field)
			continue
		}
		if !slices.Contains([]Field{fieldEmail, fieldName, fieldFirstName, fieldLastName, fieldRole, fieldOrder}, column.Field) {
			continue
		}
		column.partyIndex = l.findParty(column.prefix)
		if column.prefix == "" && len(l.emailIndexes) == 1 {
			column.partyIndex = 0
		}
		switch {
		case column.partyIndex >= 0:
			column.PartyID, column.MetadataKey = l.columns[l.emailIndexes[column.partyIndex]].PartyID, ""
		case column.isPartyExplicit:
			l.addError(column, "party %q has no email column", column.prefix)
		case column.prefix == "":
			l.addError(column, "the file has several parties, and the header names none; pass --column %s=PARTY::%s", column.Letter, column.Field)
		case partyPrefixPattern.MatchString(column.prefix) || len(l.emailIndexes) > 1 && strings.TrimFunc(column.prefix, unicode.IsDigit) == "":
			l.addAmbiguityError(column, column.Field)
		default:
			column.Field, column.partyIndex = fieldMetadata, 0
		}
	}
}

// findParty returns the index of the party whose email column has prefix, or -1.
func (l *layout) findParty(prefix string) int {
	return slices.IndexFunc(l.emailIndexes, func(emailIndex int) bool { return l.columns[emailIndex].prefix == prefix })
}

// findNameColumn returns the column that has precedence for the name of a party.
func (l *layout) findNameColumn(partyID string) *Column {
	for _, field := range []Field{fieldName, fieldFirstName, fieldLastName} {
		if index := slices.IndexFunc(l.columns, func(column Column) bool { return column.PartyID == partyID && column.Field == field }); index >= 0 {
			return &l.columns[index]
		}
	}
	return &Column{}
}

// checkColumns refuses two columns with one meaning, and keys that exceed the limits of the API.
func (l *layout) checkColumns() {
	type meaning struct {
		field                Field
		partyID, metadataKey string
	}
	lettersByMeaning := map[meaning]string{}
	for index := range l.columns {
		column := &l.columns[index]
		key := meaning{column.Field, column.PartyID, column.MetadataKey}
		if letter := lettersByMeaning[key]; letter != "" && column.Field != fieldIgnored && column.Field != fieldUnnamed {
			l.addError(column, "column %s has the same meaning; rename one with --column, or pass --ignore-column %s", letter, column.Letter)
		}
		lettersByMeaning[key] = cmp.Or(lettersByMeaning[key], column.Letter)
		if len(column.MetadataKey) > envelope.MaxMetadataLength {
			l.addError(column, "the metadata key has %d bytes; the limit is %d", len(column.MetadataKey), envelope.MaxMetadataLength)
		}
		if len(column.PartyID) > envelope.MaxPartyIDLength {
			l.addError(column, "the party id has %d bytes; the limit is %d", len(column.PartyID), envelope.MaxPartyIDLength)
		}
	}
}

// checkOptions refuses an option that selects nothing: a misspelled --ignore-column would store the column.
func (l *layout) checkOptions(options Options) error {
	for _, selector := range slices.Concat(options.IgnoredColumns, slices.Sorted(maps.Keys(options.RenamedColumns))) {
		if !slices.ContainsFunc(l.columns, func(column Column) bool { return column.matchesSelector(selector) }) {
			return fmt.Errorf("%q in --column or --ignore-column is neither a header in row %d nor its column letter", selector, l.headerRow)
		}
	}
	for _, id := range options.OptionalParties {
		if !slices.ContainsFunc(l.emailIndexes, func(index int) bool { return l.columns[index].PartyID == formatKey(id) }) {
			return fmt.Errorf("--optional-party %q is not a party of the header in row %d", id, l.headerRow)
		}
	}
	return nil
}
