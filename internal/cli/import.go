package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/manifest"
)

// progressLogInterval applies if the notes do not go to a terminal.
const progressLogInterval = 10 * time.Second

// ErrRefusedLines is wrapped by the error of an import that has judged every line, and refused some.
var ErrRefusedLines = errors.New("lines are invalid or changed")

// ImportOptions controls ImportManifest.
type ImportOptions struct {
	// ManifestPath is "-" for Input.
	ManifestPath string
	Input        io.Reader
	// FilesDirectory defaults to the directory of a manifest that is a regular file, and otherwise to the working directory.
	FilesDirectory string
	IsDryRun       bool
	Concurrency    int
}

// ImportManifest imports one envelope per line of a JSON Lines file.
func (s Session) ImportManifest(ctx context.Context, options ImportOptions) error {
	if options.Concurrency < 1 || options.Concurrency > manifest.MaxConcurrency {
		return fmt.Errorf("--concurrency is %d; expected 1 to %d", options.Concurrency, manifest.MaxConcurrency)
	}
	progress := &importProgress{Printer: s.Printer, input: options.Input, counts: map[manifest.Outcome]int{}, isTerminal: isTerminal(s.notes)}
	if options.ManifestPath != "-" {
		file, err := os.Open(options.ManifestPath)
		if err != nil {
			return err
		}
		defer file.Close()
		progress.input = file
		// Lstat, because /dev/stdin is a link to a regular file after a redirection.
		if info, err := os.Lstat(options.ManifestPath); err == nil && info.Mode().IsRegular() {
			// filepath.Dir would remove ".." lexically, also after a symbolic link.
			manifestDirectory, _ := filepath.Split(options.ManifestPath)
			progress.inputSize, options.FilesDirectory = info.Size(), cmp.Or(options.FilesDirectory, manifestDirectory)
		}
	}
	directory, err := manifest.OpenDirectory(cmp.Or(options.FilesDirectory, "."))
	if err != nil {
		return fmt.Errorf("--files-dir: %w", err)
	}
	defer directory.Close()

	stopProgress := progress.startUpdates()
	err = manifest.ImportManifest(ctx, progress, manifest.Options{Store: s.Client, Directory: directory, IsDryRun: options.IsDryRun, Concurrency: options.Concurrency}, progress.reportResult)
	stopProgress()
	return progress.finishImport(err, options.IsDryRun)
}

// importProgress counts the bytes and the results of a manifest, and prints them.
type importProgress struct {
	*Printer
	input      io.Reader
	isTerminal bool
	// inputSize is 0 if it is unknown.
	inputSize int64
	readSize  atomic.Int64

	// mutex guards the Printer and the counts.
	mutex                      sync.Mutex
	counts                     map[manifest.Outcome]int
	lineCount, singleSiteCount int
}

func (p *importProgress) Read(buffer []byte) (int, error) {
	length, err := p.input.Read(buffer)
	p.readSize.Add(int64(length))
	return length, err
}

func (p *importProgress) startUpdates() (stop func()) {
	interval := progressLogInterval
	if p.isTerminal {
		interval = redrawInterval
	}
	ticker, stopped := time.NewTicker(interval), make(chan struct{})
	var updates sync.WaitGroup
	updates.Go(func() {
		for {
			select {
			case <-ticker.C:
				p.printProgress()
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		updates.Wait()
		p.eraseProgress()
	}
}

func (p *importProgress) printProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	text := p.formatCounts()
	if p.inputSize > 0 {
		text = fmt.Sprintf("%d%% read, %s", min(100*p.readSize.Load()/p.inputSize, 100), text)
	}
	if p.eraseProgress(); p.isTerminal {
		_ = p.results.Flush() // reportResult returns a failure.
		fmt.Fprint(p.notes, text)
	} else {
		p.printNote("%s", text)
	}
}

func (p *importProgress) eraseProgress() {
	if p.isTerminal {
		fmt.Fprint(p.notes, eraseLine)
	}
}

func (p *importProgress) formatCounts() string {
	var counts []string
	for _, outcome := range []manifest.Outcome{
		manifest.Imported, manifest.New, manifest.AlreadyImported, manifest.Purged, manifest.Changed, manifest.Invalid, manifest.Unfinished,
	} {
		if count := p.counts[outcome]; count > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", count, strings.ReplaceAll(string(outcome), "_", " ")))
		}
	}
	return strings.TrimSuffix(fmt.Sprintf("lines: %d (%s)", p.lineCount, strings.Join(counts, ", ")), " ()")
}

// reportResult prints every line with --json, and otherwise only the bad ones.
func (p *importProgress) reportResult(result manifest.Result) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lineCount++
	if p.counts[result.Outcome]++; result.Durability == client.SingleSite {
		p.singleSiteCount++
	}
	if !p.isJSON && result.Message == "" {
		return nil
	}
	p.eraseProgress()
	location := fmt.Sprintf("line %d", result.LineNumber)
	if result.ExternalID != "" {
		location += fmt.Sprintf(" (%s)", result.ExternalID)
	}
	p.printResult(result, "%s: %s: %s", location, result.Outcome, result.Message)
	return p.flushResults()
}

func (p *importProgress) finishImport(err error, isDryRun bool) error {
	if p.lineCount == 0 {
		return cmp.Or(err, errors.New("the manifest has no lines"))
	}
	if isDryRun {
		p.printNote("Dry run, nothing is stored; %s", p.formatCounts())
	} else {
		p.printNote("%s", p.formatCounts())
	}
	if p.singleSiteCount > 0 {
		p.printNote("Only one site is known to have %d of the envelopes. Keep the originals until a repeat of the command omits this note.", p.singleSiteCount)
	}
	switch refusedCount := p.counts[manifest.Changed] + p.counts[manifest.Invalid]; {
	case err != nil:
		return fmt.Errorf("stopped early: %w; repeat the command to resume", err)
	case p.counts[manifest.Unfinished] > 0:
		return fmt.Errorf("%d of %d lines are unfinished; repeat the command to resume", p.counts[manifest.Unfinished], p.lineCount)
	case refusedCount > 0:
		return fmt.Errorf("%d of %d %w", refusedCount, p.lineCount, ErrRefusedLines)
	}
	return nil
}
