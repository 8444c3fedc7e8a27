package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
)

const (
	statusPollInterval = 100 * time.Millisecond
	catchUpTimeout     = 2 * time.Minute
)

// scenario signs one envelope across the loss and return of site a.
type scenario struct {
	cluster *clusterfile.File
	// api prefers site a. siteClients never fail over, so that each stage uses the site that it names.
	api         *client.Client
	siteClients map[string]*client.Client
	applyFault  func(ctx context.Context, arguments ...string) error

	envelopeID string
	keys       *client.KeySet
	sealed     *client.Record
	// contents holds the bytes of every file that was sent.
	contents map[client.Hash][]byte
}

func runScenario(ctx context.Context, output io.Writer, cluster *clusterfile.File, api *client.Client, applyFault func(context.Context, ...string) error) error {
	s := &scenario{cluster: cluster, api: api, applyFault: applyFault, siteClients: map[string]*client.Client{}, contents: map[client.Hash][]byte{}}
	for _, site := range []string{"a", "b"} {
		var err error
		if s.siteClients[site], err = api.RestrictToSite(site); err != nil {
			return err
		}
	}
	stages := []struct {
		name string
		run  func(context.Context) (string, error)
	}{
		{"create the envelope", s.createEnvelope},
		{"sign at site a", func(ctx context.Context) (string, error) { return s.signEnvelope(ctx, "a", "landlord") }},
		{"kill site a", s.killSite},
		{"sign at site b", func(ctx context.Context) (string, error) { return s.signEnvelope(ctx, "b", "tenant") }},
		{"verify the seal", s.verifySeal},
		{"restart site a", s.restartSite},
		{"archive the envelope", s.waitUntilArchived},
		{"compare the sites", s.compareSites},
	}
	for _, stage := range stages {
		startTime := time.Now()
		summary, err := stage.run(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", stage.name, err)
		}
		printStage(output, startTime, summary)
	}
	return nil
}

func printStage(output io.Writer, startTime time.Time, summary string) {
	fmt.Fprintf(output, "%6d ms  %s\n", time.Since(startTime).Milliseconds(), summary)
}

func (s *scenario) newFile(name string, data []byte) client.File {
	file := client.NewFile(name, data)
	s.contents[file.SHA256] = data
	return file
}

func (s *scenario) createEnvelope(ctx context.Context) (string, error) {
	document := s.newFile("lease.pdf", buildPDF("Residential lease", "Drawn up on "+time.Now().UTC().Format(time.RFC3339)))
	receipt, err := s.siteClients["a"].CreateEnvelope(ctx, client.CreateRequest{
		Title: "Residential lease",
		Parties: []client.Party{
			{ID: "landlord", Name: "A. Landlord", Email: "landlord@example.com", Order: 1},
			{ID: "tenant", Name: "B. Tenant", Email: "tenant@example.com", Order: 2},
		},
		Documents: []client.File{document},
	})
	s.envelopeID = receipt.EnvelopeID
	return fmt.Sprintf("Created an envelope with %s (%d bytes) at site a: %s.", document.Name, document.Size, describeReceipt(receipt)), err
}

func (s *scenario) signEnvelope(ctx context.Context, site, partyID string) (string, error) {
	signature := s.newFile(partyID+"-signature.pdf", buildPDF("Signed by the "+partyID, "Envelope "+s.envelopeID))
	receipt, err := s.siteClients[site].ApplyAction(ctx, s.envelopeID, client.ActionRequest{
		Type: client.StepSign, PartyID: partyID, Files: []client.File{signature},
	})
	return fmt.Sprintf("The %s signed at site %s: %s.", partyID, site, describeReceipt(receipt)), err
}

func describeReceipt(receipt client.Receipt) string {
	return fmt.Sprintf("version %d, %s, %s", receipt.Version, receipt.Status, receipt.Durability)
}

func (s *scenario) killSite(ctx context.Context) (string, error) {
	return "Killed every node of site a with SIGKILL.", s.applyFault(ctx, "kill", "a")
}

func (s *scenario) verifySeal(ctx context.Context) (summary string, err error) {
	if s.keys, err = s.siteClients["b"].GetKeys(ctx); err != nil {
		return "", err
	}
	if s.sealed, err = s.siteClients["b"].GetEnvelope(ctx, s.envelopeID); err != nil {
		return "", err
	}
	if s.sealed.Status != client.StatusCompleted {
		return "", fmt.Errorf("status is %q, expected %q", s.sealed.Status, client.StatusCompleted)
	}
	return fmt.Sprintf("Read the record at site b; its chain of %d steps and its Ed25519 seal are valid.", len(s.sealed.Steps)), s.sealed.Verify(s.keys)
}

func (s *scenario) restartSite(ctx context.Context) (string, error) {
	if err := s.applyFault(ctx, "start", "a"); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for _, site := range []string{"a", "b"} {
		if err := s.waitUntilInSync(ctx, site); err != nil {
			return "", err
		}
	}
	return "Started site a again; both sites report in_sync.", nil
}

func (s *scenario) waitUntilInSync(ctx context.Context, site string) error {
	for {
		status, err := s.api.GetStatus(ctx, site)
		if err == nil && status.State == client.StateInSync {
			return nil
		}
		if clock.Sleep(ctx, statusPollInterval) != nil {
			return errors.Join(fmt.Errorf("site %s has state %q: %w", site, status.State, ctx.Err()), err)
		}
	}
}

func (s *scenario) waitUntilArchived(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var bundleSize int64
	for _, site := range []string{"a", "b"} {
		operator, err := admin.NewArchiveOperator(s.cluster, site, nil, io.Discard)
		if err != nil {
			return "", err
		}
		for bundleSize = 0; bundleSize == 0; {
			status, err := operator.GetStatus(ctx)
			if err == nil {
				bundleSize = status.ByteCount
			}
			if clock.Sleep(ctx, statusPollInterval) != nil {
				return "", errors.Join(fmt.Errorf("site %s has archived nothing: %w", site, ctx.Err()), err)
			}
		}
	}
	return fmt.Sprintf("Each site has archived the envelope and its files as one bundle of %d bytes.", bundleSize), nil
}

func (s *scenario) compareSites(ctx context.Context) (string, error) {
	for site, api := range s.siteClients {
		if err := s.compareSite(ctx, api); err != nil {
			return "", fmt.Errorf("site %s: %w", site, err)
		}
	}
	return fmt.Sprintf("Both sites return the same sealed record and the exact bytes of its %d files.", len(s.contents)), nil
}

func (s *scenario) compareSite(ctx context.Context, api *client.Client) error {
	record, err := api.GetEnvelope(ctx, s.envelopeID)
	if err != nil {
		return err
	}
	// Verify ties all other members, except home_site, to the steps.
	if err := record.Verify(s.keys); err != nil {
		return err
	}
	if record.Seal != s.sealed.Seal || !reflect.DeepEqual(record.Steps, s.sealed.Steps) {
		return errors.New("the record differs from the one that site b sealed")
	}
	for hash, expected := range s.contents {
		var actual bytes.Buffer
		if _, err := api.DownloadFileOfEnvelope(ctx, s.envelopeID, hash, &actual); err != nil {
			return err
		}
		if !bytes.Equal(actual.Bytes(), expected) {
			return fmt.Errorf("file %s differs from what was sent", hash)
		}
	}
	return nil
}
