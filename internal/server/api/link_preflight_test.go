package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLinkAnswersAPreflight(t *testing.T) {
	f := newFixture(t).startServer()
	response := f.sendRequest(http.MethodOptions, f.createLink(`{}`).Path, "", withoutToken).requireStatus(http.StatusNoContent)
	require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, "Range, If-Range, If-None-Match", response.header.Get("Access-Control-Allow-Headers"))
}
