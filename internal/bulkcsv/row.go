package bulkcsv

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"serafin.example/store/client"
	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/inputfield"
)

var (
	formulaErrors = []string{"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!", "#SPILL!", "#ERROR!"}
	// roundedNumberPattern matches what Excel saves for an id of 12 or more digits.
	roundedNumberPattern = regexp.MustCompile(`^\d[.,]\d+E\+(1[1-9]|[2-9]\d)$`)
)

// rowParser turns records into rows and collects their errors.
type rowParser struct {
	layout  *layout
	options Options
	// rowNumbers maps the digest of each row to its first occurrence.
	rowNumbers map[[sha256.Size]byte]int
	expiry     *expiryColumn
	errors     CellErrors
}

// partyCells holds the parsed cells of one party.
type partyCells struct {
	client.Party
	firstName, lastName, nameInAddress string
	hasEmailCell                       bool
}

func newRowParser(layout *layout, options Options) *rowParser {
	return &rowParser{layout: layout, options: options, rowNumbers: map[[sha256.Size]byte]int{}, expiry: newExpiryColumn(options.DateOrder)}
}

func (p *rowParser) addRowError(rowNumber int, err error) {
	p.errors = append(p.errors, CellError{Row: rowNumber, Message: err.Error()})
}

func (p *rowParser) addCellError(rowNumber int, column *Column, err error) {
	p.errors = append(p.errors, CellError{Row: rowNumber, Column: column.Letter, Header: column.Header, Message: err.Error()})
}

// parseRow returns a row that is valid only if it added no error.
func (p *rowParser) parseRow(record record) Row {
	row, previousErrorCount := Row{Number: record.number}, len(p.errors)
	if last := len(record.cells) - 1; last >= len(p.layout.columns) {
		p.addCellError(row.Number, &Column{Letter: formatColumnLetter(last)},
			fmt.Errorf("%.80q is beyond the last header; put a cell that contains the separator between quotes", record.cells[last]))
		return row
	}
	parties := make([]partyCells, len(p.layout.emailIndexes))
	for index, cell := range record.cells {
		if column := &p.layout.columns[index]; cell != "" && column.Field != fieldIgnored {
			if err := p.parseCell(cell, column, &row, parties); err != nil {
				p.addCellError(row.Number, column, err)
			}
		}
	}
	p.addParties(&row, parties)
	if len(p.errors) == previousErrorCount {
		if err := p.completeRow(&row); err != nil {
			p.addRowError(row.Number, err)
		}
	}
	return row
}

// checkCell refuses values that a spreadsheet or a paste has damaged.
func checkCell(cell string) error {
	switch {
	case slices.Contains(formulaErrors, cell):
		return fmt.Errorf("the cell holds the formula error %s", cell)
	case roundedNumberPattern.MatchString(cell):
		return fmt.Errorf("%q is a number whose digits the spreadsheet has dropped; format the column as text and enter it again", cell)
	case strings.ContainsFunc(cell, func(character rune) bool { return unicode.IsControl(character) && !unicode.IsSpace(character) }):
		return fmt.Errorf("%.80q has a control character", cell)
	case len(cell) > envelope.MaxMetadataLength:
		return fmt.Errorf("the cell has %d bytes; the limit is %d", len(cell), envelope.MaxMetadataLength)
	}
	return nil
}

func (p *rowParser) parseCell(cell string, column *Column, row *Row, parties []partyCells) (err error) {
	if column.Field == fieldAuthentication {
		if strings.EqualFold(cell, "none") {
			return nil
		}
		return fmt.Errorf("the store does not authenticate signers, and would keep this value in clear text in the record; "+
			"pass --ignore-column %[1]s, or --column %[1]s=metadata:%[2]s to keep it", column.Letter, column.MetadataKey)
	}
	party := &parties[column.partyIndex]
	party.hasEmailCell = party.hasEmailCell || column.Field == fieldEmail
	if err := checkCell(cell); err != nil {
		return err
	}
	switch column.Field {
	case fieldEmail:
		party.nameInAddress, party.Email, err = inputfield.ParseAddress(cell)
	case fieldName:
		party.Name = cell
	case fieldFirstName:
		party.firstName = cell
	case fieldLastName:
		party.lastName = cell
	case fieldRole:
		if party.Role, err = inputfield.ParseRole(cell); err != nil {
			err = fmt.Errorf("%w; if the column is plain data, pass --column %s=metadata:role", err, column.Letter)
		}
	case fieldOrder:
		party.Order, err = inputfield.ParseOrder(cell)
	case fieldExpiresAt:
		err = p.expiry.addCell(row.Number, column, cell)
	case fieldExternalID:
		if row.ExternalID = cell; utf8.RuneCountInString(cell) > envelope.MaxExternalIDLength {
			err = fmt.Errorf("the external id exceeds %d characters", envelope.MaxExternalIDLength)
		}
	case fieldMetadata:
		if row.Metadata == nil {
			row.Metadata = map[string]string{}
		}
		row.Metadata[column.MetadataKey] = cell
	default:
		err = fmt.Errorf("%.80q is in a column without a header; pass --column %[2]s=HEADER or --ignore-column %[2]s", cell, column.Letter)
	}
	return err
}

func (p *rowParser) addParties(row *Row, parties []partyCells) {
	row.Parties = make([]client.Party, 0, len(parties)+len(p.options.FixedParties))
	for index, party := range parties {
		column := &p.layout.columns[p.layout.emailIndexes[index]]
		party.ID, party.Role = column.PartyID, cmp.Or(party.Role, column.getImpliedRole())
		party.Name = inputfield.NormalizeName(cmp.Or(party.Name, strings.TrimSpace(party.firstName+" "+party.lastName), party.nameInAddress))
		switch {
		case party.hasEmailCell:
			row.Parties = append(row.Parties, party.Party)
		case party.Name != "" || len(parties) == 1:
			p.addCellError(row.Number, column, errors.New("the email address is empty"))
		case !slices.ContainsFunc(p.options.OptionalParties, func(id string) bool { return formatKey(id) == party.ID }):
			p.addCellError(row.Number, column, fmt.Errorf("the email address is empty; to send without this party, pass --optional-party %s", party.ID))
		}
	}
}

// completeRow applies defaults and the checks that involve several cells.
func (p *rowParser) completeRow(row *Row) error {
	if len(row.Parties) == 0 {
		return errors.New("the row has no email address")
	}
	// The ids of fixed parties must not depend on which optional parties a row has.
	for index, party := range p.options.FixedParties {
		party.ID = cmp.Or(party.ID, "p"+strconv.Itoa(len(p.layout.emailIndexes)+index+1))
		row.Parties = append(row.Parties, party)
	}
	if err := inputfield.CompleteParties(row.Parties, p.options.IsSequential); err != nil {
		return err
	}
	entryCount := len(row.Metadata)
	for key := range p.options.SharedMetadata {
		if _, isOverridden := row.Metadata[key]; !isOverridden {
			entryCount++
		}
	}
	if entryCount > envelope.MaxMetadataEntryCount {
		return fmt.Errorf("the envelope would have %d metadata entries; the limit is %d, so pass --ignore-column", entryCount, envelope.MaxMetadataEntryCount)
	}
	if p.options.AllowsDuplicates {
		return nil
	}
	digest := p.computeDigest(row)
	if firstNumber := p.rowNumbers[digest]; firstNumber != 0 {
		return fmt.Errorf("the row has the same addresses, external id and metadata as row %d; remove it, or pass --allow-duplicates", firstNumber)
	}
	p.rowNumbers[digest] = row.Number
	return nil
}

// computeDigest omits names and the letter case of addresses, in which two entries for one person often differ.
func (p *rowParser) computeDigest(row *Row) [sha256.Size]byte {
	values := []string{row.ExternalID}
	for _, column := range p.layout.columns {
		if column.Field == fieldMetadata {
			values = append(values, row.Metadata[column.MetadataKey])
		}
	}
	for _, party := range row.Parties {
		values = append(values, party.ID, strings.ToLower(party.Email))
	}
	return sha256.Sum256([]byte(strings.Join(values, "\x00"))) // No cell contains NUL.
}
