package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive"
)

// createFile writes a new file through a temporary one, so that path never holds partial content. The file
// is durable on return, because the envelope may be purged next.
func createFile(path string, writeContent func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%q exists; remove it or choose another path", path)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	temporary, err := os.CreateTemp(directory.Name(), ".serafin-*.partial")
	if err != nil {
		return err
	}
	if err = writeContent(temporary); err == nil {
		err = temporary.Sync()
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return directory.Sync()
}

// newFileCopier returns a function that downloads one of files and advances a common progress bar.
func (s Session) newFileCopier(ctx context.Context, files []archive.File) (func(archive.File, io.Writer) error, *progressBar) {
	var totalSize int64
	for _, file := range files {
		totalSize += file.Size
	}
	bar := newProgressBar(s.notes, totalSize, "bytes")
	return func(file archive.File, destination io.Writer) error {
		_, err := s.Client.DownloadFile(ctx, file.SHA256, io.MultiWriter(destination, bar))
		return err
	}, bar
}

// downloadResult is the JSON output for one file.
type downloadResult struct {
	archive.File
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
	outputDirectory = cmp.Or(outputDirectory, archive.SanitizeName(envelopeID))
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	copyFile, bar := s.newFileCopier(ctx, files)
	defer bar.erase()
	for _, file := range files {
		path := filepath.Join(outputDirectory, file.GetLocalName())
		if hasContent(path, file) {
			bar.addProgress(file.Size)
		} else if err := createFile(path, func(output io.Writer) error { return copyFile(file, output) }); err != nil {
			return fmt.Errorf("file %d: %w", file.Number, err)
		}
		bar.erase()
		s.printResult(downloadResult{File: file, Path: path}, "%s", path)
		if err := s.flushResults(); err != nil {
			return err
		}
	}
	return nil
}

func selectFiles(record *client.Record, numbers []int) ([]archive.File, error) {
	files := archive.ListFiles(record)
	for _, number := range numbers {
		if number < 1 || number > len(files) {
			return nil, fmt.Errorf("--file %d is not a file number of the envelope; expected 1 to %d", number, len(files))
		}
	}
	return slices.DeleteFunc(files, func(file archive.File) bool { return len(numbers) > 0 && !slices.Contains(numbers, file.Number) }), nil
}

func hasContent(path string, file archive.File) bool {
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
