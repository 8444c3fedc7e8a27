// Package cli implements the commands for applications: sending, acting on, reading and exporting envelopes.
package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/bulkcsv"
)

// Printer writes results as text or as one JSON object per line, and notes for people to a second stream.
// Everything that it prints is escaped, because names in records come from other parties.
type Printer struct {
	results *bufio.Writer
	// output is the destination of results.
	output io.Writer
	notes  io.Writer
	isJSON bool
	// encodingErr is the first failure of printJSON. Write errors are kept by results.
	encodingErr error
}

// NewPrinter returns a Printer. The caller must call Finish.
func NewPrinter(results, notes io.Writer, isJSON bool) *Printer {
	return &Printer{results: bufio.NewWriter(results), output: results, notes: notes, isJSON: isJSON}
}

// isUnsafe reports whether a terminal could take character as a command, or reorder text because of it.
func isUnsafe(character rune) bool {
	return character < ' ' || character > '~' && (!unicode.IsGraphic(character) && !isJoiner(character) || character == utf8.RuneError)
}

// isJoiner matches the two format characters that Persian and Indic names and emoji need.
func isJoiner(character rune) bool { return unicode.Is(unicode.Join_Control, character) }

func replaceUnsafe(text string, escape func(rune) string) string {
	if !strings.ContainsFunc(text, isUnsafe) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if isUnsafe(character) {
			escaped.WriteString(escape(character))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// escapeText makes text one line without control characters.
func escapeText(text string) string {
	return replaceUnsafe(text, func(character rune) string { return strings.Trim(strconv.QuoteRuneToASCII(character), "'") })
}

// escapeJSON escapes what JSON allows unescaped, such as C1 controls. In compact JSON those occur only inside strings.
func escapeJSON(text string) string {
	return replaceUnsafe(text, func(character rune) (escaped string) {
		for _, unit := range utf16.Encode([]rune{character}) {
			escaped += fmt.Sprintf(`\u%04x`, unit)
		}
		return escaped
	})
}

func (p *Printer) printJSON(value any) {
	encoded, err := json.Marshal(value, json.Deterministic(true))
	if err != nil {
		p.encodingErr = errors.Join(p.encodingErr, err)
		return
	}
	fmt.Fprintln(p.results, escapeJSON(string(encoded)))
}

func (p *Printer) printLine(format string, arguments ...any) {
	fmt.Fprintln(p.results, escapeText(fmt.Sprintf(format, arguments...)))
}

// printResult prints value with --json, and otherwise the formatted line.
func (p *Printer) printResult(value any, format string, arguments ...any) {
	if p.isJSON {
		p.printJSON(value)
	} else {
		p.printLine(format, arguments...)
	}
}

// printTable prints rows with aligned columns.
func (p *Printer) printTable(rows [][]string) {
	const columnGap = 2
	var aligned strings.Builder
	table := tabwriter.NewWriter(&aligned, 0, 0, columnGap, ' ', 0)
	for _, row := range rows {
		for _, cell := range row {
			fmt.Fprint(table, escapeText(cell), "\t")
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	for line := range strings.Lines(aligned.String()) {
		fmt.Fprintln(p.results, strings.TrimRight(line, " \n"))
	}
}

func (p *Printer) printNote(format string, arguments ...any) {
	_ = p.results.Flush() // Keeps the order on a terminal. Finish reports a failure.
	fmt.Fprintln(p.notes, escapeText(fmt.Sprintf(format, arguments...)))
}

func (p *Printer) flushResults() error {
	if err := errors.Join(p.encodingErr, p.results.Flush()); err != nil {
		return fmt.Errorf("write output: %w", err)
	}
	return nil
}

// errorResult is the last line of JSON output after a failure.
type errorResult struct {
	Message        string             `json:"message"`
	Code           client.Code        `json:"code,omitzero"`
	IdempotencyKey string             `json:"idempotency_key,omitzero"`
	Cells          bulkcsv.CellErrors `json:"cells,omitempty"`
}

// Finish completes the output of a command that ended with err, and returns an error that is safe to print.
func (p *Printer) Finish(err error) error {
	if err == nil {
		return p.flushResults()
	}
	if errors.Is(err, context.Canceled) {
		err = fmt.Errorf("interrupted: %w", err)
	}
	message := strings.ToValidUTF8(err.Error(), "\ufffd")
	if p.isJSON {
		result := errorResult{Message: message}
		if problem, ok := errors.AsType[*client.Problem](err); ok {
			result.Code = problem.Code
		}
		if writeError, ok := errors.AsType[*client.WriteError](err); ok {
			result.IdempotencyKey = writeError.IdempotencyKey
		}
		result.Cells, _ = errors.AsType[bulkcsv.CellErrors](err)
		p.printJSON(map[string]errorResult{"error": result})
	}
	_ = p.flushResults() // err is the more useful of the two.
	// Indentation keeps a line break in untrusted text from starting a line that looks like a result.
	lines := strings.Split(message, "\n")
	for index, line := range lines {
		lines[index] = escapeText(strings.TrimSpace(line))
	}
	return errors.New(strings.Join(lines, "\n  "))
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func formatAddress(party client.Party) string {
	if party.Name == "" || party.Email == "" {
		return party.Name + party.Email
	}
	return party.Name + " <" + party.Email + ">"
}
