package pack

// This prototype gives an upper bound for direct writes. It is unsafe: reads from its ring buffer miss damage to the pack.

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/scratch"
)

type ringRecord struct {
	data     []byte
	position int64
}

var (
	ring             []byte
	ringPosition     atomic.Int64
	ringRecords      sync.Map
	directDescriptor int
	directPack       packID
)

func (w *logWriter) writeDirect(records []*logRecord) (endOffset int64, err error) {
	var length int64
	for _, record := range records {
		length += record.getRecordLength()
	}
	if !scratch.Direct || w.syncedLength == 0 || length < 128<<10 {
		return w.writeRecords(records)
	}
	if ring == nil {
		size := 1536 << 20
		if scratch.SmallRing {
			size = 512 << 20
		}
		if ring, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err != nil {
			return 0, err
		}
		_ = unix.Madvise(ring, unix.MADV_HUGEPAGE)
	}
	if directPack != w.id {
		if directPack = w.id; directDescriptor > 0 {
			_ = unix.Close(directDescriptor)
		}
		if directDescriptor, err = unix.Open(w.file.path, unix.O_WRONLY|unix.O_DIRECT, 0); err != nil {
			return 0, err
		}
	}
	padded, start, ringLength := (length+4095)&^4095, (w.syncedLength+4095)&^4095, int64(len(ring))
	if rest := ringLength - ringPosition.Load()%ringLength; rest < padded {
		ringPosition.Add(rest)
	}
	position := ringPosition.Add(padded) - padded
	buffer := ring[position%ringLength:][:0]
	for _, record := range records {
		first := len(buffer)
		record.location, record.syncedLength = location{w.id, uint32(start) + uint32(first)}, uint32(w.syncedLength)
		buffer = record.appendEncoding(buffer)
		ringRecords.Store(record.location, ringRecord{buffer[first:], position})
	}
	clear(buffer[length:padded])
	_, err = unix.Pwrite(directDescriptor, buffer[:padded], start)
	return start + padded, err
}

func findRingRecord(l location) []byte {
	if found, isFound := ringRecords.Load(l); isFound && ringPosition.Load()-found.(ringRecord).position < int64(len(ring))*3/4 {
		return found.(ringRecord).data
	}
	return nil
}
