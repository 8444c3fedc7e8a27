package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func TestBulkSendLimitsTheExpandedSharedMembers(t *testing.T) {
	parseSend := func(titleSize, rowCount int) error {
		rows := strings.Repeat(`,{"parties":[{"id":"p1","name":"A","email":"a@example.com"}]}`, rowCount)[1:]
		_, err := parseBulkSend(fmt.Appendf(nil, `{"title":%q,"documents":[{"name":"a","sha256":"%064d"}],"rows":[%s]}`, strings.Repeat("x", titleSize), 0, rows))
		return err
	}
	require.NoError(t, parseSend(900_000, 70))
	require.NoError(t, parseSend(4000, 100_000))
	require.True(t, problem.HasCode(parseSend(900_000, 100), problem.TooLarge))
}
