package ids

import (
	"encoding/binary"
	"fmt"
)

// FileForm says which bytes of a file a message or a copy holds. The zero value is the whole file.
// A derived form holds only the bytes that follow a shorter file of the same tenant, the base.
type FileForm struct {
	BaseHash Hash
	// BaseSize is positive in a derived form.
	BaseSize int64
}

const (
	baseSizeLength = 8
	// MaxFileFormLength is the length of an encoded derived form.
	MaxFileFormLength = baseSizeLength + len(Hash{})
)

// IsDerived reports whether the form has a base.
func (f FileForm) IsDerived() bool { return f.BaseSize > 0 }

// GetBase returns the base of the derived file with the given key.
func (f FileForm) GetBase(key FileKey) FileInfo {
	return FileInfo{Key: NewFileKey(key.GetTenant(), f.BaseHash), Size: f.BaseSize}
}

// AppendFileForm encodes BaseSize, followed by BaseHash if the form is derived.
func AppendFileForm(buffer []byte, form FileForm) []byte {
	if buffer = binary.BigEndian.AppendUint64(buffer, uint64(form.BaseSize)); !form.IsDerived() {
		return buffer
	}
	return append(buffer, form.BaseHash[:]...)
}

// CutFileForm decodes the output of AppendFileForm from the start of data.
func CutFileForm(data []byte) (form FileForm, rest []byte, err error) {
	if len(data) >= baseSizeLength {
		switch size := int64(binary.BigEndian.Uint64(data)); {
		case size == 0:
			return FileForm{}, data[baseSizeLength:], nil
		case size > 0 && len(data) >= MaxFileFormLength:
			return FileForm{BaseHash: Hash(data[baseSizeLength:]), BaseSize: size}, data[MaxFileFormLength:], nil
		}
	}
	return FileForm{}, nil, fmt.Errorf("file form %.40x is truncated or has a negative base size", data)
}
