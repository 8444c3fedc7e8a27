package history

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"serafin.example/store/client"
)

// File describes pseudorandom content, which is generated again when it is needed.
type File struct {
	Hash client.Hash
	Seed uint64
	Size int
}

// NewFile returns a file with new content.
func NewFile(size int) File {
	file := File{Seed: rand.Uint64(), Size: size}
	file.Hash = sha256.Sum256(file.GetContent())
	return file
}

// GetContent returns the bytes of the file.
func (f File) GetContent() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], f.Seed)
	content := make([]byte, f.Size)
	_, _ = rand.NewChaCha8(seed).Read(content) // Never fails.
	return content
}

// AppendBytes returns a file that starts with f and has byteCount further bytes.
func (f File) AppendBytes(byteCount int) File {
	f.Size += byteCount
	f.Hash = sha256.Sum256(f.GetContent())
	return f
}
