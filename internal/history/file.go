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
	// Base, unless it is zero, is a prefix that requests omit.
	Base client.BaseFile `json:",omitzero"`
}

// NewFile returns a file with new content.
func NewFile(size int) File { return File{Seed: rand.Uint64()}.AppendBytes(size) }

// AppendBytes returns the file that consists of f and count more bytes.
func (f File) AppendBytes(count int) File {
	file := File{Seed: f.Seed, Size: f.Size + count}
	file.Hash = sha256.Sum256(file.GetContent())
	return file
}

// OmitBase returns f as a file whose requests carry only the bytes after base.
func (f File) OmitBase(base File) File {
	f.Base = client.BaseFile{SHA256: base.Hash, Size: int64(base.Size)}
	return f
}

// getSentName returns the hash, followed by separator and the hash of an omitted base.
func (f File) getSentName(separator string) string {
	if f.Base.Size == 0 {
		return f.Hash.String()
	}
	return f.Hash.String() + separator + f.Base.SHA256.String()
}

// GetContent returns the bytes of the file.
func (f File) GetContent() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], f.Seed)
	content := make([]byte, f.Size)
	_, _ = rand.NewChaCha8(seed).Read(content) // Never fails.
	return content
}
