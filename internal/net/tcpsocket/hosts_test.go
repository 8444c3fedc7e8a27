package tcpsocket

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowLookupServesLaterDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration, dialTimeout = 5 * time.Second, 2 * time.Second
		answers := [][]string{{"127.0.0.1"}, {"127.0.0.2"}, nil, nil}
		lookupCount := 0
		cache := hostCache{lookUpHost: func(string) ([]string, error) {
			time.Sleep(lookupDuration)
			if lookupCount++; answers[lookupCount-1] == nil {
				return nil, context.DeadlineExceeded
			}
			return answers[lookupCount-1], nil
		}}
		for _, expected := range [][]string{nil, answers[0], answers[1], answers[1]} {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			addresses, err := cache.resolveHost(ctx, "node")
			cancel()
			require.Equal(t, expected, addresses)
			require.Equal(t, expected == nil, err != nil, "error %v", err)
			time.Sleep(2 * lookupDuration)
		}
	})
}
