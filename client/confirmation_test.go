package client

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func getError[Result any](_ Result, err error) error { return err }

func TestOnlyAnAnswerOfTheAPIConfirmsAWrite(t *testing.T) {
	for status, expected := range map[int]string{http.StatusOK: ErrVerification.Error(), http.StatusFound: `redirected to "/elsewhere"`} {
		proxy := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", "/elsewhere")
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, "{}\n")
		})
		ctx, api := t.Context(), newTestClient(t, Options{}, []string{proxy.URL})
		for name, err := range map[string]error{
			"upload":       getError(api.UploadFile(ctx, NewFile("a", []byte("a")))),
			"stream":       getError(api.UploadStream(ctx, strings.NewReader("a"))),
			"create":       getError(api.CreateEnvelope(ctx, CreateRequest{})),
			"action":       getError(api.ApplyAction(ctx, "e1", ActionRequest{})),
			"bulk send":    api.SendBulk(ctx, BulkRequest{Rows: make([]BulkRow, 1)}, func(BulkResult) error { return nil }),
			"purge":        api.PurgeEnvelope(ctx, "e1"),
			"mode":         api.SetSiteMode(ctx, "a", ModeFenced),
			"declaration":  getError(api.DeclarePeerDestroyed(ctx, "a")),
			"lost files":   getError(api.AcceptLostFiles(ctx, "a")),
			"recovery":     getError(api.RequestRecovery(ctx, "a")),
			"witness disk": api.ConfirmWitnessDisk(ctx),
		} {
			require.ErrorContains(t, err, expected, name)
		}
	}
}
