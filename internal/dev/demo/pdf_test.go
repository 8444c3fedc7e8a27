package demo

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPDFOffsetsAndLengthsAreExact(t *testing.T) {
	document := string(buildPDF("Lease (draft)", `C:\path`))
	parseInteger := func(text string) int {
		value, err := strconv.Atoi(text)
		require.NoError(t, err)
		return value
	}

	tableOffset := parseInteger(regexp.MustCompile(`startxref\n(\d+)\n%%EOF\n$`).FindStringSubmatch(document)[1])
	require.True(t, strings.HasPrefix(document[tableOffset:], "xref\n0 6\n"))
	entries := regexp.MustCompile(`(\d{10}) 00000 n \n`).FindAllStringSubmatch(document, -1)
	require.Len(t, entries, 5)
	for index, entry := range entries {
		require.True(t, strings.HasPrefix(document[parseInteger(entry[1]):], fmt.Sprintf("%d 0 obj\n", index+1)))
	}
	stream := regexp.MustCompile(`/Length (\d+) >>\nstream\n(.*)\nendstream`).FindStringSubmatch(document)
	require.Len(t, stream[2], parseInteger(stream[1]))
	require.Contains(t, stream[2], `(Lease \(draft\)) Tj T* (C:\\path) Tj`)
}
