package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindPreference(t *testing.T) {
	for list, expected := range map[string]string{
		"":                                "",
		"return":                          "",
		"return=representation":           "representation",
		"RETURN \t= representation ; a=b": "representation",
		"return=Representation":           "Representation",
		`return="repre\sentation"`:        "representation",
		"respond-async,, wait=5, return=representation": "representation",
		"return=minimal, return=representation":         "minimal",
		"wait=5; return=representation":                 "",
		`a="\", return=minimal", return=representation`: "representation",
		`a="unterminated, return=representation`:        "",
		"x-return=representation":                       "",
	} {
		require.Equal(t, expected, findPreference(list, "return"), list)
	}
}
