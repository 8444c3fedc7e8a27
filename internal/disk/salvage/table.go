package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// table is opened at its first use.
type table struct {
	Table
	fs        vfs.FS
	path      string
	reader    *sstable.Reader
	deletions []rangeDeletion
	// err may be set together with reader, if only the deletions are unreadable.
	err error
}

// newTableReader recovers from a panic, which some damaged footers cause in Pebble.
func newTableReader(readable objstorage.Readable) (reader *sstable.Reader, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the footer is damaged: %v", cause)
		}
	}()
	return sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
}

func (t *table) open() error {
	file, err := t.fs.Open(t.path)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	readable, err := sstable.NewSimpleReadable(correctingFile{file, info.Size()})
	if err == nil && t.Length != 0 && readable.Size() != t.Length {
		err = fmt.Errorf("the file has %d bytes, expected %d", readable.Size(), t.Length)
	}
	if err == nil {
		t.reader, err = newTableReader(readable)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	iterator, err := t.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil || err != nil {
		return err
	}
	defer iterator.Close()
	fragment, err := iterator.First()
	for ; fragment != nil; fragment, err = iterator.Next() {
		span := Span{bytes.Clone(fragment.Start), bytes.Clone(fragment.End)}
		t.deletions = append(t.deletions, rangeDeletion{span, max(t.MinSequence, uint64(fragment.LargestSeqNum()))})
	}
	return err
}

func (t *table) close() error {
	if t.reader == nil {
		return nil
	}
	return t.reader.Close()
}

// tableCursor skips from the first to the last damaged block of its span.
type tableCursor struct {
	table    *table
	span     Span
	iterator sstable.Iterator
	current  *row
	err      error
}

func (t *table) openCursor(span Span) *tableCursor {
	if t.reader == nil && t.err == nil {
		t.err = t.open()
	}
	c := &tableCursor{table: t, span: span}
	if t.reader != nil {
		c.seekTo(span.Start)
	}
	return c
}

func (c *tableCursor) newIterator() (sstable.Iterator, error) {
	return c.table.reader.NewIter(sstable.NoTransforms, c.span.Start, c.span.End, sstable.AssertNoBlobHandles)
}

// seekTo replaces the iterator, which is unusable after an error.
func (c *tableCursor) seekTo(key []byte) {
	c.closeIterator()
	iterator, err := c.newIterator()
	if err != nil {
		c.err = err
		return
	}
	c.iterator = iterator
	c.readRow(key, true)
}

func (c *tableCursor) getRow() *row { return c.current }

func (c *tableCursor) advance() { c.readRow(nil, false) }

// readRow moves to key if isSeek, and to the next row otherwise.
func (c *tableCursor) readRow(key []byte, isSeek bool) {
	c.current = nil
	entry := chooseMove(isSeek, key, c.iterator.SeekGE, c.iterator.Next)
	for ; entry != nil; entry = c.iterator.Next() {
		value, _, err := entry.Value(nil)
		if err == nil {
			c.current = &row{entry.K.UserKey, value, max(c.table.MinSequence, uint64(entry.SeqNum())), isPointDeletion(entry.Kind())}
			return
		}
		c.err = err
	}
	if err := c.iterator.Error(); err != nil && c.err == nil {
		c.err = err
		if key := c.findKeyAfterDamage(); key != nil {
			c.seekTo(key)
		}
	}
}

// chooseMove is generic because Pebble does not export the types of an iterator's entries and flags.
func chooseMove[Entry any, Flags ~uint8](isSeek bool, key []byte, seek func([]byte, Flags) Entry, next func() Entry) Entry {
	if isSeek {
		return seek(key, 0)
	}
	return next()
}

// findKeyAfterDamage reads backward from the end of the span. It returns nil if no key follows the damage.
func (c *tableCursor) findKeyAfterDamage() (key []byte) {
	iterator, err := c.newIterator()
	if err != nil {
		return nil
	}
	for entry := iterator.SeekLT(c.span.End, 0); entry != nil; entry = iterator.Prev() {
		key = append(key[:0], entry.K.UserKey...)
	}
	if iterator.Close() == nil {
		return nil // The error did not recur, so key may precede rows that were visited.
	}
	return key
}

func (c *tableCursor) closeIterator() {
	if c.iterator != nil {
		_ = c.iterator.Close() // It repeats the error that readRow has seen.
		c.iterator = nil
	}
}

func (c *tableCursor) close() error {
	c.closeIterator()
	if err := errors.Join(c.table.err, c.err); err != nil {
		return fmt.Errorf("read %s: %w", c.table.path, err)
	}
	return nil
}
