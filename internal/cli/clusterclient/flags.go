package clusterclient

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
)

const (
	tokenVariable   = "SERAFIN_TOKEN"
	tenantVariable  = "SERAFIN_TENANT"
	clusterVariable = "SERAFIN_CLUSTER"
	urlVariable     = "SERAFIN_URL"

	defaultRetryTimeout = 30 * time.Second
)

// FlagGroups selects the connection flags of a command, so that it has none that it would ignore. Every
// command has --ca-file.
type FlagGroups uint8

// The groups. A command has ClusterFlags, DirectoryFlag or both.
const (
	// ClusterFlags are --cluster and --url.
	ClusterFlags FlagGroups = 1 << iota
	// DirectoryFlag is --dir, whose cluster.json lists the nodes. It is required unless the command has ClusterFlags too.
	DirectoryFlag
	// TokenFlags are --token-file and, for an operator, --token.
	TokenFlags
	// RetryFlag is --retry-timeout.
	RetryFlag
)

// connectionFlags holds the flags that tenants and operators have in common.
type connectionFlags struct {
	clusterPath, directory, tokenPath, caPath string
	urls                                      []string
	retryTimeout                              time.Duration
	// clusterFlagName is the flag that locates the cluster file: --cluster or --dir.
	clusterFlagName string
}

func (f *connectionFlags) addFlags(command *cobra.Command, groups FlagGroups) {
	flags := command.PersistentFlags()
	if groups&ClusterFlags != 0 {
		f.clusterFlagName = "--cluster"
		flags.StringVar(&f.clusterPath, "cluster", "", "path of cluster.json")
		flags.StringSliceVar(&f.urls, "url", nil, "base URLs of nodes of one site, instead of those in --cluster")
		cobra.CheckErr(command.MarkPersistentFlagFilename("cluster", "json"))
	}
	if groups&DirectoryFlag != 0 {
		const usage = "operator directory from init, or the directory of a running dev cluster"
		if groups&ClusterFlags != 0 {
			f.clusterFlagName = "--dir or --cluster"
			flags.StringVar(&f.directory, "dir", "", usage)
			command.MarkFlagsMutuallyExclusive("dir", "cluster")
		} else {
			f.clusterFlagName = "--dir"
			flags.StringVar(&f.directory, "dir", "", usage+" (required)")
			cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
		}
		cobra.CheckErr(command.MarkPersistentFlagDirname("dir"))
	}
	if groups&TokenFlags != 0 {
		flags.StringVar(&f.tokenPath, "token-file", "", "file that holds the bearer token")
	}
	if groups&RetryFlag != 0 {
		flags.DurationVar(&f.retryTimeout, "retry-timeout", defaultRetryTimeout, "how long a failed request is retried; 0 disables retries")
	}
	flags.StringVar(&f.caPath, "ca-file", "", "PEM certificates to trust in addition to the system's (default: those in "+f.clusterFlagName+")")
}

// ReadCluster returns the cluster file with the certificates of --ca-file. With only --url, it lists no nodes.
func (f *connectionFlags) ReadCluster() (cluster *clusterfile.File, err error) {
	switch {
	case f.directory != "" || f.clusterFlagName == "--dir":
		if cluster, err = clusterfile.Read(filepath.Join(f.directory, clusterfile.Name)); err != nil {
			err = fmt.Errorf("--dir %s is neither an operator directory nor that of a running local cluster: %w", f.directory, err)
		}
	case f.clusterPath != "":
		cluster, err = clusterfile.Read(f.clusterPath)
	case len(f.urls) > 0:
		cluster = &clusterfile.File{}
	default:
		err = fmt.Errorf("either %s or --url is required", f.clusterFlagName)
	}
	if err == nil && f.caPath != "" {
		cluster.CAPEM, err = readFlagFile("--ca-file", f.caPath)
	}
	return cluster, err
}

// buildOptions returns options without a token. The nodes of --url form the site urlSiteName.
func (f *connectionFlags) buildOptions(cluster *clusterfile.File, urlSiteName string) (client.Options, error) {
	options, err := NewOptions(cluster)
	if err != nil {
		return options, fmt.Errorf("%s: %w", cmp.Or(f.caPath, f.clusterPath), err)
	}
	if len(f.urls) > 0 {
		options.Sites = []client.Site{{Name: urlSiteName, URLs: f.urls}}
	}
	options.RetryTimeout, options.DisableRetries = f.retryTimeout, f.retryTimeout == 0
	return options, nil
}

// readTokenFile returns an empty token without --token-file.
func (f *connectionFlags) readTokenFile() (string, error) {
	if f.tokenPath == "" {
		return "", nil
	}
	return readFlagFile("--token-file", f.tokenPath)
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

// TenantFlags holds the connection flags of a tenant's command.
type TenantFlags struct {
	connectionFlags
	tenant, site   string
	isStrictRepeat bool
}

// AddTenantFlags adds the flags to command and its subcommands.
func AddTenantFlags(command *cobra.Command) *TenantFlags {
	f := &TenantFlags{}
	f.addFlags(command, ClusterFlags|TokenFlags|RetryFlag)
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

// AddStrictRepeatFlag adds --strict-repeat to a command that creates envelopes.
func (f *TenantFlags) AddStrictRepeatFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.isStrictRepeat, "strict-repeat", false, "never make a second envelope for the idempotency key; a key that a site does not know then needs the other site")
}

// NewClient returns a client with the tenant's token.
func (f *TenantFlags) NewClient() (*client.Client, error) { return f.newClient(true) }

// NewAnonymousClient returns a client for the routes that need no token.
func (f *TenantFlags) NewAnonymousClient() (*client.Client, error) { return f.newClient(false) }

func (f *TenantFlags) newClient(needsToken bool) (*client.Client, error) {
	resolved, err := f.applyEnvironment()
	if err != nil {
		return nil, err
	}
	cluster, err := resolved.ReadCluster()
	if err != nil {
		return nil, err
	}
	options, err := resolved.buildOptions(cluster, "url")
	if err == nil {
		options.Token, err = resolved.readTokenFile()
	}
	if err == nil && needsToken && options.Token == "" {
		options.Token, err = f.selectToken(cluster)
	}
	if err != nil {
		return nil, err
	}
	if f.isStrictRepeat {
		options.StrictRepeats = client.StrictAlways
	}
	created, err := client.New(options)
	if err != nil || f.site == "" {
		return created, err
	}
	return created.RestrictToSite(f.site)
}

// applyEnvironment takes the location from the flags or from the environment, never from both: a token
// of the environment's cluster file must not go to a URL on the command line.
func (f *TenantFlags) applyEnvironment() (*connectionFlags, error) {
	resolved := f.connectionFlags
	if resolved.clusterPath == "" && len(resolved.urls) == 0 {
		clusterPath, clusterErr := readVariable(clusterVariable)
		urls, urlErr := readVariable(urlVariable)
		resolved.clusterPath, resolved.urls = clusterPath, strings.Fields(strings.ReplaceAll(urls, ",", " "))
		return &resolved, cmp.Or(clusterErr, urlErr)
	}
	return &resolved, nil
}

// readVariable returns "" for an unset variable. An empty one is an error, because a default would select another tenant or cluster.
func readVariable(name string) (string, error) {
	value, isSet := os.LookupEnv(name)
	if isSet && strings.Trim(value, ", \t\r\n") == "" {
		return "", fmt.Errorf("$%s is empty; give it a value or unset it", name)
	}
	return value, nil
}

func (f *TenantFlags) selectToken(cluster *clusterfile.File) (string, error) {
	tenant := f.tenant
	if tenant == "" {
		token, err := readVariable(tokenVariable)
		if token != "" || err != nil {
			return token, err
		}
		if tenant, err = readVariable(tenantVariable); err != nil {
			return "", err
		}
	}
	tenants := slices.Sorted(maps.Keys(cluster.Tokens))
	switch {
	case len(tenants) == 0:
		return "", fmt.Errorf("no token: set $%s or --token-file, or use --tenant with a --cluster file that has tokens", tokenVariable)
	case tenant == "" && len(tenants) == 1:
		tenant = tenants[0]
	case tenant == "":
		return "", fmt.Errorf("--tenant is required: the cluster file has tokens for %q", tenants)
	case !slices.Contains(tenants, tenant):
		return "", fmt.Errorf("tenant %q is not in the cluster file, which has tokens for %q; for another tenant, set $%s or --token-file", tenant, tenants, tokenVariable)
	}
	return cluster.Tokens[tenant], nil
}

func (f *TenantFlags) completeTenant(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	resolved, _ := f.applyEnvironment() // The command itself reports an empty variable.
	cluster, err := clusterfile.Read(resolved.clusterPath)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return slices.Sorted(maps.Keys(cluster.Tokens)), cobra.ShellCompDirectiveNoFileComp
}
