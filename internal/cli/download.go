package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/filename"
	"serafin.example/store/internal/cli/export"
)

func (s Session) newFileProgressBar(files []export.File) *progressBar {
	var totalSize int64
	for _, file := range files {
		totalSize += file.Size
	}
	return newProgressBar(s.notes, totalSize, "bytes")
}

func (s Session) copyFile(ctx context.Context, envelopeID string, file export.File, destination io.Writer, bar *progressBar) error {
	_, err := s.Client.DownloadFileOfEnvelope(ctx, envelopeID, file.SHA256, io.MultiWriter(destination, bar))
	return err
}

// downloadResult is the JSON output for one file.
type downloadResult struct {
	export.File
	Path string `json:"path"`
}

// DownloadFiles writes an envelope's files, or those with the given numbers, into outputDirectory. The
// default directory is the envelope's id. A file that is there with the right content is kept.
func (s Session) DownloadFiles(ctx context.Context, envelopeID, outputDirectory string, numbers []int) error {
	record, err := s.Client.GetEnvelope(ctx, envelopeID)
	if err != nil {
		return err
	}
	files, err := selectFiles(record, numbers)
	if err != nil {
		return err
	}
	outputDirectory = cmp.Or(outputDirectory, filename.SanitizeName(envelopeID))
	if err := atomicfile.CreateDirectory(vfs.Default, outputDirectory); err != nil {
		return err
	}
	bar := s.newFileProgressBar(files)
	defer bar.erase()
	for result, err := range mapConcurrently(ctx, files, func(ctx context.Context, file export.File) (downloadResult, error) {
		result := downloadResult{File: file, Path: filepath.Join(outputDirectory, file.GetLocalName())}
		if hasContent(result.Path, file) {
			bar.addProgress(file.Size)
			return result, nil
		}
		err := createFile(result.Path, func(output io.Writer) error { return s.copyFile(ctx, envelopeID, file, output, bar) })
		if err != nil && hasContent(result.Path, file) {
			return result, nil // A concurrent command has written the same file.
		}
		return result, err
	}) {
		if err != nil {
			return fmt.Errorf("file %d: %w", result.Number, err)
		}
		if err := bar.runWhileErased(func() error {
			s.printResult(result, "%s", result.Path)
			return s.flushResults()
		}); err != nil {
			return err
		}
	}
	return atomicfile.SyncPath(vfs.Default, outputDirectory)
}

func selectFiles(record *client.Record, numbers []int) ([]export.File, error) {
	files := export.ListFiles(record)
	for _, number := range numbers {
		if number < 1 || number > len(files) {
			return nil, fmt.Errorf("--file %d is not a file number of the envelope; expected 1 to %d", number, len(files))
		}
	}
	return slices.DeleteFunc(files, func(file export.File) bool { return len(numbers) > 0 && !slices.Contains(numbers, file.Number) }), nil
}

func hasContent(path string, file export.File) bool {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	handle, err := os.Open(path)
	if err != nil {
		return false
	}
	defer handle.Close()
	return file.VerifyContent(handle) == nil
}
