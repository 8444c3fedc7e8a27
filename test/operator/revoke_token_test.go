package operator_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestRevocationChecksTheToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	token, tokenID := f.issueToken()
	operatorToken := f.issueOperatorToken()
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	revokeInput := func(input string) (string, error) {
		return command{input: input}.tryProgram(t, testcluster.GetExecutable(t), "token", "revoke", "-", "--dir", f.Directory)
	}

	withOtherSignature := token[:strings.LastIndex(token, ".")] + operatorToken[strings.LastIndex(operatorToken, "."):]
	for input, expected := range map[string]string{withOtherSignature: "invalid signature", "": "not a token", token + "\n" + operatorToken: "not a token"} {
		_, err := revokeInput(input)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), jwsPrefix)
	}
	require.Contains(t, f.runSerafin("token", "revoke", strings.Repeat("A", len(tokenID)), "--dir", f.Directory), "The id cannot be checked")
	f.requireTokenStatus(http.StatusOK, token, allNodes)

	for range 2 {
		output, err := revokeInput(token + "\n")
		require.NoError(t, err)
		require.Equal(t, "Token "+tokenID+" is revoked on 6 of 6 nodes.\n", output)
	}
	f.runSerafin("token", "revoke", operatorToken, "--dir", f.Directory)
	f.requireTokenStatus(http.StatusUnauthorized, token, allNodes)
	f.requireTokenStatus(http.StatusUnauthorized, operatorToken, allNodes)
}
