package export

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// rawEntry is written to a ZIP file without any check.
type rawEntry struct {
	zip.FileHeader
	data []byte
}

func newRawEntry(path, content string) *rawEntry {
	size := uint64(len(content))
	return &rawEntry{zip.FileHeader{Name: path, CRC32: crc32.ChecksumIEEE([]byte(content)), CompressedSize64: size, UncompressedSize64: size}, []byte(content)}
}

// repackExport returns a sealed export in which changeDocument has changed the document's entry.
func repackExport(t *testing.T, changeDocument func(*rawEntry), addedEntries ...*rawEntry) []byte {
	var listed []*rawEntry
	for _, entry := range buildExport(t, newKey(1), true) {
		if listed = append(listed, newRawEntry(entry.path, entry.content)); entry.path == documentPath {
			changeDocument(listed[len(listed)-1])
		}
	}
	return encodeRawZIP(t, append(listed, addedEntries...)...)
}

func encodeRawZIP(t *testing.T, listed ...*rawEntry) []byte {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	for _, entry := range listed {
		entry.CompressedSize64 = uint64(len(entry.data))
		destination, err := writer.CreateRaw(&entry.FileHeader)
		require.NoError(t, err)
		_, err = destination.Write(entry.data)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func encodeBinary(t *testing.T, values ...any) (data []byte) {
	for _, value := range values {
		var err error
		data, err = binary.Append(data, binary.LittleEndian, value)
		require.NoError(t, err)
	}
	return data
}

func TestAmbiguousZIPFilesFail(t *testing.T) {
	keepEntry := func(*rawEntry) {}
	original := repackExport(t, keepEntry)
	localOffset, centralOffset, endOffset := bytes.Index(original, []byte(documentPath))-30, bytes.LastIndex(original, []byte(documentPath))-46, len(original)-22
	patchBytes := func(data []byte, offset int, value any) []byte {
		patched := slices.Clone(data)
		copy(patched[offset:], encodeBinary(t, value))
		return patched
	}
	unicodePath := encodeBinary(t, uint16(0x7075), uint16(6), uint8(1), crc32.ChecksumIEEE([]byte(documentPath)), []byte("x"))
	renamed := repackExport(t, func(entry *rawEntry) { entry.Extra = unicodePath })
	directory := newRawEntry("files", "forged")
	directory.SetMode(fs.ModeDir)
	forged := encodeRawZIP(t, newRawEntry(documentPath, "forged"))
	directoryOffset := bytes.Index(original, []byte("PK\x01\x02"))
	lastEntry := newRawEntry(filesDirectory, "")
	lastEntry.Extra = encodeBinary(t, uint16(0x000a), uint16(20), uint32(0x07064b50), [16]byte{})

	for name, data := range map[string][]byte{
		"directory with content":        repackExport(t, keepEntry, directory),
		"final slash with content":      bytes.ReplaceAll(repackExport(t, keepEntry, newRawEntry("files#", "forged")), []byte("files#"), []byte("files/")),
		"Unicode path":                  renamed,
		"central Unicode path":          patchBytes(renamed, bytes.Index(renamed, unicodePath), uint16(0x5455)),
		"local Unicode path":            patchBytes(renamed, bytes.LastIndex(renamed, unicodePath), uint16(0x5455)),
		"prepended archive":             slices.Concat(forged, original),
		"appended entry":                slices.Concat(original, forged[:len(forged)-22]),
		"archive comment":               append(patchBytes(original, endOffset+20, uint16(1)), 'x'),
		"entry outside the directory":   patchBytes(slices.Insert(slices.Clone(original), directoryOffset, forged...), endOffset+len(forged)+16, uint32(directoryOffset+len(forged))),
		"local flags":                   patchBytes(original, localOffset+6, uint16(8)),
		"local method":                  patchBytes(original, localOffset+8, zip.Deflate),
		"local checksum":                patchBytes(original, localOffset+14, uint32(1)),
		"local compressed size":         patchBytes(original, localOffset+18, uint32(1)),
		"local size":                    patchBytes(original, localOffset+22, uint32(1)),
		"local name":                    patchBytes(original, localOffset+30, []byte("files/002")),
		"entry on another disk":         patchBytes(original, centralOffset+34, uint16(1)),
		"directory on another disk":     patchBytes(original, endOffset+6, uint16(1)),
		"lower entry count of the disk": patchBytes(original, endOffset+8, uint16(3)),
		"locator in a central header":   repackExport(t, keepEntry, lastEntry),
		"entry comment":                 repackExport(t, func(entry *rawEntry) { entry.Comment = "void" }),
		"encryption flag":               repackExport(t, func(entry *rawEntry) { entry.Flags = 1 }),
		"unsupported version":           repackExport(t, func(entry *rawEntry) { entry.ReaderVersion = 99 }),
		"VMS format":                    repackExport(t, func(entry *rawEntry) { entry.ReaderVersion = 2<<8 | 20 }),
		"zero checksum":                 repackExport(t, func(entry *rawEntry) { entry.CRC32 = 0 }),
		"volume label":                  repackExport(t, func(entry *rawEntry) { entry.ExternalAttrs = 8 }),
		"symbolic link of BeOS":         repackExport(t, func(entry *rawEntry) { entry.CreatorVersion, entry.ExternalAttrs = 16<<8, 0o120777<<16 }),
		"NTFS stream name":              repackExport(t, func(entry *rawEntry) { entry.Name += ":stream" }),
		"other name":                    repackExport(t, func(entry *rawEntry) { entry.Name = "files/001-unsigned draft.html" }),
		"data after the Deflate stream": repackExport(t, func(entry *rawEntry) {
			size := uint16(len(entry.data))
			entry.Method, entry.data = zip.Deflate, encodeBinary(t, uint8(1), size, ^size, entry.data, forged)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			_, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
			require.NoError(t, err, "archive/zip accepts the file")
			_, err = verifyZIP(t, data, newKeySet(newKey(1)))
			require.Error(t, err)
		})
	}
	for _, data := range [][]byte{original, repackExport(t, keepEntry, newRawEntry(filesDirectory, ""))} {
		_, err := verifyZIP(t, data, newKeySet(newKey(1)))
		require.NoError(t, err)
	}
}

func TestDescriptorInsideStoredContent(t *testing.T) {
	const bufferSize = 64 << 10
	for prefixSize := bufferSize - 20; prefixSize <= bufferSize+1; prefixSize++ {
		prefix := bytes.Repeat([]byte("P"), prefixSize)
		for fields, isAmbiguous := range map[[3]uint32]bool{{crc32.ChecksumIEEE(prefix)}: true, {1, uint32(prefixSize)}: true, {1, 2, 3}: false} {
			entry := newRawEntry(documentPath, string(encodeBinary(t, prefix, []byte("PK\x07\x08"), fields)))
			entry.Flags = 8
			data := encodeRawZIP(t, entry)
			listed, err := listZIP(bytes.NewReader(data), int64(len(data)))
			require.NoError(t, err)
			content, err := listed.takeFile(documentPath, maxSmallFileSize)
			if isAmbiguous {
				require.ErrorContains(t, err, "data descriptor")
			} else {
				require.NoError(t, err)
				require.Equal(t, entry.data, content)
			}
		}
	}
}

// A party's attachment can imitate a data descriptor and further entries, so no entry may end only by a search for one.
func TestExportedEntriesMarkTheirOwnEnd(t *testing.T) {
	data := encodeExport(t, newKey(1), true)
	_, err := verifyZIP(t, data, newKeySet(newKey(1)))
	require.NoError(t, err)
	reader, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	for _, file := range reader.File {
		offset, err := file.DataOffset()
		require.NoError(t, err)
		size, err := io.Copy(io.Discard, flate.NewReader(bytes.NewReader(data[offset:])))
		require.NoError(t, err)
		require.EqualValues(t, file.UncompressedSize64, size)
	}
}

// The export has a name that is not ASCII, and a document that is itself a ZIP file with a data descriptor.
func TestReleasedExportVerifies(t *testing.T) {
	data, err := os.ReadFile("testdata/keys-05315de.json")
	require.NoError(t, err)
	keys, err := client.ParseKeySet(data)
	require.NoError(t, err)
	report, err := VerifyExport(t.Context(), "testdata/export-05315de.zip", keys)
	require.NoError(t, err)
	require.Len(t, report.Files, 3)
}

// sparseWriter leaves a hole for each write of zeros.
type sparseWriter struct{ *os.File }

func (w sparseWriter) Write(data []byte) (int, error) {
	if bytes.Count(data, []byte{0}) < len(data) {
		return w.File.Write(data)
	}
	_, err := w.Seek(int64(len(data)), io.SeekCurrent)
	return len(data), err
}

func TestLayoutBeyond4GiB(t *testing.T) {
	const entrySize = 2 << 30
	file, err := os.Create(filepath.Join(t.TempDir(), "export.zip"))
	require.NoError(t, err)
	defer file.Close()
	writer, zeros := zip.NewWriter(sparseWriter{file}), make([]byte, 1<<20)
	for _, name := range []string{"first", "second", "third"} {
		entry, err := writer.CreateRaw(&zip.FileHeader{Name: name, Flags: 8, CompressedSize64: entrySize, UncompressedSize64: entrySize})
		require.NoError(t, err)
		for range entrySize / len(zeros) {
			_, err := entry.Write(zeros)
			require.NoError(t, err)
		}
	}
	require.NoError(t, writer.Close())
	listed, closer, err := openEntries(file.Name())
	require.NoError(t, err)
	require.NoError(t, closer.Close())
	require.Len(t, listed, 3)
}
