package export

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// verifyWithMember verifies a sealed export whose record has member before the first occurrence of nextMember.
func verifyWithMember(t *testing.T, member, nextMember string) error {
	listed := buildExport(t, newKey(1), true)
	require.Contains(t, listed[1].content, nextMember)
	listed[1].content = strings.Replace(listed[1].content, nextMember, member+","+nextMember, 1)
	_, err := verifyZIP(t, encodeZIP(t, listed), newKeySet(newKey(1)))
	return err
}

func TestUnsealedMembersFail(t *testing.T) {
	require.ErrorContains(t, verifyWithMember(t, `"Email": "other@example.com"`, `"status": "signed"`), `unknown object member name "Email"`)
	require.ErrorContains(t, verifyWithMember(t, `"note": "draft"`, `"sha256"`), `unknown object member name "note"`)
	for _, name := range []string{"Title", "externalId", "\u017fteps"} {
		require.ErrorContains(t, verifyWithMember(t, `"`+name+`": "forged"`, `"id": "e1"`), "another spelling")
	}
	require.NoError(t, verifyWithMember(t, `"later_member": 1`, `"id": "e1"`))
}

// 900 views with full metadata have 44 MiB of text, which JSON can escape to 264 MiB.
func TestRecordWithManyEscapesVerifies(t *testing.T) {
	metadata := `"` + strings.Repeat(`\u001f`, 50*1024) + `"`
	require.NoError(t, verifyWithMember(t, `"text": [`+strings.Repeat(metadata+",", 899)+metadata+"]", `"id": "e1"`))
}
