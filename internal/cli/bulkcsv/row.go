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
	"serafin.example/store/internal/cli/inputfield"
	"serafin.example/store/internal/domain/envelope"
)

var (
	// formulaErrorPattern matches the errors of Excel in its languages, of LibreOffice, and a number that did not fit its column.
	formulaErrorPattern = regexp.MustCompile(`^(#[¡¿]?\p{Lu}[\p{Lu}_/. 0]+[!?]|Err:\d{3}|#{4,}|` +
		`(?i:#(N/[ABDV]|NV|I/T|Н/Д|Δ/Υ|YOK|HIÁNYZIK|NEDOSTUPNÝ|NENÍ_K_DISPOZICI|GETTING_DATA|ERROR!?|NAME\?|(NUM|REF|VALUE|DIV/0)!)))$`)
	// roundedNumberPattern matches what spreadsheets save for an id of 12 or more digits.
	roundedNumberPattern = regexp.MustCompile(`^[-+]?\d([.,]\d+)?[Ee]\+0?(1[1-9]|[2-9]\d|[1-9]\d\d)$`)
	// addressPattern finds the addresses in a list or a sentence.
	addressPattern = regexp.MustCompile(`[^\s,;:<>()"@]+@[\pL\d-]+(\.[\pL\d-]+)+`)
	// roundedIDPattern also matches a shorter id from a narrow column. In metadata, that could be a quantity.
	roundedIDPattern = regexp.MustCompile(`^\d([.,]\d+[Ee]\+?|[Ee]\+)\d+$`)
)

// rowParser turns records into rows and collects their errors.
type rowParser struct {
	layout    *layout
	options   Options
	separator string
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

// findOmittedName returns a first name, last name or name in the address with a word that Name lacks, or "".
func (c *partyCells) findOmittedName() string {
	for _, part := range []string{c.firstName, c.lastName, c.nameInAddress} {
		if part == "" || part == c.Email {
			continue
		}
		words := splitWords(c.Name)
		if c.Name == c.lastName+c.firstName { // Chinese, Japanese and Korean names have no space.
			words = append(words, splitWords(c.lastName+" "+c.firstName)...)
		}
		if slices.ContainsFunc(splitWords(part), func(word string) bool { return !slices.Contains(words, word) }) {
			return part
		}
	}
	return ""
}

func newRowParser(layout *layout, separator string, options Options) *rowParser {
	return &rowParser{layout: layout, options: options, separator: separator, rowNumbers: map[[sha256.Size]byte]int{}, expiry: newExpiryColumn(options.DateOrder)}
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
		if column := &p.layout.columns[index]; p.containsRow(record.rawCells[index], index) {
			p.addCellError(row.Number, column, newEnclosedRowError(cell))
		} else if cell != "" && column.Field != fieldIgnored {
			if err := p.parseCell(cell, column, &row, parties); err != nil {
				p.addCellError(row.Number, column, err)
			}
		}
	}
	p.addParties(&row, parties)
	p.checkMetadataAddresses(&row, record.cells)
	if len(p.errors) == previousErrorCount {
		if err := p.completeRow(&row); err != nil {
			p.addRowError(row.Number, err)
		}
	}
	return row
}

// checkMetadataAddresses refuses an address that no party has, in a column that may have been meant as a party's.
func (p *rowParser) checkMetadataAddresses(row *Row, cells []string) {
	isOfNoParty := func(address string) bool {
		return !slices.ContainsFunc(row.Parties, func(party client.Party) bool { return strings.EqualFold(party.Email, address) })
	}
	for index, cell := range cells {
		column := &p.layout.columns[index]
		if !strings.Contains(cell, "@") || !p.layout.mayHoldPartyAddress(column) {
			continue
		}
		if slices.ContainsFunc(addressPattern.FindAllString(cell, -1), isOfNoParty) {
			p.addCellError(row.Number, column, fmt.Errorf("%.80q may be the address of a party; pass --column %[2]s=email or %[2]s=PARTY::email for a party, "+
				"--column %[2]s=metadata:%[3]s for plain data, or --ignore-column %[2]s", cell, column.Letter, column.MetadataKey))
		}
	}
}

func newEnclosedRowError(cell string) error {
	return fmt.Errorf("%.80q spans several lines, of which one is another row; remove the stray quotes around it", cell)
}

// checkHeader adds an error for each header cell whose quotes enclose a row.
func (p *rowParser) checkHeader(header record) {
	for index, cell := range header.cells {
		if p.containsRow(header.rawCells[index], index) {
			p.addCellError(header.number, &Column{Letter: formatColumnLetter(index)}, newEnclosedRowError(cell))
		}
	}
}

// containsRow reports whether a line of the cell at columnIndex would put an address into an email column if the cell had no quotes.
func (p *rowParser) containsRow(cell string, columnIndex int) bool {
	if !strings.Contains(cell, "\n") {
		return false
	}
	// Both quotes are whole cells, as ditto marks are. The enclosed row need not have a valid address.
	if text := strings.Trim(cell, " "); strings.HasSuffix(text, p.separator) && strings.IndexAny(text, "\n"+p.separator) == 0 {
		return true
	}
	for line := range strings.Lines(cell) {
		cells := strings.Split(line, p.separator)
		for _, emailIndex := range p.layout.emailIndexes {
			if index := emailIndex - columnIndex; index >= 0 && max(index, 1) < len(cells) && isAddress(cells[index]) {
				return true
			}
		}
		columnIndex = 0
	}
	return false
}

// checkCell refuses values that a spreadsheet or a paste has damaged.
func checkCell(cell string, field Field) error {
	switch {
	case formulaErrorPattern.MatchString(cell):
		return fmt.Errorf("the cell holds the formula error %s", cell)
	case roundedNumberPattern.MatchString(cell) || field == fieldExternalID && roundedIDPattern.MatchString(cell):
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
	if err := checkCell(cell, column.Field); err != nil {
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
		switch omittedName := party.findOmittedName(); {
		case omittedName != "":
			p.addCellError(row.Number, p.layout.findNameColumn(party.ID), fmt.Errorf("the name %.80q lacks %.80q, which the row also gives for this party; "+
				"pass --column COLUMN=first_name or COLUMN=last_name for a part of the name, or --ignore-column COLUMN", party.Name, omittedName))
		case party.hasEmailCell && parties[index].Role == "" && negatedRolePattern.MatchString(column.separatedKey):
			p.addCellError(row.Number, column, fmt.Errorf("the role of party %q is ambiguous, because its header negates a role; "+
				"give it in a column %[1]s::role, or pass --column %s=PARTY::email", party.ID, column.Letter))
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
