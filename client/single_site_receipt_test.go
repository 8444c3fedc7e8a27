package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallAfterASingleSiteReceiptReportsThatSite(t *testing.T) {
	for durability, expectedHeader := range map[string]string{"single_site": "true", "two_site": ""} {
		for _, isBulk := range []bool{false, true} {
			t.Run(fmt.Sprint(durability, ", bulk ", isBulk), func(t *testing.T) {
				writeReceipt := func(_ int, writer http.ResponseWriter, _ *http.Request) {
					fmt.Fprintf(writer, "{\"row\":0,%s}\n", strings.Replace(formatReceipt("first", 1), "two_site", durability, 1))
				}
				a1, b1 := startNode(t, writeReceipt), startNode(t, writeReceipt)
				api := newTestClient(t, Options{}, []string{a1.URL}, []string{b1.URL})
				for _, site := range []string{"a", "b"} {
					restricted, err := api.RestrictToSite(site)
					require.NoError(t, err)
					if isBulk {
						err = restricted.SendBulk(t.Context(), BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 1)}, func(BulkResult) error { return nil })
					} else {
						_, err = restricted.CreateEnvelope(t.Context(), CreateRequest{IdempotencyKey: "key"})
					}
					require.NoError(t, err)
				}
				require.Equal(t, expectedHeader, b1.getRequests()[0].Header.Get(otherSiteHeaderName))
			})
		}
	}
}

func TestRefusedWritesDoNotEvictACreateWithAnUnknownOutcome(t *testing.T) {
	api := newTestClient(t, Options{}, []string{"http://127.0.0.1:1"})
	site := attemptSite{pool: api.sites[0]}
	failWrite := func(key string, isCreate bool, failure error) (isReported bool) {
		write := &call{idempotencyKey: key, isCreate: isCreate}
		require.Error(t, api.trackWrite(t.Context(), write, func() error {
			isReported = write.outcome.includesOtherSite(nil)
			write.outcome.recordFailure(site, failure)
			return failure
		}))
		return isReported
	}
	failWrite("create", true, io.ErrUnexpectedEOF)
	for index := range maxUnresolvedWriteCount {
		failWrite(fmt.Sprint("action ", index), false, &Problem{Status: http.StatusServiceUnavailable, Reason: reasonHomeUnreachable})
		failWrite(fmt.Sprint("create ", index), true, &Problem{Status: http.StatusServiceUnavailable, Reason: reasonKeyInDoubt, IsNotApplied: true})
	}
	require.True(t, failWrite("create", true, io.ErrUnexpectedEOF))
}
