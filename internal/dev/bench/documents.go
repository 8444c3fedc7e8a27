package bench

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"sync"
	"sync/atomic"

	"serafin.example/store/client"
)

// minFileSize is one cipher block, which makes every file of a run distinct.
const minFileSize = aes.BlockSize

// hashBuffers are small enough to stay in the CPU's cache between the cipher and the hash.
var hashBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// fileFactory makes files that are incompressible and occupy no memory: each consists of its own ranges
// of an AES-CTR key stream.
type fileFactory struct {
	block       cipher.Block
	fileSize    int64
	streamCount atomic.Uint64
}

// newFileFactory returns a factory whose sequence of contents depends only on seed.
func newFileFactory(seed string, fileSize int64) *fileFactory {
	key := sha256.Sum256([]byte(seed))
	block, _ := aes.NewCipher(key[:aes.BlockSize]) // The key length is valid.
	return &fileFactory{block: block, fileSize: fileSize}
}

// document is a file with the hash state after its last byte. The zero value is an empty document.
type document struct {
	client.File
	hashState hash.Cloner
}

func (f *fileFactory) newFile(name string) client.File { return f.newDocument(name, f.fileSize).File }

func (f *fileFactory) newDocument(name string, size int64) document {
	return f.extendDocument(document{File: client.File{Name: name}}, size)
}

// extendDocument returns base followed by appendedSize new bytes. It hashes only those.
func (f *fileFactory) extendDocument(base document, appendedSize int64) document {
	content := &keyStream{prefix: base.Content, prefixSize: base.Size, block: f.block, streamIndex: f.streamCount.Add(1)}
	extended := document{File: client.File{Name: base.Name, Content: content, Size: base.Size + appendedSize}}
	if base.hashState == nil {
		extended.hashState = sha256.New().(hash.Cloner)
	} else {
		extended.hashState, _ = base.hashState.Clone() // SHA-256 can always be cloned.
	}
	buffer := hashBuffers.Get().(*[32 << 10]byte)
	defer hashBuffers.Put(buffer)
	_, _ = io.CopyBuffer(extended.hashState, io.NewSectionReader(content, base.Size, appendedSize), buffer[:]) // keyStream never fails.
	extended.SHA256 = client.Hash(extended.hashState.Sum(buffer[:0]))
	return extended
}

// keyStream is the first prefixSize bytes of prefix, followed by an endless key stream.
type keyStream struct {
	prefix      io.ReaderAt
	prefixSize  int64
	block       cipher.Block
	streamIndex uint64
}

func (s *keyStream) ReadAt(buffer []byte, offset int64) (int, error) {
	length := len(buffer)
	if prefixLength := min(s.prefixSize-offset, int64(length)); prefixLength > 0 {
		_, _ = s.prefix.ReadAt(buffer[:prefixLength], offset) // prefix is another keyStream.
		buffer, offset = buffer[prefixLength:], offset+prefixLength
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:8], s.streamIndex)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.block, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	clear(buffer)
	stream.XORKeyStream(buffer, buffer)
	return length, nil
}
