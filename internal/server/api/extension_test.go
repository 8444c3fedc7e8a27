package api

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func TestExtraRouteSharesAuthenticationErrorsAndObserver(t *testing.T) {
	f := newFixture(t)
	observations := make(chan string, 1)
	f.options.ObserveRequest = func(observed Observation) {
		observations <- fmt.Sprintln(observed.Method, observed.Route, observed.Status)
	}
	f.options.Routes = []Route{{Pattern: "/extra/{name}", Access: AccessOperator, Handlers: map[string]Handler{
		http.MethodPost: func(writer http.ResponseWriter, request *http.Request) error {
			if request.PathValue("name") != "echo" {
				return problem.Errorf(problem.NotFound, "unknown name")
			}
			body, err := io.ReadAll(request.Body)
			if err == nil {
				_, err = writer.Write(body)
			}
			return err
		},
	}}}
	f.startServer()
	asOperator := withToken(f.operatorToken)

	require.Equal(t, "text", f.sendRequest("POST", "/extra/echo", "text", asOperator).requireStatus(200).body)
	require.Equal(t, "POST /extra/{name} 200\n", <-observations)
	f.sendRequest("POST", "/extra/other", "", asOperator).requireProblem(404, problem.NotFound)
	require.Equal(t, "POST /extra/{name} 404\n", <-observations)
	f.sendRequest("POST", "/extra/echo", "", nil).requireProblem(403, codeForbidden)
	require.Equal(t, "POST /extra/{name} 403\n", <-observations)
	f.sendRequest("NONSTANDARD", "/unknown", "", nil).requireProblem(404, problem.NotFound)
	require.Equal(t, "OTHER / 404\n", <-observations)
}
