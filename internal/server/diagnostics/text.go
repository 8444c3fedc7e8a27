package diagnostics

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	table := newTable(output)
	fmt.Fprintf(table, "Reported by %s at %s\n%s\n\n", r.ReportedBy, r.Time.Format(time.RFC3339), r.formatVersion())
	writeFindings(table, r.Findings, "Healthy: both sites are in sync, and all nodes are up.")
	writeRow := func(label string, formatCell func(*SiteReport) string) {
		cells := [2]string{"-", "-"}
		for index := range r.Sites {
			if r.Sites[index].State != StateUnreachable {
				cells[index] = formatCell(&r.Sites[index])
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", label, cells[0], cells[1])
	}
	formatShards := func(count int) string { return fmt.Sprintf("%d of %d shards", count, r.ShardCount) }
	fmt.Fprintf(table, "\n\tSITE a\tSITE b\nState\t%s\t%s\n", r.Sites[0].State, r.Sites[1].State)
	writeRow("Mode", func(s *SiteReport) string { return string(s.Mode) })
	writeRow("Nodes up", func(s *SiteReport) string { return fmt.Sprintf("%d of %d", s.NodesUp, len(s.Nodes)) })
	writeRow("Witness", func(s *SiteReport) string { return string(s.Witness) })
	writeRow("Serving", func(s *SiteReport) string {
		return formatShards(s.Shards.Led - s.Shards.Empty - s.Shards.Halted - s.Shards.InDoubt)
	})
	writeRow("Homes handed off", func(s *SiteReport) string { return formatShards(s.Shards.HandedOff) })
	writeRow("Homes taken over", func(s *SiteReport) string { return formatShards(s.Shards.TakenOver) })
	writeRow("Detached", func(s *SiteReport) string {
		return fmt.Sprintf("%d shards, %d with a grant", s.Shards.Detached, s.Shards.Granted)
	})
	writeRow("Only at this site", func(s *SiteReport) string { return fmt.Sprintf("%d log entries", s.Shards.UnconfirmedEntries) })
	writeRow("Owed to this site", formatBacklog)
	writeRow("Catch-up rate", formatRate)
	writeRow("Time left", formatTimeLeft)
	writeRow("Files stored", func(s *SiteReport) string { return strconv.FormatInt(s.FilesStored, 10) })
	writeRow("Last complete backup", formatBackupAge)
	writeRow("Archive", formatArchive)
	writeRow("Under-replicated", func(s *SiteReport) string { return fmt.Sprintf("%d shards and file groups", s.UnderReplicated) })
	writeRow("Moving", func(s *SiteReport) string {
		return fmt.Sprintf("%d shards, %d file groups", s.MovingShards, s.MovingFileGroups)
	})
	writeRow("Cleanup rounds", func(s *SiteReport) string { return strconv.FormatUint(s.GCRoundsCompleted, 10) })

	fmt.Fprint(table, "\nNODE\tSTATE\tADDRESS\tLEADS\tDISK FREE\tUPTIME\tVERSION\n")
	for _, site := range r.Sites {
		for _, node := range site.Nodes {
			details := "-\t-\t-\t-"
			if node.IsUp() {
				details = fmt.Sprintf("%d\t%s\t%s\t%s", node.ShardsLed, formatBytes(float64(node.DiskFreeBytes)), time.Duration(node.UptimeSeconds)*time.Second, node.Version)
			}
			if node.NotReadyReason != "" {
				details += "   (" + node.NotReadyReason + ")"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", node.Name, node.State, node.APIAddress, details)
		}
	}
	return table.Flush()
}

func writeFindings(output io.Writer, findings []Finding, textIfNone string) {
	if len(findings) == 0 {
		fmt.Fprintln(output, textIfNone)
	}
	for _, finding := range findings {
		fmt.Fprintf(output, "%s %s: %s\n  Action: %s\n", strings.ToUpper(string(finding.Severity)), finding.Code, finding.Summary, finding.Action)
	}
}

func formatBacklog(site *SiteReport) string {
	if site.Owed == (Backlog{}) && site.hasFileBacklog {
		return "files, count unknown"
	}
	if site.Owed == (Backlog{}) {
		return "nothing"
	}
	return fmt.Sprintf("%d records, %d files, %s", site.Owed.Records, site.Owed.Files, formatBytes(float64(site.Owed.Bytes)))
}

func formatRate(site *SiteReport) string {
	if site.Rate == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f records/s, %.0f files/s, %s/s", site.Rate.Records, site.Rate.Files, formatBytes(site.Rate.Bytes))
}

func formatTimeLeft(site *SiteReport) string {
	switch {
	case site.SecondsLeft != nil:
		return (time.Duration(math.Ceil(*site.SecondsLeft)) * time.Second).String()
	case site.Owed != Backlog{}:
		return "unknown"
	default:
		return "-"
	}
}

func formatBytes(byteCount float64) string {
	if byteCount < 1000 {
		return fmt.Sprintf("%.0f B", byteCount)
	}
	prefixes := "kMGTPE"
	for byteCount /= 1000; byteCount >= 1000 && len(prefixes) > 1; byteCount /= 1000 {
		prefixes = prefixes[1:]
	}
	return fmt.Sprintf("%.1f %cB", byteCount, prefixes[0])
}

// WriteText prints the explanation for a terminal.
func (e *Explanation) WriteText(output io.Writer) error {
	table := newTable(output)
	fmt.Fprintf(table, "Envelope %s: shard %d, created at site %s\n\n", e.EnvelopeID, e.Shard, e.OriginSite)
	writeFindings(table, e.Findings, "Available: both sites serve the envelope.")
	writeRow := func(label string, getCell func(*SiteDiagnosis) any) {
		cells := [2]string{"-", "-"}
		for index := range e.Sites {
			if e.Sites[index].IsReachable {
				cells[index] = cmp.Or(fmt.Sprint(getCell(&e.Sites[index])), "-")
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", label, cells[0], cells[1])
	}
	fmt.Fprint(table, "\n\tSITE a\tSITE b\n")
	writeRow("Read", func(s *SiteDiagnosis) any { return s.ReadResult })
	writeRow("Reaches the other site", func(s *SiteDiagnosis) any { return !s.IsPeerSiteGone })
	writeRow("Reaches the witness", func(s *SiteDiagnosis) any { return s.IsWitnessReachable })
	writeRow("Replicas answering", func(s *SiteDiagnosis) any { return fmt.Sprintf("%v of %v", s.AnsweringReplicas, s.Replicas) })
	writeRow("Leader", func(s *SiteDiagnosis) any {
		if s.Leader == 0 {
			return "none"
		}
		return s.Leader
	})
	writeRow("Detached", func(s *SiteDiagnosis) any { return s.IsDetached })
	writeRow("Has a grant", func(s *SiteDiagnosis) any { return s.HasGrant })
	writeRow("Home", func(s *SiteDiagnosis) any { return s.HomeSite })
	writeRow("Can order steps", func(s *SiteDiagnosis) any { return s.CanOrderSteps })
	writeRow("Status", func(s *SiteDiagnosis) any { return s.Status })
	writeRow("Steps", func(s *SiteDiagnosis) any { return fmt.Sprintf("%d, %d tentative", s.Version, s.TentativeSteps) })
	writeRow("Files missing", func(s *SiteDiagnosis) any {
		if s.MissingFileCount == nil {
			return "unknown"
		}
		return fmt.Sprintf("%d of %d", *s.MissingFileCount, s.FileCount)
	})
	for _, site := range e.Sites {
		for _, hash := range site.MissingFiles {
			fmt.Fprintf(table, "Missing at site %s: %s\n", site.Site, hash)
		}
	}
	return table.Flush()
}
