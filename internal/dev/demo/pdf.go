package demo

import (
	"bytes"
	"fmt"
	"strings"
)

var pdfStringEscaper = strings.NewReplacer(`\`, `\\`, `(`, `\(`, `)`, `\)`)

// buildPDF returns a one-page PDF 1.4 document with the given lines of ASCII text.
func buildPDF(lines ...string) []byte {
	content := "BT /F1 14 Tf 20 TL 72 720 Td"
	for _, line := range lines {
		content += " (" + pdfStringEscaper.Replace(line) + ") Tj T*"
	}
	content += " ET"
	objects := []string{
		"<< /Type /Catalog /Pages 2 0 R >>",
		"<< /Type /Pages /Kids [3 0 R] /Count 1 >>",
		"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Contents 4 0 R /Resources << /Font << /F1 5 0 R >> >> >>",
		fmt.Sprintf("<< /Length %d >>\nstream\n%s\nendstream", len(content), content),
		"<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica >>",
	}
	document := bytes.NewBufferString("%PDF-1.4\n")
	crossReferences := fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for index, object := range objects {
		crossReferences += fmt.Sprintf("%010d 00000 n \n", document.Len())
		fmt.Fprintf(document, "%d 0 obj\n%s\nendobj\n", index+1, object)
	}
	fmt.Fprintf(document, "%strailer\n<< /Size %d /Root 1 0 R >>\nstartxref\n%d\n%%%%EOF\n", crossReferences, len(objects)+1, document.Len())
	return document.Bytes()
}
