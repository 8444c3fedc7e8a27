package client

import (
	"fmt"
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
