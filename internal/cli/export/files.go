package export

import (
	"fmt"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/filename"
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
func (f File) GetLocalName() string { return f.getPrefix() + filename.SanitizeName(f.Name) }

func (f File) getPrefix() string { return fmt.Sprintf("%03d-", f.Number) }
