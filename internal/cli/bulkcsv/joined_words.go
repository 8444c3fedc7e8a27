package bulkcsv

import (
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// partyWordExpression matches the words that separateJoinedWords finds without a change of letter case.
const partyWordExpression = `(?i:recipient|signer|signatory|approver|witness|employee|tenant|customer|client)`

var (
	dottedAcronymPattern = regexp.MustCompile(`\b[A-Za-z](\.[A-Za-z])+\b`)
	// Each pattern has a word boundary between its two groups.
	wordBoundaryPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(\p{Ll})(\p{Lu})`),
		regexp.MustCompile(`(\p{Lu})(\p{Lu}\p{Ll}{2})`), // One lower-case letter can be a plural, as in "PINs".
		regexp.MustCompile(`(\d)(\pL)`),
		regexp.MustCompile(`(\pL)(` + partyWordExpression + `)`),
		regexp.MustCompile(`(` + partyWordExpression + `[sS]?)(\pL{2})`),
		regexp.MustCompile(`(?i)\b(b?cc)(email)`),
		regexp.MustCompile(`(?i)\b(email)(\d)`),
	}
)

// separateJoinedWords returns "Signer2 Email" for the header "Signer2Email", and "CC." for "C.C.".
func separateJoinedWords(header string) string {
	header = dottedAcronymPattern.ReplaceAllStringFunc(norm.NFKC.String(header), func(acronym string) string { return strings.ReplaceAll(acronym, ".", "") })
	for _, pattern := range wordBoundaryPatterns {
		header = pattern.ReplaceAllString(header, "$1 $2")
	}
	return header
}
