package atomicfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged is wrapped by the error of ReadChecked for a file that WriteChecked has not written.
var ErrDamaged = errors.New("the file is damaged")

type checkedDocument struct {
	Content  json.RawMessage `json:"content"`
	Checksum uint32          `json:"crc32"`
}

// WriteChecked durably replaces the file at path with the JSON encoding of value and its checksum.
func WriteChecked(fileSystem vfs.FS, path string, value any) error {
	content, err := json.Marshal(value)
	if err == nil {
		content, err = json.Marshal(checkedDocument{content, crc32.ChecksumIEEE(content)})
	}
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return ReplaceFile(fileSystem, path, content)
}

// ReadChecked decodes a file of WriteChecked into value.
func ReadChecked(fileSystem vfs.FS, path string, value any) error {
	data, err := ReadFile(fileSystem, path)
	if err != nil {
		return err
	}
	var document checkedDocument
	if json.Unmarshal(data, &document) != nil || crc32.ChecksumIEEE(document.Content) != document.Checksum || json.Unmarshal(document.Content, value) != nil {
		return fmt.Errorf("read %s: %w", path, ErrDamaged)
	}
	return nil
}
