package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/cluster/config"
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{Use: "cert", Short: "Renew the TLS certificates"}
	command.AddCommand(withDirectoryLock(newCertRenewCommand()))
	return command
}

func newCertRenewCommand() *cobra.Command {
	command := &cobra.Command{Use: "renew --dir OPERATOR_DIR", Short: "Write new certificates for every node and the witness", Args: cobra.NoArgs}
	flags := command.Flags()
	directory := flags.String("dir", "", "operator directory from init, or the directory of a dev cluster (required)")
	output := flags.String("output", "", "directory that gets a subdirectory per process (default: the parent of the operator directory)")
	certificatePath := flags.String("api-certificate", "", "PEM certificate chain for the API ports, if they use your own")
	keyPath := flags.String("api-key", "", "PEM private key of --api-certificate")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	cobra.CheckErr(command.MarkFlagDirname("output"))
	command.MarkFlagsRequiredTogether("api-certificate", "api-key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		operatorDirectory := admin.FindOperatorDirectory(*directory)
		operator, err := provision.OpenOperator(operatorDirectory)
		if err == nil {
			err = operator.UseAPICertificate(*certificatePath, *keyPath)
		}
		if err != nil {
			return err
		}
		outputDirectory := cmp.Or(*output, filepath.Join(operatorDirectory, ".."))
		renewal, err := operator.RenewCertificates(outputDirectory)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote certificates for %v, valid until %s, to %s.\n"+
			"Copy them into each process's configuration directory, if that is another one. It loads them within %s.\n",
			renewal.Processes, renewal.ExpiryTime.Format(time.DateOnly), filepath.Join(outputDirectory, "NAME", "*.pem"), config.CertificateReloadInterval)
		if renewal.KeepsAPICertificate {
			fmt.Fprintln(command.OutOrStdout(), "The API ports keep your own certificate. To replace it, add --api-certificate and --api-key.")
		}
		return nil
	}
	return command
}
