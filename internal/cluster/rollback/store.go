package rollback

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The keys lie in the DB whose counter they describe, so that a copy of the disk holds both.
const (
	historyKey      = "e/history"
	observationsKey = "e/observations"
)

// readValue returns nil for a missing key.
func readValue(db *pebble.DB, key string) ([]byte, error) {
	value, closer, err := db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read key %q: %w", key, err)
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

func writeValue(db *pebble.DB, key string, value []byte) error {
	if err := db.Set([]byte(key), value, pebble.Sync); err != nil {
		return fmt.Errorf("write key %q: %w", key, err)
	}
	return nil
}

func loadHistory(db *pebble.DB) (*History, error) {
	encoded, err := readValue(db, historyKey)
	history := &History{}
	return history, errors.Join(err, history.UnmarshalVT(encoded))
}

func loadObserver(db *pebble.DB) (*Observer, error) {
	encoded, err := readValue(db, observationsKey)
	if err != nil {
		return nil, err
	}
	return NewObserver(encoded)
}
