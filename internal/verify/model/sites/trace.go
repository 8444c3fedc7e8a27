package sites

import "fmt"

// DescribeAction describes a, given the state that follows it.
func (m *model) DescribeAction(st *state, a action) string {
	self, name := &st.sites[a.site], 'a'+rune(a.site)
	switch a.kind {
	case actionIngest:
		return fmt.Sprintf("%c ingests %s", name, m.describeEntry(st, 1-a.site, self.mirrorPosition))
	case actionIngestStaleEntry:
		return fmt.Sprintf("%c ingests the lost group's entry at position %d", name, self.mirrorPosition)
	case actionConfirm:
		return fmt.Sprintf("%c accepts the confirmation of position %d", name, a.argument)
	case actionStartKeepCheck:
		return fmt.Sprintf("%c appends %s, and reveals no decision on its Creates", name, m.describeEntry(st, a.site, self.logLength))
	case actionEndKeepCheck:
		return fmt.Sprintf("%c %s", name, keepResultDescriptions[a.argument])
	case actionExpireLeases:
		return fmt.Sprintf("the leases that %c issued expire", name)
	case actionRequestSolo:
		return fmt.Sprintf("witness grants solo(%c, %d)", name, a.argument)
	case actionRequestTakeover:
		return fmt.Sprintf("witness grants takeover(%c, %d)", name, a.argument)
	case actionCommitGrant:
		return fmt.Sprintf("%c commits a %s grant", name, []string{"", "solo", "takeover"}[a.argument])
	case actionCommitPeerGrant:
		return fmt.Sprintf("%c commits the grant of its peer", name)
	case actionCommitPartialGrant:
		return fmt.Sprintf("%c commits a partial grant above position %d", name, self.privatePosition)
	case actionAnswerRoundTrip:
		return fmt.Sprintf("the peer answers the round trip of %c for envelope %d", name, a.argument)
	case actionStoreExpressCopy:
		return fmt.Sprintf("%c stores an express copy up to %s", name, m.describeEntry(st, 1-a.site, a.argument))
	case actionRestartWitness:
		return "witness restarts on " + [...]string{"its current disk", "a disk that lacks the grants of a", "a disk that lacks the grants of b", "a disk that lacks all grants", "an empty disk"}[a.argument]
	case actionConfirmDisk:
		return "the operator confirms the witness's disk"
	case actionReportToWitness:
		return fmt.Sprintf("%c reports its detach number to the witness", name)
	case actionLoseSite:
		return fmt.Sprintf("%c loses its group", name)
	case actionReseed:
		return fmt.Sprintf("%c re-seeds its peer", name)
	}
	return fmt.Sprintf("%c appends %s", name, m.describeEntry(st, a.site, self.logLength))
}

func (m *model) describeEntry(st *state, siteIndex, position uint8) string {
	e := st.sites[siteIndex].log[position]
	var text string
	switch {
	case m.isPurge(e):
		text = fmt.Sprintf("Purge(envelope %d)", e.envelope)
	case e.kind == entryStep && e.argument == 1:
		text = fmt.Sprintf("Create(envelope %d)", e.envelope)
	case e.kind == entryStep:
		text = fmt.Sprintf("Step(envelope %d, version %d, keyed %t)", e.envelope, e.argument, e.hasFlag(flagKeyed))
	case e.kind == entryTransferOwn:
		text = "Transfer(own)"
	case e.kind == entryTransferBack:
		text = "Transfer(back)"
	default:
		names := map[entryKind]string{entryDetach: "Detach", entryResync: "Resync", entryTakeover: "Takeover"}
		text = fmt.Sprintf("%s(%d)", names[e.kind], e.argument)
	}
	if e.hasFlag(flagSkipped) {
		text += ", skipped"
	}
	return fmt.Sprintf("%c%d %s", 'a'+siteIndex, position, text)
}
