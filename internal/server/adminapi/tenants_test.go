package adminapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

var invalidTenantUpdates = []string{
	``, `null`, `{}`, `{"tenant":"a"} x`, `{"tenant":"a","holds":["x"]}`, `{"tenant":"a","hold":[""]}`, `{"tenant":"a","hold":["x"],"release":["x"]}`,
	`{"tenant":"a","quota_bytes":-1}`, `{"tenant":"a","retain_seconds":-1}`, `{"tenant":"a","retain_seconds":9223372037}`, `{"tenant":"a","tenant":"b"}`,
}

func TestInvalidTenantUpdatesAreRefused(t *testing.T) {
	for _, body := range invalidTenantUpdates {
		_, err := parseTenantUpdate(strings.NewReader(body))
		require.True(t, problem.HasCode(err, problem.InvalidRequest), "%s: %v", body, err)
	}
}

func FuzzParseTenantUpdate(f *testing.F) {
	for _, body := range invalidTenantUpdates {
		f.Add(body)
	}
	f.Add(`{"tenant":"a","hold":["x","x"],"retain_seconds":9223372036,"quota_bytes":1,"revision":0}`)
	f.Fuzz(func(t *testing.T, body string) {
		if update, err := parseTenantUpdate(strings.NewReader(body)); err == nil {
			policy, failure := update.ApplyTo(nil, nil, 1)
			require.True(t, failure != nil || policy.IsValid())
		}
	})
}
