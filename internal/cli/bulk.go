package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/bulkcsv"
)

const (
	// maxBulkBodySize is the API's limit for the JSON of a bulk send.
	maxBulkBodySize = 64 << 20
	previewRowCount = 5
)

// BulkOptions describes a bulk send. The parties of EnvelopeOptions are added to every row.
type BulkOptions struct {
	EnvelopeOptions
	CSV bulkcsv.Options
	// CSVPath is "-" to read Input.
	CSVPath string
	Input   io.Reader
}

// bulkPlan is a validated bulk send.
type bulkPlan struct {
	table     *bulkcsv.Table
	request   client.BulkRequest
	documents *openedFiles
	// keys is the result of listBulkKeys.
	keys []string
}

func (o BulkOptions) readTable() (*bulkcsv.Table, error) {
	input := o.Input
	if o.CSVPath != "-" {
		file, err := os.Open(o.CSVPath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	o.CSV.FixedParties, o.CSV.IsSequential, o.CSV.SharedMetadata = o.Request.Parties, o.IsSequential, o.Request.Metadata
	o.CSV.MinExpiryTime = o.getMinExpiryTime()
	table, err := bulkcsv.Parse(input, o.CSV)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.CSVPath, err)
	}
	return table, nil
}

// buildPlan makes every check that needs no cluster. The caller closes the plan's documents.
func (o BulkOptions) buildPlan() (*bulkPlan, error) {
	table, err := o.readTable()
	if err != nil {
		return nil, err
	}
	shared, documents, err := o.openDocuments()
	if err != nil {
		return nil, err
	}
	keys := listBulkKeys(shared, o.Request.Title == "")
	request := client.BulkRequest{
		IdempotencyKey: keys[0], Title: shared.Title, Documents: shared.Documents,
		Metadata: shared.Metadata, ExternalID: shared.ExternalID, ExpiresAt: shared.ExpiresAt, SealMode: shared.SealMode,
		Rows: make([]client.BulkRow, len(table.Rows)),
	}
	for index, row := range table.Rows {
		request.Rows[index] = row.BulkRow
	}
	body, err := json.Marshal(&request)
	if err == nil && len(body) > maxBulkBodySize {
		err = fmt.Errorf("the request would have %d bytes; the limit is %d MiB, so split the file", len(body), maxBulkBodySize>>20)
	}
	if err != nil {
		documents.closeAll()
		return nil, err
	}
	return &bulkPlan{table: table, request: request, documents: documents, keys: keys}, nil
}

func (p *Printer) noteMetadataColumns(table *bulkcsv.Table) {
	if headers := table.ListMetadataHeaders(); len(headers) > 0 {
		p.printNote("These columns become metadata of each record, unless you pass --ignore-column: %q", headers)
	}
}

// dryRunResult is the JSON output of PreviewBulk.
type dryRunResult struct {
	Title          string        `json:"title"`
	Documents      []client.File `json:"documents"`
	IdempotencyKey string        `json:"idempotency_key"`
	*bulkcsv.Table
}

// PreviewBulk validates a bulk send without a cluster, and prints how the file is read.
func (p *Printer) PreviewBulk(options BulkOptions) error {
	plan, err := options.buildPlan()
	if err != nil {
		return err
	}
	defer plan.documents.closeAll()
	p.noteMetadataColumns(plan.table)
	if p.isJSON {
		p.printJSON(dryRunResult{plan.request.Title, plan.request.Documents, plan.request.IdempotencyKey, plan.table})
		return nil
	}
	columns := [][]string{{"COLUMN", "HEADER", "MEANING"}}
	for _, column := range plan.table.Columns {
		meaning := strings.TrimSpace(column.PartyID + " " + string(column.Field) + " " + column.MetadataKey)
		columns = append(columns, []string{column.Letter, column.Header, meaning})
	}
	parties := [][]string{{"ROW", "PARTY", "ROLE", "ORDER", "ADDRESS"}}
	expiries := [][]string{{"ROW", "EXPIRES"}}
	for _, row := range plan.table.Rows[:min(len(plan.table.Rows), previewRowCount)] {
		if !row.ExpiresAt.IsZero() {
			expiries = append(expiries, []string{strconv.Itoa(row.Number), formatTime(row.ExpiresAt)})
		}
		for _, party := range row.Parties {
			parties = append(parties, []string{strconv.Itoa(row.Number), party.ID, string(party.Role), strconv.Itoa(party.Order), formatAddress(party)})
		}
	}
	for _, table := range [][][]string{columns, parties, expiries} {
		if len(table) > 1 {
			p.printTable(table)
			p.printLine("")
		}
	}
	p.printLine("Dry run, nothing was sent. The header is in row %d. Envelopes with the title %q: %d.", plan.table.HeaderRow, plan.request.Title, len(plan.table.Rows))
	return nil
}

// rowResult is the JSON output for one row: a receipt or a problem.
type rowResult struct {
	Row   int    `json:"row"`
	Email string `json:"email"`
	*client.Receipt
	Problem *client.Problem `json:"problem,omitzero"`
}

// bulkCounts counts the results of a bulk send.
type bulkCounts struct {
	receiptCount, singleSiteCount, problemCount int
	firstReceipt                                client.Receipt
}

// SendBulk creates one envelope per row. A repeat creates only the envelopes that are missing.
func (s Session) SendBulk(ctx context.Context, options BulkOptions) error {
	plan, err := options.buildPlan()
	if err != nil {
		return err
	}
	defer plan.documents.closeAll()
	s.noteMetadataColumns(plan.table)
	rowCount := len(plan.table.Rows)
	if plan.request.IdempotencyKey, err = s.selectBulkKey(ctx, plan.keys); err != nil {
		return fmt.Errorf("nothing was sent: look for an earlier bulk send with this title and these documents: %w", err)
	}
	earlierCount, isListIncomplete := s.countEnvelopes(ctx, plan.request.IdempotencyKey)
	counts, err := s.sendRows(ctx, plan)
	isKeyReused := client.HasCode(err, client.CodeIdempotencyKeyReused)
	switch {
	case isKeyReused && isOutcomeUnknown(err):
		return fmt.Errorf("%w\n%d of %d rows are confirmed, and the others may have been sent too. Another bulk send has the same key, but other rows or options. "+
			"Before you pass a new --idempotency-key, check 'serafin list --bulk-send-id %s' while both sites are reachable",
			err, counts.receiptCount, rowCount, deriveBulkSendID(plan.request.IdempotencyKey))
	case isKeyReused && counts.receiptCount == 0:
		return fmt.Errorf("nothing was sent: an earlier bulk send had the same key, by default from the title and the documents, but other rows or options, "+
			"another order of the documents, or another Unicode form of the title.\n"+
			"To resume it, use its rows, its arguments and the release of serafin that began it. "+
			"To send all these rows as a new bulk send, also those that have an envelope, pass a new --idempotency-key.\n%w", removeKey(err))
	case isOutcomeUnknown(err):
		return fmt.Errorf("%w\n%d of %d rows are confirmed. Repeat the same command to finish the others", err, counts.receiptCount, rowCount)
	case err != nil:
		return removeKey(err)
	}
	if counts.receiptCount > 0 {
		s.printNote("%d of %d rows have an envelope. Bulk send %s%s.", counts.receiptCount, rowCount, counts.firstReceipt.BulkSendID, s.describeStart(ctx, counts.firstReceipt))
	}
	switch {
	case earlierCount > 0 && earlierCount >= counts.receiptCount:
		s.printNote("Nothing new was sent: these envelopes are from an earlier run. To send the rows again, pass a new --idempotency-key.")
	case earlierCount > 0:
		s.printNote("Resumed an earlier run: at least %d of these envelopes existed already, and were not sent again.", earlierCount)
	}
	if isListIncomplete && counts.receiptCount > earlierCount {
		s.printNote("The list of earlier envelopes was incomplete. If these rows were sent before with the same arguments, they were not sent again, "+
			"unless only the other site had them: such rows now have two envelopes. Check 'serafin list --bulk-send-id %s' while both sites are reachable.",
			counts.firstReceipt.BulkSendID)
	}
	if counts.singleSiteCount > 0 {
		s.printNote("%d envelopes are stored at one site only, until the other site is reachable.", counts.singleSiteCount)
	}
	if counts.problemCount > 0 {
		return fmt.Errorf("%d of %d rows have no envelope", counts.problemCount, rowCount)
	}
	return nil
}

// sendRows prints the results in row order once the request has ended, so they do not disturb the progress bar.
func (s Session) sendRows(ctx context.Context, plan *bulkPlan) (counts bulkCounts, err error) {
	results := make([]*client.BulkResult, len(plan.table.Rows))
	bar := newProgressBar(s.notes, int64(len(results)), "rows")
	err = s.Client.SendBulk(ctx, plan.request, func(result client.BulkResult) error {
		results[result.RowIndex] = &result
		bar.addProgress(1)
		return nil
	})
	bar.erase()
	for index, result := range results {
		row := plan.table.Rows[index]
		output := rowResult{Row: row.Number, Email: row.Parties[0].Email}
		switch {
		case result == nil:
		case result.Problem != nil:
			counts.problemCount++
			output.Problem = result.Problem
			s.printResult(output, "row %d  %s  failed: %v", output.Row, output.Email, result.Problem)
		default:
			counts.addReceipt(result.Receipt)
			output.Receipt = &result.Receipt
			s.printResult(output, "row %d  %s  %s", output.Row, output.Email, result.Receipt.EnvelopeID)
		}
	}
	return counts, err
}

func (c *bulkCounts) addReceipt(receipt client.Receipt) {
	c.receiptCount++
	c.firstReceipt = cmp.Or(c.firstReceipt, receipt)
	if receipt.Durability == client.SingleSite {
		c.singleSiteCount++
	}
}

// describeStart shows whether this run was a repeat, which a receipt does not. It is empty if the record cannot be read.
func (s Session) describeStart(ctx context.Context, receipt client.Receipt) string {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	record, err := s.Client.GetEnvelope(ctx, receipt.EnvelopeID)
	if err != nil || len(record.Steps) == 0 {
		return ""
	}
	return ", first sent at " + formatTime(record.Steps[0].Time)
}
