package objectstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const validCredentials = `{"endpoint": "https://s3.example.com:9000/",
 "access_key_id": "id", "secret_access_key": "hunter2"}`

func TestCredentialsAsEditorsSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validCredentials)
	require.NoError(t, err)
	for _, content := range []string{validCredentials, "\ufeff" + validCredentials, strings.ReplaceAll(validCredentials+"\n", "\n", "\r\n"), utf16} {
		credentials, endpoint, err := parseCredentials([]byte(content))
		require.NoError(t, err)
		require.Equal(t, []string{"hunter2", "s3.example.com:9000"}, []string{credentials.SecretAccessKey, endpoint.Host})
	}
}

func TestInvalidCredentialsRevealNoSecret(t *testing.T) {
	for replacement, expected := range map[[2]string]string{
		{"https://", ""}: "endpoint must be", {"9000/", "9000/bucket"}: "endpoint must be", {"//", "//id:hunter2@"}: "endpoint must be",
		{`"id"`, `""`}: "are required", {"access_key_id", "key"}: `unknown field "key"`, {"}", "} {}"}: "text follows", {`"hunter2"`, "hunter2"}: "expected a JSON object",
	} {
		_, _, err := parseCredentials([]byte(strings.Replace(validCredentials, replacement[0], replacement[1], 1)))
		require.ErrorContains(t, err, expected, replacement)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func FuzzParseCredentials(f *testing.F) {
	f.Add([]byte(validCredentials))
	f.Fuzz(func(t *testing.T, content []byte) {
		if credentials, endpoint, err := parseCredentials(content); err == nil {
			require.NotContains(t, []string{credentials.AccessKeyID, credentials.SecretAccessKey, endpoint.Host}, "")
		}
	})
}
