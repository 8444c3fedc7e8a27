// Package filename turns a user's text into the name of a file.
package filename

import (
	"path"
	"strings"
	"unicode"
)

const (
	// maxStemSize and maxExtensionSize keep a name well below the 255 bytes of common file systems.
	maxStemSize      = 150
	maxExtensionSize = 20
	// reservedCharacters are path separators, or invalid on Windows.
	reservedCharacters = `/\:*?"<>|`
)

// SanitizeName replaces reserved and unprintable characters, and shortens the name while keeping its extension.
func SanitizeName(name string) string {
	name = strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) || strings.ContainsRune(reservedCharacters, character) {
			return '_'
		}
		return character
	}, name)
	extension := path.Ext(name)
	if len(extension) > maxExtensionSize {
		extension = ""
	}
	stem := strings.TrimSuffix(name, extension)
	if name = strings.TrimRight(strings.ToValidUTF8(stem[:min(len(stem), maxStemSize)], "")+extension, ". "); name == "" {
		return "file"
	}
	return name
}
