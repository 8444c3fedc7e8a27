package api

import (
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func FuzzParseQueriesAndHeaders(f *testing.F) {
	for _, seed := range []string{
		"status=sent&pending_email=A%40b.c&limit=5&created_from=2030-01-01T00:00:00%2B01:00", "party_email=a%2Bb%40c&bulk_send_id=00112233445566778899aabbccddeeff",
		"cursor=now&wait_seconds=60", "consistency=session&min_version=4294967296", `a=",", return="\x";b`, "key-\xff", `{"mode":"fenced"}`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		isAccepted := func(err error) bool {
			require.True(t, err == nil || problem.HasCode(err, problem.InvalidRequest) || problem.HasCode(err, problem.TooLarge), err)
			return err == nil
		}
		if query, err := parseListQuery(text); isAccepted(err) {
			require.True(t, query.Limit >= 1 && query.Limit <= maxPageLimit)
		}
		if query, err := parseFeedQuery(text); isAccepted(err) {
			require.True(t, query.Limit >= 1 && query.Limit <= maxPageLimit && query.Wait >= 0 && query.Wait <= maxWaitSeconds*time.Second)
		}
		// A key is part of a step's canonical JSON, which must be UTF-8.
		if key, err := parseIdempotencyKey(&memoryExchange{header: map[string][]byte{"Idempotency-Key": []byte(text)}}); isAccepted(err) {
			require.True(t, utf8.ValidString(key) && key != "" && utf8.RuneCountInString(key) <= 255)
		}
		require.LessOrEqual(t, len(findPreference(text, "return")), len(text))
		_, err := parseReadOptions(text)
		isAccepted(err)
		_, err = parseSiteMode([]byte(text))
		isAccepted(err)
	})
}
