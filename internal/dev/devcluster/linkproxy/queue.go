package linkproxy

import "sync"

// fifo is a queue. Its zero value is empty.
type fifo[T any] struct {
	elements  []T
	headIndex int
}

func (f *fifo[T]) getLength() int { return len(f.elements) - f.headIndex }

func (f *fifo[T]) getFirst() T { return f.elements[f.headIndex] }

func (f *fifo[T]) getLast() T { return f.elements[len(f.elements)-1] }

func (f *fifo[T]) pushBack(element T) { f.elements = append(f.elements, element) }

func (f *fifo[T]) popFront() T {
	first := f.getFirst()
	f.headIndex++
	if length := f.getLength(); f.headIndex >= length {
		copy(f.elements, f.elements[f.headIndex:])
		clear(f.elements[length:])
		f.elements, f.headIndex = f.elements[:length], 0
	}
	return first
}

// blockSize is also the largest read or write, which limits the time for which one stream occupies a loop.
const blockSize = 64 << 10

type block struct {
	start, end int
	data       *[blockSize]byte
}

var blockPool = sync.Pool{New: func() any { return &block{data: new([blockSize]byte)} }}

// byteQueue is a queue of bytes in pooled blocks. It holds no block while it is empty.
type byteQueue struct {
	blocks fifo[*block]
	length int
}

// appendFrom passes at most limit bytes of free space to read. It returns the size of that space, and the results of read.
func (q *byteQueue) appendFrom(limit int, read func([]byte) (int, error)) (capacity, count int, err error) {
	needsBlock := q.length == 0 || q.blocks.getLast().end == blockSize
	var last *block
	if needsBlock {
		last = blockPool.Get().(*block)
		last.start, last.end = 0, 0
	} else {
		last = q.blocks.getLast()
	}
	capacity = min(limit, blockSize-last.end)
	count, err = read(last.data[last.end:][:capacity])
	count = max(count, 0)
	last.end += count
	q.length += count
	if needsBlock && count > 0 {
		q.blocks.pushBack(last)
	} else if needsBlock {
		blockPool.Put(last)
	}
	return capacity, count, err
}

// peekBytes returns a contiguous prefix of at most limit bytes. The queue must not be empty.
func (q *byteQueue) peekBytes(limit int) []byte {
	first := q.blocks.getFirst()
	return first.data[first.start:min(first.end, first.start+limit)]
}

func (q *byteQueue) discardBytes(count int) {
	q.length -= count
	for count > 0 {
		first := q.blocks.getFirst()
		step := min(count, first.end-first.start)
		count -= step
		if first.start += step; first.start == first.end {
			blockPool.Put(q.blocks.popFront())
		}
	}
}
