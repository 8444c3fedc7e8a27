package cli

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/inputfield"
)

func FuzzOutputHasNoControlCharacters(f *testing.F) {
	for _, text := range []string{"plain é 😀", "\x1b]0;title\a", "\u009b2J\x7f", "a\r\nb\tc", "\u202egpj.exe", "\U000e0001", "\xff\x9b"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var output, jsonOutput strings.Builder
		printer, jsonPrinter := NewPrinter(&output, &output, false), NewPrinter(&jsonOutput, io.Discard, true)
		printer.printLine("%s", text)
		printer.printTable([][]string{{text, text}})
		printer.printNote("%s", text)
		require.Equal(t, 3, strings.Count(output.String(), "\n"))
		message := printer.Finish(errors.New(text)).Error()

		validText := strings.ToValidUTF8(text, "")
		jsonPrinter.printJSON(validText)
		require.NoError(t, jsonPrinter.Finish(nil))
		var decoded string
		require.NoError(t, json.Unmarshal([]byte(jsonOutput.String()), &decoded))
		require.Equal(t, validText, decoded)

		printed := strings.ReplaceAll(output.String()+message+jsonOutput.String(), "\n", "")
		require.True(t, utf8.ValidString(printed))
		require.False(t, strings.ContainsFunc(printed, func(character rune) bool { return unicode.In(character, unicode.Cc, unicode.Bidi_Control) }))
	})
}

func TestParseParty(t *testing.T) {
	party, err := ParseParty(`id=tenant, "name=Lovelace, Ada",email=ada@example.com,role=Approver,order=2`)
	require.NoError(t, err)
	require.Equal(t, client.Party{ID: "tenant", Name: "Lovelace, Ada", Email: "ada@example.com", Role: client.RoleApprover, Order: 2}, party)
	for text, expected := range map[string]string{
		"": "KEY=VALUE", "ada@example.com": "KEY=VALUE", "id=x": "no email", "mail=a@example.com": `key "mail"`, "order=0": "order", "role=notary": "notary",
	} {
		_, err := ParseParty(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestParsePartyDropsNoInput(t *testing.T) {
	for _, text := range []string{"email=Ada <ada@example.com>", "email=Ada <ada@example.com>,name=Ada\n"} {
		party, err := ParseParty(text)
		require.NoError(t, err)
		require.Equal(t, client.Party{Name: "Ada", Email: "ada@example.com"}, party)
	}
	for text, expected := range map[string]string{"email=bob@example.com\nrole=cc": "several lines", "name=Bob,email=Ada <ada@example.com>": `the name "Ada"`} {
		_, err := ParseParty(text)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzFlagValues(f *testing.F) {
	for _, text := range []string{"id=a,email=a@example.com,order=2", `"Ada, L." <ada@example.com>`, "2030-01-31 17:00+01:00"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParseParty(text) // Must not panic.
		if _, email, err := inputfield.ParseAddress(text); err == nil {
			require.Equal(t, 1, strings.Count(email, "@"))
			require.False(t, strings.ContainsAny(email, " ,;<>\n"))
		}
		if instant, err := inputfield.ParseTime(text); err == nil {
			require.Positive(t, instant.Unix())
		}
	})
}

// A changed key would make the rerun of an earlier bulk send create every envelope again.
func TestDerivedBulkKeyIsStable(t *testing.T) {
	request := client.CreateRequest{Title: "Policy", Documents: []client.File{client.NewFile("any name", []byte("content"))}}
	require.Equal(t, "bulk-send-2bdb2cb07f210cd742e0e8ac9fb00371", deriveBulkKey(request))
}

func TestCreateFileLeavesNothingAfterAnError(t *testing.T) {
	directory := t.TempDir()
	require.ErrorIs(t, createFile(filepath.Join(directory, "export.zip"), func(output io.Writer) error {
		_, err := io.WriteString(output, "partial")
		return errors.Join(err, io.ErrUnexpectedEOF)
	}), io.ErrUnexpectedEOF)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestCompletionsOmitShellSyntax(t *testing.T) {
	require.Empty(t, appendCompletion(nil, "", "p$(id)1", ""))
	require.Equal(t, []string{"p1\ta\\nb"}, appendCompletion(nil, "p", "p1", "a\nb"))
}
