package api

import (
	"strings"

	"serafin.example/store/internal/net/httpserver"
)

const preferHeaderName = "Prefer"

// prefersRepresentation reports whether the request has the preference return=representation of RFC 7240.
func prefersRepresentation(exchange httpserver.Exchange) bool {
	var list string
	switch exchange.CountHeaders(preferHeaderName) {
	case 0:
	case 1:
		list = string(exchange.GetHeader(preferHeaderName))
	default:
		list = strings.Join(exchange.CopyHeaders().Values(preferHeaderName), ",")
	}
	return findPreference(list, "return") == "representation"
}

// findPreference returns the value of the first preference in list that has name, in any letter case, or "".
// No list is an error, because a server must ignore the preferences that it does not understand.
func findPreference(list, name string) string {
	const whitespace = " \t"
	for list != "" {
		var element string
		element, list = cutOutsideQuotes(list, ',')
		preference, _ := cutOutsideQuotes(element, ';')
		if foundName, value, _ := strings.Cut(preference, "="); strings.EqualFold(strings.Trim(foundName, whitespace), name) {
			return unquoteWord(strings.Trim(value, whitespace))
		}
	}
	return ""
}

// cutOutsideQuotes splits text at the first separator that is not in a quoted-string.
func cutOutsideQuotes(text string, separator byte) (before, after string) {
	isQuoted := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\' && isQuoted:
			index++
		case character == separator && !isQuoted:
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

// unquoteWord returns the content of a quoted-string, and any other word unchanged.
func unquoteWord(word string) string {
	if len(word) < 2 || word[0] != '"' || word[len(word)-1] != '"' {
		return word
	}
	var content []byte
	for index := 1; index < len(word)-1; index++ {
		if word[index] == '\\' {
			index++
		}
		content = append(content, word[index])
	}
	return string(content)
}
