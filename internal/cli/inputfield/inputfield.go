// Package inputfield parses the values that people type into command-line flags and spreadsheet cells.
package inputfield

import (
	"fmt"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"serafin.example/store/client"
)

// maxYear is the last year that RFC 3339 can express.
const maxYear = 9999

var (
	// composablePattern omits the CJK compatibility ideographs. NFC would replace them, and names depend on their form.
	composablePattern = regexp.MustCompile(`[^\x{F900}-\x{FAFF}\x{2F800}-\x{2FA1F}]+`)
	domainPattern     = regexp.MustCompile(`^[\pL\pM\pN_·-]+(\.[\pL\pM\pN_·-]+)+$`)
	// quotedStringPattern and quotedPairPattern match the productions of RFC 5322.
	quotedStringPattern = regexp.MustCompile(`^"((?:[^"\\]|\\.)*)"$`)
	quotedPairPattern   = regexp.MustCompile(`\\(["\\])`)
)

// NormalizeText composes accents (NFC) and removes spaces and invisible characters from both ends.
func NormalizeText(text string) string {
	text = strings.TrimFunc(text, func(character rune) bool {
		return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff' || unicode.Is(unicode.Bidi_Control, character)
	})
	if norm.NFC.IsNormalString(text) {
		return text
	}
	return composablePattern.ReplaceAllStringFunc(text, norm.NFC.String)
}

// NormalizeName is NormalizeText that also replaces each run of ASCII spaces, tabs and line breaks with one
// space. Other spaces, such as U+3000, are part of the name.
func NormalizeName(text string) string {
	return strings.Join(strings.FieldsFunc(NormalizeText(text), func(character rune) bool {
		return character == ' ' || unicode.IsSpace(character) && !unicode.Is(unicode.Zs, character)
	}), " ")
}

// parseDisplayName removes only a pair of quotes that encloses the whole name.
func parseDisplayName(text string) string {
	name := NormalizeName(text)
	if match := quotedStringPattern.FindStringSubmatch(name); match != nil {
		return NormalizeName(quotedPairPattern.ReplaceAllString(match[1], "$1"))
	}
	return name
}

// ParseAddress parses "ada@example.com" or "Ada Lovelace <ada@example.com>". Letter case is preserved.
func ParseAddress(text string) (name, email string, err error) {
	email = NormalizeText(text)
	if before, after, isFound := strings.Cut(email, "<"); isFound && strings.HasSuffix(after, ">") {
		name, email = parseDisplayName(before), NormalizeText(strings.TrimSuffix(after, ">"))
	}
	email = strings.TrimPrefix(email, "mailto:")
	if !isEmail(email) || strings.Contains(name, "@") && name != email {
		return "", "", fmt.Errorf("%.80q is not one email address", text)
	}
	return name, email, nil
}

func isEmail(text string) bool {
	address, err := mail.ParseAddress(text)
	if err != nil || address.Address != text || !norm.NFKC.IsNormalString(text) {
		return false
	}
	// net/mail also accepts invisible characters, and domains that no mail can reach. A leading apostrophe is a spreadsheet's text marker.
	domain := text[strings.LastIndexByte(text, '@')+1:]
	return domainPattern.MatchString(domain) && !strings.HasPrefix(text, "'") && !strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) })
}

// ParseRole ignores letter case.
func ParseRole(text string) (client.Role, error) {
	role := client.Role(strings.ToLower(norm.NFKC.String(text)))
	if role != client.RoleSigner && role != client.RoleApprover && role != client.RoleCC {
		return "", fmt.Errorf("role %.80q is not signer, approver or cc", text)
	}
	return role, nil
}

// ParseOrder parses a signing order. It accepts the "2.0" that programs write for a column with empty cells.
func ParseOrder(text string) (int, error) {
	order, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(norm.NFKC.String(text), ".0"), ",0"), 10, 31)
	if err != nil || order == 0 {
		return 0, fmt.Errorf("order %.80q is not an integer from 1", text)
	}
	return int(order), nil
}

// ParseTime parses an RFC 3339 time, in which a space may replace the "T". A time without a UTC offset
// is refused: it would be another instant on another machine.
func ParseTime(text string) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z07:00"} {
		if instant, err := time.Parse(layout, normalized); err == nil && instant.Unix() > 0 && instant.UTC().Year() <= maxYear {
			return instant.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("time %.80q is not of the form 2030-01-31T17:00:00Z or 2030-01-31T17:00:00+01:00; "+
		"the year comes first and the UTC offset is required", text)
}

// CompleteParties fills in defaults: the id pN for the Nth party, the role signer, and the order 1. If isSequential,
// the order is at least N, and follows that of all earlier parties.
func CompleteParties(parties []client.Party, isSequential bool) error {
	hasSigner, maxOrder := false, 0
	for index := range parties {
		party := &parties[index]
		if party.ID == "" {
			party.ID = "p" + strconv.Itoa(index+1)
		}
		if party.Role == "" {
			party.Role = client.RoleSigner
		}
		if party.Order == 0 && isSequential {
			party.Order = max(index, maxOrder) + 1
		}
		party.Order = max(party.Order, 1)
		maxOrder = max(maxOrder, party.Order)
		if slices.ContainsFunc(parties[:index], func(other client.Party) bool { return other.ID == party.ID }) {
			return fmt.Errorf("two parties have the id %.80q", party.ID)
		}
		hasSigner = hasSigner || party.Role == client.RoleSigner
	}
	if !hasSigner {
		return fmt.Errorf("none of the %d parties is a signer; an envelope needs at least one", len(parties))
	}
	return nil
}
