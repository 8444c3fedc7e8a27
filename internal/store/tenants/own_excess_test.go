package tenants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

func TestOnlyARepeatIsExemptFromAFullAllowance(t *testing.T) {
	const size = custody.MinUploadAllowance + 2000
	first, second, added := ids.Hash{1}, ids.Hash{2}, ids.Hash{3}
	m := &meter{measured: custody.QuotaStatus{QuotaBytes: 1000, UnreferencedBytes: [1]int64{2 * size}}}
	m.addUploads([]upload{{Hash: first, Size: size}, {Hash: second, Size: size}}, time.Now())
	require.True(t, m.isOwnExcess(requestPart{first, []ids.Hash{second, added}, 0}))
	require.True(t, m.isOwnExcess(requestPart{added, []ids.Hash{first, second}, 2 * size}), "the repeat of an interrupted request")
	require.False(t, m.isOwnExcess(requestPart{added, []ids.Hash{first, second}, 0}), "a new request that only names the earlier files")
	require.False(t, m.isOwnExcess(requestPart{added, nil, 2 * size}))
	require.False(t, m.isOwnExcess(requestPart{first, nil, 0}))
}
