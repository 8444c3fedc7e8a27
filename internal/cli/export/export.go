// Package export writes an envelope with its files and the public keys to a ZIP file, and verifies such an export offline.
package export

import (
	"archive/zip"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"

	"serafin.example/store/client"
)

const (
	manifestPath   = "manifest.json"
	recordPath     = "record.json"
	keysPath       = "keys.json"
	filesDirectory = "files/"
)

type manifest struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
}

var currentManifest = manifest{Format: "serafin-export", Version: 1}

// WriteExport verifies record and writes its export. copyFile is called in the order of ListFiles, and must write
// exactly the file's bytes or fail. After an error the output must be discarded.
func WriteExport(output io.Writer, record *client.Record, keys *client.KeySet, copyFile func(File, io.Writer) error) error {
	if err := record.Verify(keys); err != nil {
		return err
	}
	writer := zip.NewWriter(output)
	lastStepTime := record.Steps[len(record.Steps)-1].Time
	for _, member := range []struct {
		path  string
		value any
	}{{manifestPath, currentManifest}, {recordPath, record}, {keysPath, keys}} {
		entry, err := writer.CreateHeader(&zip.FileHeader{Name: member.path, Method: zip.Deflate, Modified: lastStepTime})
		if err != nil {
			return err
		}
		// The hashes cover the canonical form, so indentation does not affect them.
		encoder := json.NewEncoder(entry)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		if err := encoder.Encode(member.value); err != nil {
			return fmt.Errorf("write %s: %w", member.path, err)
		}
	}
	// PDF files and images are compressed already. Unlike zip.Store, uncompressed Deflate blocks mark their own end,
	// so a reader that streams the export cannot take a file's content for further entries.
	writer.RegisterCompressor(zip.Deflate, func(entry io.Writer) (io.WriteCloser, error) { return flate.NewWriter(entry, flate.NoCompression) })
	for _, file := range ListFiles(record) {
		entry, err := writer.CreateHeader(&zip.FileHeader{Name: filesDirectory + file.GetLocalName(), Method: zip.Deflate, Modified: file.stepTime})
		if err == nil {
			err = copyFile(file, entry)
		}
		if err != nil {
			return fmt.Errorf("file %d (%.80q): %w", file.Number, file.Name, err)
		}
	}
	return writer.Close()
}
