package clusterclient

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/clusterfile"
)

// OperatorTokenVariable is the environment variable that holds an operator's token.
const OperatorTokenVariable = "SERAFIN_OPERATOR_TOKEN"

const (
	tokenVariable   = "SERAFIN_TOKEN"
	tenantVariable  = "SERAFIN_TENANT"
	clusterVariable = "SERAFIN_CLUSTER"
	urlVariable     = "SERAFIN_URL"

	defaultRetryTimeout = 30 * time.Second
)

// connectionFlags holds the flags that tenants and operators have in common.
type connectionFlags struct {
	clusterPath, tokenPath, caPath string
	urls                           []string
	retryTimeout                   time.Duration
}

func (f *connectionFlags) addFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&f.clusterPath, "cluster", "", "path of cluster.json")
	flags.StringSliceVar(&f.urls, "url", nil, "base URLs of nodes of one site, instead of those in --cluster")
	flags.StringVar(&f.tokenPath, "token-file", "", "file that holds the bearer token")
	flags.StringVar(&f.caPath, "ca-file", "", "PEM certificates to trust in addition to the system's (default: those in --cluster)")
	flags.DurationVar(&f.retryTimeout, "retry-timeout", defaultRetryTimeout, "how long a failed request is retried; 0 disables retries")
	cobra.CheckErr(command.MarkPersistentFlagFilename("cluster", "json"))
}

// buildOptions returns options whose token is that of --token-file, or empty, and the cluster file, which
// is empty without --cluster. The nodes of --url form the site urlSiteName.
func (f *connectionFlags) buildOptions(urlSiteName string) (options client.Options, cluster *clusterfile.File, err error) {
	if f.clusterPath == "" && len(f.urls) == 0 {
		return options, nil, errors.New("either --cluster or --url is required")
	}
	cluster = &clusterfile.File{}
	if f.clusterPath != "" {
		if cluster, err = clusterfile.Read(f.clusterPath); err != nil {
			return options, nil, err
		}
	}
	if f.caPath != "" {
		if cluster.CAPEM, err = readFlagFile("--ca-file", f.caPath); err != nil {
			return options, nil, err
		}
	}
	if options, err = NewOptions(cluster); err != nil {
		return options, nil, fmt.Errorf("%s: %w", cmp.Or(f.caPath, f.clusterPath), err)
	}
	if len(f.urls) > 0 {
		options.Sites = []client.Site{{Name: urlSiteName, URLs: f.urls}}
	}
	options.RetryTimeout, options.DisableRetries = f.retryTimeout, f.retryTimeout == 0
	if f.tokenPath != "" {
		options.Token, err = readFlagFile("--token-file", f.tokenPath)
	}
	return options, cluster, err
}

func readFlagFile(flagName, path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", flagName, err)
	}
	text := strings.TrimSpace(string(content))
	if text == "" {
		return "", fmt.Errorf("%s %s is empty", flagName, path)
	}
	return text, nil
}

// OperatorFlags holds the connection flags of an operator's command.
type OperatorFlags struct {
	connectionFlags
	token string
}

// AddOperatorFlags adds the flags to command and its subcommands.
func AddOperatorFlags(command *cobra.Command) *OperatorFlags {
	f := &OperatorFlags{}
	f.addFlags(command)
	command.PersistentFlags().StringVar(&f.token, "token", "", "operator token (default: $"+OperatorTokenVariable+", then the one in --cluster)")
	command.MarkFlagsMutuallyExclusive("token", "token-file")
	return f
}

// HasURLs reports whether --url replaces the nodes of the cluster file.
func (f *OperatorFlags) HasURLs() bool { return len(f.urls) > 0 }

// BuildOptions returns client options with the operator's token. The nodes of --url form the site urlSiteName.
func (f *OperatorFlags) BuildOptions(urlSiteName string) (client.Options, error) {
	options, cluster, err := f.buildOptions(urlSiteName)
	if err != nil {
		return options, err
	}
	if options.Token = cmp.Or(options.Token, f.token, os.Getenv(OperatorTokenVariable), cluster.OperatorToken); options.Token == "" {
		return options, fmt.Errorf("no operator token: set --token-file, --token, $%s, or operator_token in --cluster", OperatorTokenVariable)
	}
	return options, nil
}

// TenantFlags holds the connection flags of a tenant's command.
type TenantFlags struct {
	connectionFlags
	tenant, site string
}

// AddTenantFlags adds the flags to command and its subcommands.
func AddTenantFlags(command *cobra.Command) *TenantFlags {
	f := &TenantFlags{}
	f.addFlags(command)
	flags := command.PersistentFlags()
	flags.Lookup("cluster").Usage += " (default: $" + clusterVariable + ")"
	flags.Lookup("url").Usage += " (default: $" + urlVariable + ")"
	flags.Lookup("token-file").Usage += " (default: the token in $" + tokenVariable + ")"
	flags.StringVar(&f.tenant, "tenant", "", "use this tenant's token from --cluster (default: $"+tenantVariable+")")
	flags.StringVar(&f.site, "site", "", "use only this site of --cluster, and never fail over")
	command.MarkFlagsMutuallyExclusive("tenant", "token-file")
	command.MarkFlagsMutuallyExclusive("site", "url")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("site", cobra.FixedCompletions([]string{"a", "b"}, cobra.ShellCompDirectiveNoFileComp)))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("tenant", f.completeTenant))
	return f
}

// NewClient returns a client with the tenant's token.
func (f *TenantFlags) NewClient() (*client.Client, error) { return f.newClient(true) }

// NewAnonymousClient returns a client for the routes that need no token.
func (f *TenantFlags) NewAnonymousClient() (*client.Client, error) { return f.newClient(false) }

func (f *TenantFlags) newClient(needsToken bool) (*client.Client, error) {
	options, cluster, err := f.applyEnvironment().buildOptions("url")
	if err == nil && needsToken && options.Token == "" {
		options.Token, err = f.selectToken(cluster)
	}
	if err != nil {
		return nil, err
	}
	created, err := client.New(options)
	if err != nil || f.site == "" {
		return created, err
	}
	return created.RestrictToSite(f.site)
}

// applyEnvironment takes the location from the flags or from the environment, never from both: a token
// of the environment's cluster file must not go to a URL on the command line.
func (f *TenantFlags) applyEnvironment() *connectionFlags {
	resolved := f.connectionFlags
	if resolved.clusterPath == "" && len(resolved.urls) == 0 {
		resolved.clusterPath = os.Getenv(clusterVariable)
		resolved.urls = strings.Fields(strings.ReplaceAll(os.Getenv(urlVariable), ",", " "))
	}
	return &resolved
}

func (f *TenantFlags) selectToken(cluster *clusterfile.File) (string, error) {
	if token := os.Getenv(tokenVariable); token != "" && f.tenant == "" {
		return token, nil
	}
	tenant, tenants := cmp.Or(f.tenant, os.Getenv(tenantVariable)), slices.Sorted(maps.Keys(cluster.Tokens))
	switch {
	case len(tenants) == 0:
		return "", fmt.Errorf("no token: set $%s or --token-file, or use --tenant with a --cluster file that has tokens", tokenVariable)
	case tenant == "" && len(tenants) == 1:
		tenant = tenants[0]
	case tenant == "":
		return "", fmt.Errorf("--tenant is required: the cluster file has tokens for %q", tenants)
	case !slices.Contains(tenants, tenant):
		return "", fmt.Errorf("tenant %q is not in the cluster file, which has tokens for %q", tenant, tenants)
	}
	return cluster.Tokens[tenant], nil
}

func (f *TenantFlags) completeTenant(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	cluster, err := clusterfile.Read(f.applyEnvironment().clusterPath)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return slices.Sorted(maps.Keys(cluster.Tokens)), cobra.ShellCompDirectiveNoFileComp
}
