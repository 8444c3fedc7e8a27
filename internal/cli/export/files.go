package export

import (
	"fmt"
	"path"
	"strings"
	"time"
	"unicode"

	"serafin.example/store/client"
)

const (
	// maxStemSize and maxExtensionSize keep a name well below the 255 bytes of common file systems.
	maxStemSize      = 150
	maxExtensionSize = 20
	// reservedCharacters are path separators, or invalid on Windows.
	reservedCharacters = `/\:*?"<>|`
)

// File is a document or an attachment of a record.
type File struct {
	client.StoredFile
	// Number counts the files of all steps from 1. It does not change when the envelope gets more steps.
	Number int `json:"number"`
	// Version is that of the step that added the file.
	Version int `json:"version"`

	stepTime time.Time
}

// ListFiles returns the files of all steps in order.
func ListFiles(record *client.Record) (files []File) {
	for _, step := range record.Steps {
		for _, stored := range step.Files {
			files = append(files, File{StoredFile: stored, Number: len(files) + 1, Version: step.Version, stepTime: step.Time})
		}
	}
	return files
}

// GetLocalName returns a name that is one path element on every platform, whatever the record's name is.
// The prefix makes it unique, and keeps it from being hidden, a device such as NUL, or a command-line option.
func (f File) GetLocalName() string { return f.getPrefix() + SanitizeName(f.Name) }

func (f File) getPrefix() string { return fmt.Sprintf("%03d-", f.Number) }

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
