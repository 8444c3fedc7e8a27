package bundle

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

func newBytes(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func describeBytes(content []byte) Content {
	return Content{sha256.Sum256(content), int64(len(content))}
}

func newSource(contents ...[]byte) Source {
	source := Source{Header: Header{EnvelopeKey: ids.EnvelopeKey{1}, Version: 3, StepHash: ids.Hash{2}, Record: []byte("steps")}}
	for _, content := range contents {
		source.Files = append(source.Files, describeBytes(content))
	}
	source.Open = func(_ context.Context, file Content) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(contents[slices.Index(source.Files, file)])), nil
	}
	return source
}

func buildBytes(t testing.TB, source Source) (*Bundle, []byte) {
	built, err := Build(t.Context(), source)
	require.NoError(t, err)
	defer built.Close()
	encoded, err := io.ReadAll(built.NewReader())
	require.NoError(t, err)
	return built, encoded
}

func readFile(encoded []byte, file File, offset, length int64) ([]byte, error) {
	reader, err := OpenFile(context.Background(), func(_ context.Context, offset, length int64) (io.ReadCloser, error) {
		return io.NopCloser(io.NewSectionReader(bytes.NewReader(encoded), offset, length)), nil
	}, file, offset, length)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestPrefixesTakeNoSpaceAndEveryRangeIsExact(t *testing.T) {
	final, image := newBytes(1, maxSpoolMemorySize+blockSize+7), newBytes(2, blockSize)
	contents := [][]byte{final[:blockSize-1], final[:blockSize], image, final, final[:blockSize+1], {}, image[:1], final}
	source := newSource(contents...)
	source.SpoolDirectory = t.TempDir()
	built, encoded := buildBytes(t, source)
	require.Less(t, len(encoded), len(final)+len(image)+600)
	require.Equal(t, describeBytes(encoded), Content{built.Name.Hash, built.Size})
	spooled, err := os.ReadDir(source.SpoolDirectory)
	require.NoError(t, err)
	require.Empty(t, spooled)

	var roots []Content
	manifest, err := Verify(bytes.NewReader(encoded), built.Name, func(_ File, reader io.Reader) error {
		content, err := io.ReadAll(reader)
		roots = append(roots, describeBytes(content))
		return err
	})
	require.NoError(t, err)
	require.Equal(t, built.Manifest, *manifest)
	require.Equal(t, []Content{describeBytes(final), describeBytes(image)}, roots)

	table, err := ParseFileTable(built.Files.Marshal())
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	for _, content := range contents {
		file, isFound := table.Find(sha256.Sum256(content))
		require.True(t, isFound)
		for start, end, count := int64(0), file.Size, 0; count < 8; count++ {
			actual, err := readFile(encoded, file, start, end-start)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[start:end], actual), "bytes %d to %d of %d", start, end, file.Size)
			end = random.Int64N(file.Size + 1)
			start = random.Int64N(end + 1)
		}
		_, err = readFile(encoded, file, 1, file.Size)
		require.ErrorContains(t, err, "exceed")
	}
}

func TestFormatIsStableAndIndependentOfTheFileOrder(t *testing.T) {
	first, second := newBytes(1, 100), newBytes(2, 100)
	for _, source := range []Source{newSource(first, second, first[:10]), newSource(first[:10], second, first)} {
		built, _ := buildBytes(t, source)
		require.Equal(t, "060fc98967d02afa747069442f0335e95aae7ded747d98387e7e0aa4cd7b2de2", built.Name.Hash.String())
	}
}

func TestExternalRootIsOmittedUnlessItIsAPrefix(t *testing.T) {
	signed, attachment := newBytes(1, 5000), newBytes(2, 9000)
	source := newSource(signed[:4000], signed, attachment)
	source.IsExternal = func(file Content) bool { return file.Size != 5000 }
	built, encoded := buildBytes(t, source)
	require.Less(t, len(encoded), 5500)
	table, err := ParseFileTable(built.Files.Marshal())
	require.NoError(t, err)
	require.Equal(t, built.Files, table)
	for _, file := range table {
		_, err := readFile(encoded, file, 0, -1)
		require.Equal(t, file.Size == 9000, err != nil, "size %d: %v", file.Size, err)
	}
	_, err = Verify(bytes.NewReader(encoded), built.Name, nil)
	require.NoError(t, err)
}

func TestBuildRefusesWrongBytes(t *testing.T) {
	content := newBytes(1, 100)
	source := newSource(content)
	content[50]++
	_, err := Build(t.Context(), source)
	require.ErrorContains(t, err, "another SHA-256")
}

func TestEveryFlipAndTruncationIsDamage(t *testing.T) {
	content := newBytes(1, 60)
	built, encoded := buildBytes(t, newSource(content, content[:20]))
	_, swapped := buildBytes(t, newSource(newBytes(2, 60), newBytes(2, 20)))
	versions := [][]byte{swapped, append(slices.Clone(encoded), 0)}
	for index := range encoded {
		flipped := slices.Clone(encoded)
		flipped[index] ^= 1
		versions = append(versions, flipped, encoded[:index])
	}
	for _, damaged := range versions {
		_, err := Verify(bytes.NewReader(damaged), built.Name, nil)
		require.ErrorIs(t, err, ErrDamaged)
		_, err = VerifyWithoutRecord(bytes.NewReader(damaged), built.Name)
		require.ErrorIs(t, err, ErrDamaged)
		if actual, err := readFile(damaged, built.Files[1], 5, 10); err == nil {
			require.Equal(t, content[5:15], actual)
		} else {
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

func TestBrokenConnectionIsNoDamage(t *testing.T) {
	built, encoded := buildBytes(t, newSource(newBytes(1, 60)))
	for index := range encoded {
		_, err := Verify(io.MultiReader(bytes.NewReader(encoded[:index]), iotest.ErrReader(io.ErrUnexpectedEOF)), built.Name, nil)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.NotErrorIs(t, err, ErrDamaged)
		_, err = VerifyWithoutRecord(io.MultiReader(bytes.NewReader(encoded[:index]), iotest.ErrReader(io.ErrUnexpectedEOF)), built.Name)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.NotErrorIs(t, err, ErrDamaged)
	}
}

func TestVerificationWithoutTheRecordDoesNotAllocateIt(t *testing.T) {
	for _, recordSize := range []int{0, 1, 150, 256, 32 << 20} {
		source := newSource(newBytes(1, 60))
		source.Record = newBytes(2, recordSize)
		built, encoded := buildBytes(t, source)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		manifest, err := VerifyWithoutRecord(bytes.NewReader(encoded), built.Name)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		built.Record = nil
		require.Equal(t, built.Manifest, *manifest)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8<<20))
	}
}

func TestWholeReadChecksTheHashBeforeTheLastBlock(t *testing.T) {
	built, encoded := buildBytes(t, newSource(newBytes(1, blockSize+1)))
	file := built.Files[0]
	file.Hash[0]++
	actual, err := readFile(encoded, file, 0, -1)
	require.ErrorIs(t, err, ErrDamaged)
	require.Len(t, actual, blockSize)
}

func TestLaterFormatVersionIsNoDamage(t *testing.T) {
	_, encoded := buildBytes(t, newSource())
	encoded = encoded[:len(encoded)-checksumSize]
	binary.BigEndian.PutUint32(encoded[len(magic):], formatVersion+1)
	_, err := ReadManifest(bytes.NewReader(binary.BigEndian.AppendUint64(encoded, xxh3.Hash(encoded))))
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

// FuzzVerify gives each manifest a valid checksum, so that the input reaches the decoder.
func FuzzVerify(f *testing.F) {
	content := newBytes(1, 60)
	built, encoded := buildBytes(f, newSource(content, content[:20], newBytes(2, 5)))
	dataOffset := built.Files[0].Offset
	f.Add(encoded[preambleSize:dataOffset-checksumSize], encoded[dataOffset:])
	f.Fuzz(func(t *testing.T, body, roots []byte) {
		input := append(binary.BigEndian.AppendUint32(slices.Clone(encoded[:preambleSize-4]), uint32(len(body))), body...)
		input = append(binary.BigEndian.AppendUint64(input, xxh3.Hash(input)), roots...)
		_, err := Verify(bytes.NewReader(input), built.Name, nil)
		require.Equal(t, bytes.Equal(input, encoded), err == nil)
		manifest, err := ReadManifest(bytes.NewReader(input))
		if err != nil {
			return
		}
		table, err := ParseFileTable(manifest.Files.Marshal())
		require.NoError(t, err)
		require.Equal(t, manifest.Files, table)
		for _, file := range table {
			if actual, err := readFile(input, file, 0, -1); err == nil && file.Size > 0 {
				require.Equal(t, file.Content, describeBytes(actual))
			}
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add(Name{Version: 12, Hash: ids.Hash{0xab}}.String())
	f.Add("0" + Name{Version: 12}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if name, err := ParseName(text); err == nil {
			require.Equal(t, text, name.String())
		}
	})
}
