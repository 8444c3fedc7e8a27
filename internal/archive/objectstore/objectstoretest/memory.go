// Package objectstoretest provides object stores for tests.
package objectstoretest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/clock"
)

// Fault runs before each operation, which is "put", "get", "list" or "erase". It may block. Its error fails the operation.
type Fault func(ctx context.Context, operation, key string) error

// Memory is an objectstore.Store without I/O, so it works in virtual time.
type Memory struct {
	// LockPeriod is the result of GetLockPeriod.
	LockPeriod time.Duration

	mutex   sync.Mutex
	objects map[string]memoryObject
	fault   Fault
	// bytesPerSecond is set by SetReadRate.
	bytesPerSecond atomic.Int64
}

type memoryObject struct {
	content          []byte
	modificationTime time.Time
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: map[string]memoryObject{}} }

// SetFault replaces the fault; nil removes it.
func (m *Memory) SetFault(fault Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// CopyObjects returns a copy of each object's content by key, whatever the fault.
func (m *Memory) CopyObjects() map[string][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	contents := make(map[string][]byte, len(m.objects))
	for key, object := range m.objects {
		contents[key] = bytes.Clone(object.content)
	}
	return contents
}

// ReplaceObjects replaces all objects, whatever the fault. Tests empty, restore or damage the store with it.
func (m *Memory) ReplaceObjects(contents map[string][]byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.objects)
	for key, content := range contents {
		m.objects[key] = memoryObject{bytes.Clone(content), time.Now()}
	}
}

func (m *Memory) runOperation(ctx context.Context, operation, key string, apply func()) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mutex.Lock()
	fault := m.fault
	m.mutex.Unlock()
	if fault != nil {
		if err := fault(ctx, operation, key); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	apply()
	return nil
}

func (m *Memory) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	content := make([]byte, size)
	if _, err := io.ReadFull(body, content); err != nil {
		return err
	}
	return m.runOperation(ctx, "put", key, func() { m.objects[key] = memoryObject{content, time.Now()} })
}

func (m *Memory) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var object memoryObject
	var exists bool
	if err := m.runOperation(ctx, "get", key, func() { object, exists = m.objects[key] }); err != nil {
		return nil, err
	}
	if !exists {
		return nil, fmt.Errorf("%w: %s", objectstore.ErrNotFound, key)
	}
	if length == objectstore.ToEnd {
		length = int64(len(object.content))
	}
	return io.NopCloser(throttledReader{ctx, io.NewSectionReader(bytes.NewReader(object.content), offset, length), m}), nil
}

// SetReadRate limits each response to bytesPerSecond; 0 removes the limit.
func (m *Memory) SetReadRate(bytesPerSecond int64) { m.bytesPerSecond.Store(bytesPerSecond) }

type throttledReader struct {
	ctx    context.Context
	source io.Reader
	store  *Memory
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	if bytesPerSecond := r.store.bytesPerSecond.Load(); bytesPerSecond > 0 {
		buffer = buffer[:min(int64(len(buffer)), bytesPerSecond)]
		if err := clock.Sleep(r.ctx, time.Duration(int64(len(buffer))*int64(time.Second)/bytesPerSecond)); err != nil {
			return 0, err
		}
	}
	return r.source.Read(buffer)
}

func (m *Memory) GetUncached(ctx context.Context, key string) (io.ReadCloser, error) {
	return m.Get(ctx, key, 0, objectstore.ToEnd)
}

func (m *Memory) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		var matches []objectstore.Object
		err := m.runOperation(ctx, "list", prefix, func() {
			for key, object := range m.objects {
				if strings.HasPrefix(key, prefix) && key > startAfter && !strings.Contains(key, "~") {
					matches = append(matches, objectstore.Object{Key: key, Size: int64(len(object.content)), ModificationTime: object.modificationTime})
				}
			}
		})
		if err != nil {
			yield(objectstore.Object{}, err)
			return
		}
		slices.SortFunc(matches, func(a, b objectstore.Object) int { return strings.Compare(a.Key, b.Key) })
		for _, object := range matches {
			if !yield(object, nil) {
				return
			}
		}
	}
}

// ListRemnants takes an object with a tilde in its key, which only SetObject and ReplaceObjects can create, for an unfinished upload.
func (m *Memory) ListRemnants(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var keys []string
		if err := m.runOperation(ctx, "list", prefix, func() { keys = slices.Collect(maps.Keys(m.objects)) }); err != nil {
			yield("", err)
		}
		for _, key := range keys {
			if objectKey, _, isUnfinished := strings.Cut(key, "~"); isUnfinished && strings.HasPrefix(key, prefix) && !yield(objectKey, nil) {
				return
			}
		}
	}
}

func (m *Memory) Erase(ctx context.Context, prefix string) error {
	return m.runOperation(ctx, "erase", prefix, func() {
		maps.DeleteFunc(m.objects, func(key string, _ memoryObject) bool { return strings.HasPrefix(key, prefix) })
	})
}

func (m *Memory) GetLockPeriod(context.Context) (time.Duration, error) { return m.LockPeriod, nil }

// SetObject is ReplaceObjects for one object.
func (m *Memory) SetObject(key string, content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.objects[key] = memoryObject{bytes.Clone(content), time.Now()}
}
