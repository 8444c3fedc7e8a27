package admin

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func TestDeclarationThatWaitsPrintsANotice(t *testing.T) {
	isNoticeRead := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			select {
			case <-isNoticeRead:
			case <-time.After(3 * waitNoticeInterval):
			}
		}
		_, _ = io.WriteString(writer, `{"lost_steps":[]}`)
	}))
	defer server.Close()
	operatorClient, err := client.New(client.Options{Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}, Token: "operator"})
	require.NoError(t, err)
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(SiteOperator{Client: operatorClient, Output: writer}.DeclareSiteDestroyed(t.Context(), "b", false))
	}()
	output := bufio.NewReader(reader)
	firstLine, err := output.ReadString('\n')
	close(isNoticeRead)
	require.NoError(t, err)
	require.Contains(t, firstLine, "Site a has not finished the declaration")
	remainder, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Contains(t, string(remainder), "Site a has declared site b destroyed")
}
