package witness

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The value of counterKey is the format version (1 byte) and the highest counter seen (8).
const (
	counterKey           = "w/counter"
	counterFormatVersion = 1
	counterValueSize     = 9
)

// loadSeenCounter returns 0 if the node has never reached a witness.
func loadSeenCounter(db *pebble.DB) (counter uint64, err error) {
	value, closer, err := db.Get([]byte(counterKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("read witness counter: %w", err)
	}
	defer func() { err = errors.Join(err, closer.Close()) }()
	if len(value) != counterValueSize || value[0] != counterFormatVersion {
		return 0, fmt.Errorf("witness counter record %x does not have format version %d", value, counterFormatVersion)
	}
	return binary.BigEndian.Uint64(value[1:]), nil
}

func saveSeenCounter(db *pebble.DB, counter uint64) error {
	return db.Set([]byte(counterKey), binary.BigEndian.AppendUint64([]byte{counterFormatVersion}, counter), pebble.Sync)
}
