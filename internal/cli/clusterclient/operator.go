package clusterclient

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
)

// OperatorTokenVariable is the environment variable that holds an operator's token.
const OperatorTokenVariable = "SERAFIN_OPERATOR_TOKEN"

// ErrNoOperatorToken is wrapped by the error of a command for which no source has a token.
var ErrNoOperatorToken = errors.New("no operator token")

// OperatorFlags holds the connection flags of an operator's command.
type OperatorFlags struct {
	connectionFlags
	token string
}

// AddOperatorFlags adds the flags of groups to command and its subcommands.
func AddOperatorFlags(command *cobra.Command, groups FlagGroups) *OperatorFlags {
	f := &OperatorFlags{}
	f.addFlags(command, groups)
	if groups&TokenFlags != 0 {
		command.PersistentFlags().StringVar(&f.token, "token", "", "operator token (default: $"+OperatorTokenVariable+", then the one in "+f.clusterFlagName+")")
		command.MarkFlagsMutuallyExclusive("token", "token-file")
	}
	return f
}

// GetURLs returns the value of --url, which replaces the nodes of the cluster file unless it is empty.
func (f *OperatorFlags) GetURLs() []string { return f.urls }

// GetDirectory returns the value of --dir.
func (f *OperatorFlags) GetDirectory() string { return f.directory }

// ReadClusterWithToken is ReadCluster, and sets OperatorToken to the token that the command must send.
func (f *OperatorFlags) ReadClusterWithToken() (*clusterfile.File, error) {
	cluster, err := f.ReadCluster()
	if err != nil {
		return nil, err
	}
	fileToken, err := f.readTokenFile()
	if err != nil {
		return nil, err
	}
	token := cmp.Or(fileToken, f.token)
	if token == "" {
		if token, err = readVariable(OperatorTokenVariable); err != nil {
			return nil, err
		}
	}
	if cluster.OperatorToken = cmp.Or(token, cluster.OperatorToken); cluster.OperatorToken == "" {
		return nil, fmt.Errorf("%w: set --token-file, --token, $%s, or operator_token in %s", ErrNoOperatorToken, OperatorTokenVariable, f.clusterFlagName)
	}
	return cluster, nil
}

// BuildOptions returns client options with the operator's token. The nodes of --url form the site urlSiteName.
func (f *OperatorFlags) BuildOptions(urlSiteName string) (client.Options, error) {
	cluster, err := f.ReadClusterWithToken()
	if err != nil {
		return client.Options{}, err
	}
	options, err := f.buildOptions(cluster, urlSiteName)
	options.Token = cluster.OperatorToken
	return options, err
}
