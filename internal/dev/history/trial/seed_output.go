package trial

import (
	"bytes"
	"fmt"
	"io"

	"serafin.example/store/internal/dev/history"
)

// SeedOutput collects the output of one seed's process, and forwards its progress reports at once.
type SeedOutput struct {
	Seed     uint64
	Progress io.Writer

	text []byte
	// scannedLength is the length of the complete lines in text.
	scannedLength int
}

func (o *SeedOutput) Write(data []byte) (int, error) {
	o.text = append(o.text, data...)
	for line := range bytes.Lines(o.text[o.scannedLength : bytes.LastIndexByte(o.text, '\n')+1]) {
		o.scannedLength += len(line)
		if bytes.Contains(line, []byte(history.ProgressPrefix)) {
			fmt.Fprintf(o.Progress, "seed %d: %s", o.Seed, line)
		}
	}
	return len(data), nil
}

func (o *SeedOutput) String() string { return string(bytes.TrimSpace(o.text)) }
