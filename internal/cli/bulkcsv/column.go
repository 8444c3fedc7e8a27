package bulkcsv

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"serafin.example/store/client"
)

// Field is the meaning of a column.
type Field string

const (
	fieldEmail      Field = "email"
	fieldName       Field = "name"
	fieldFirstName  Field = "first_name"
	fieldLastName   Field = "last_name"
	fieldRole       Field = "role"
	fieldOrder      Field = "order"
	fieldExternalID Field = "external_id"
	fieldExpiresAt  Field = "expires_at"
	fieldMetadata   Field = "metadata"
	fieldIgnored    Field = "ignored"
	// The cells of these two must be empty, or say "none" for authentication.
	fieldAuthentication Field = "authentication"
	fieldUnnamed        Field = "unnamed"

	// metadataPrefix starts a header whose remainder is a metadata key, with its spelling preserved.
	metadataPrefix = "metadata:"
	// maxFieldWordCount is the length of "e-mail address".
	maxFieldWordCount = 3
)

// The keys of these maps are headers in lower case, without spaces and punctuation.
var (
	partyFields = map[string]Field{
		"email": fieldEmail, "emailaddress": fieldEmail, "emails": fieldEmail, "emailaddresses": fieldEmail,
		"name": fieldName, "fullname": fieldName,
		"firstname": fieldFirstName, "givenname": fieldFirstName,
		"lastname": fieldLastName, "familyname": fieldLastName, "surname": fieldLastName,
		"role":  fieldRole,
		"order": fieldOrder, "routingorder": fieldOrder, "signingorder": fieldOrder,
		"pin": fieldAuthentication, "authtype": fieldAuthentication, "authvalue": fieldAuthentication,
	}
	envelopeFields = map[string]Field{"externalid": fieldExternalID, "expiresat": fieldExpiresAt}
	impliedRoles   = map[string]client.Role{"cc": client.RoleCC, "bcc": client.RoleCC, "approver": client.RoleApprover}
)

// remarkPattern matches the end of a header such as "Role (optional)".
var remarkPattern = regexp.MustCompile(`[(\[][^()\[\]]*[)\]][\s*:]*$`)

// These patterns match the result of formatKey.
var (
	partyPrefixPattern      = regexp.MustCompile(`^(recipient|signer|signatory|party|p|witness|approver|b?cc|carbon_?copy)_?\d*$`)
	partyWordPattern        = regexp.MustCompile(`(^|_)(recipient|signer|signator(y|ie)|part(y|ie)|p\d|witnesse?|approver|b?cc|carbon_?cop(y|ie)|e?mail)s?\d*(_|$)`)
	firstPartyPrefixPattern = regexp.MustCompile(`^(recipient|signer|signatory|party|p)(_?1)?$`)
	carbonCopyPattern       = regexp.MustCompile(`carbon_?cop(y|ies)`)
	negatedRolePattern      = regexp.MustCompile(`(^|_)no[nt]?_(approver|b?cc|carbon_?cop(y|ie))s?\d*(_|$)`)
	secretKeyPattern        = regexp.MustCompile(`(^|_)((recipient|signer|signatory|party|witness|approver|user|signing)\d*)?` +
		`(pin(code|number|no|nr)?|otp|pwd|passwd|secret|kennwort|mot_de_passe|pass_?(wor[dt]|code|phrase|key)|` +
		`(access|auth|authentication|security|verification|sms|one_?time)_?(code|pin))s?\d*(_|$)|password|passcode`)
)

// Column is a column of the sheet and its meaning.
type Column struct {
	Letter      string `json:"column"`
	Header      string `json:"header"`
	Field       Field  `json:"field"`
	PartyID     string `json:"party_id,omitzero"`
	MetadataKey string `json:"metadata_key,omitzero"`

	// prefix holds the header's words before the field's name. It is the party's id if isPartyExplicit, as in
	// "Manager::Email" and "recipient_2_email", but not in "Manager Email" and "Email 2".
	prefix          string
	isPartyExplicit bool
	// isPartyCertain also excludes prefixes that can be plain data, as in "Emergency Contact 1 Email" and "Manager: Email".
	isPartyCertain bool
	partyIndex     int
	// separatedKey is the key of the header after separateJoinedWords.
	separatedKey string
	// effectiveHeader is Header after Options.RenamedColumns. It is empty if the options or the header leave no doubt about Field.
	effectiveHeader string
}

// getImpliedRole returns the role that a header such as "CC::Email" or "approver_2_email" names, or "".
func (c *Column) getImpliedRole() client.Role {
	for word := range strings.SplitSeq(carbonCopyPattern.ReplaceAllString(c.prefix+"_"+c.separatedKey, "cc"), "_") {
		if role := impliedRoles[strings.TrimSuffix(strings.TrimRightFunc(word, unicode.IsDigit), "s")]; role != "" {
			return role
		}
	}
	return ""
}

func formatColumnLetter(index int) string {
	const letterCount = 'Z' - 'A' + 1
	letters := ""
	for number := index + 1; number > 0; number = (number - 1) / letterCount {
		letters = string(rune('A'+(number-1)%letterCount)) + letters
	}
	return letters
}

// splitWords returns the runs of letters and digits, in lower case.
func splitWords(header string) []string {
	return strings.FieldsFunc(strings.ToLower(norm.NFKC.String(header)), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Mark, unicode.Digit)
	})
}

// formatKey returns the spelling of a header that does not depend on letter case, spaces or punctuation.
func formatKey(header string) string {
	if words := splitWords(header); len(words) > 0 {
		return strings.Join(words, "_")
	}
	return header
}

// matchesSelector reports whether a header or an upper-case column letter from the options selects the column.
func (c *Column) matchesSelector(selector string) bool {
	return selector == c.Letter || c.Header != "" && formatKey(selector) == formatKey(c.Header)
}

// newColumn classifies a column by its own header. newLayout then revises that in view of the other columns.
func newColumn(index int, header string, options Options) Column {
	column := Column{Letter: formatColumnLetter(index), Header: header}
	for _, selector := range slices.Sorted(maps.Keys(options.RenamedColumns)) {
		if column.matchesSelector(selector) {
			header = options.RenamedColumns[selector]
		}
	}
	words := splitWords(header)
	switch envelopeField := envelopeFields[strings.Join(words, "")]; {
	case slices.ContainsFunc(options.IgnoredColumns, column.matchesSelector):
		column.Field = fieldIgnored
	case header == "":
		column.Field = fieldUnnamed
	case len(header) > len(metadataPrefix) && strings.EqualFold(header[:len(metadataPrefix)], metadataPrefix):
		column.Field, column.MetadataKey = fieldMetadata, strings.TrimSpace(header[len(metadataPrefix):])
	case envelopeField != "":
		column.Field = envelopeField
	default:
		column.Field, column.MetadataKey = fieldMetadata, formatKey(header)
		column.separatedKey = formatKey(separateJoinedWords(header))
		if column.matchPartyField(header, words); column.Field == fieldMetadata {
			column.matchPartyField(header, splitWords(column.separatedKey))
		}
		if column.Field == fieldMetadata && (secretKeyPattern.MatchString(column.MetadataKey) || secretKeyPattern.MatchString(column.separatedKey)) {
			column.Field = fieldAuthentication
		}
		column.effectiveHeader = header
	}
	return column
}

// findAmbiguousField returns the field that a header such as "Role (optional)" or "Order #" may or may not name, or "".
// isPartyPrefix reports whether the file has an email column with a prefix.
func (c *Column) findAmbiguousField(isPartyPrefix func(string) bool) Field {
	header := c.effectiveHeader
	if c.Field == fieldOrder && c.prefix == "" && formatKey(header) == string(fieldOrder) && strings.Contains(header, "#") {
		return fieldOrder
	}
	if c.Field != fieldMetadata {
		return ""
	}
	var bare Column
	header = remarkPattern.ReplaceAllString(header, "")
	if field := envelopeFields[strings.Join(splitWords(header), "")]; field != "" {
		return field
	}
	bare.matchPartyField(header, splitWords(separateJoinedWords(header)))
	isOfParty := bare.prefix == "" || bare.isPartyCertain || partyPrefixPattern.MatchString(bare.prefix) || isPartyPrefix(bare.prefix)
	// rowParser.checkMetadataAddresses judges a column of addresses by its cells.
	if !isOfParty || bare.Field == fieldEmail {
		return ""
	}
	return bare.Field
}

// matchPartyField finds the longest field name at the end of words. A final number, as in "Email 2", joins the prefix.
func (c *Column) matchPartyField(header string, words []string) {
	// Such a cell is a whole line that was split at the wrong separator.
	if strings.ContainsAny(header, string(supportedSeparators)) {
		return
	}
	var numberSuffix []string
	if last := len(words) - 1; last > 0 && strings.TrimFunc(words[last], unicode.IsDigit) == "" {
		words, numberSuffix = words[:last], words[last:]
	}
	for start := max(0, len(words)-maxFieldWordCount); start < len(words); start++ {
		if field := partyFields[strings.Join(words[start:], "")]; field != "" {
			c.Field, c.prefix = field, strings.Join(slices.Concat(words[:start], numberSuffix), "_")
			hasNumber := strings.TrimRightFunc(c.prefix, unicode.IsDigit) != c.prefix
			c.isPartyExplicit = c.prefix != "" && numberSuffix == nil && (hasNumber || strings.Contains(strings.TrimRight(header, ": "), ":"))
			c.isPartyCertain = c.isPartyExplicit && (strings.Contains(header, "::") || partyPrefixPattern.MatchString(c.prefix))
			return
		}
	}
}
