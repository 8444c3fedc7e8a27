package sites

// canGrantSolo and canGrantTakeover use the site's current closed value, which bounds that of every stale request.
func (m *model) canGrantSolo(st *state, siteIndex, number uint8) bool {
	isBarred := st.witness.takeover[1-siteIndex] > st.sites[siteIndex].closed && number <= st.witness.barred[1-siteIndex]
	return m.canGrant(&st.witness, siteIndex) && (!isBarred || m.mutation == soloUnconditional)
}

func (m *model) canGrantTakeover(st *state, siteIndex uint8) bool {
	return m.canGrant(&st.witness, siteIndex) &&
		(st.witness.granted[1-siteIndex] <= st.sites[siteIndex].closed || m.mutation == takeoverUnconditional)
}

func (m *model) recordGrant(st *state, siteIndex uint8, kind grantKind, number uint8) {
	raise := func(value *uint8) {
		if number > *value || m.mutation == witnessOverwrites {
			*value = number
		}
	}
	if kind == grantSolo || m.mutation != takeoverKeepsGranted {
		raise(&st.witness.granted[siteIndex])
	}
	if kind == grantTakeover {
		raise(&st.witness.takeover[siteIndex])
		barredNumber := st.sites[siteIndex].closed + 1
		if m.mutation == takeoverBarsOnlyClosed {
			barredNumber--
		}
		st.witness.barred[siteIndex] = max(st.witness.barred[siteIndex], barredNumber)
	}
	st.grantReplies[siteIndex][kind] = max(st.grantReplies[siteIndex][kind], number)
}

// canGrant needs the reports of both sites, or the operator's confirmation and the report of siteIndex.
func (m *model) canGrant(w *witness, siteIndex uint8) bool {
	isTrusted := w.isDiskConfirmed || m.mutation == witnessOneReport || m.mutation == witnessTrustsIntactDisk && w.disk != diskEmpty
	return !w.isRecovering() || isTrusted && !w.awaitingReport[siteIndex] || m.mutation == witnessTrustsOldDisk
}

// canConfirmDisk assumes that the operator tells the truth about an intact disk.
func (m *model) canConfirmDisk(w *witness) bool {
	isAccepted := w.disk == diskCurrent || w.disk == diskEmpty && m.mutation == confirmEmptyDisk || w.disk != diskEmpty && m.mutation == confirmOldDisk
	return w.isRecovering() && !w.isDiskConfirmed && isAccepted
}

func (m *model) restartWitness(w *witness, disk witnessDisk) {
	for siteIndex := range w.granted {
		if disk == diskEmpty || disk&(1<<siteIndex) != 0 {
			w.granted[siteIndex], w.takeover[siteIndex] = 0, 0
		}
	}
	// A disk stays old until both sites have reported.
	w.awaitingReport, w.reportedNumbers, w.disk = [2]bool{true, true}, [2]uint8{}, max(w.disk, disk)
	w.reportedBarred = [2]uint8{}
	w.isDiskConfirmed = w.isDiskConfirmed && m.mutation == confirmationSurvivesRestart
}

// downgradeTakeoverGrants makes a solo grant of each takeover grant that siteIndex holds or may still receive.
func downgradeTakeoverGrants(st *state, siteIndex uint8) {
	replies := &st.grantReplies[siteIndex]
	replies[grantSolo], replies[grantTakeover] = max(replies[grantSolo], replies[grantTakeover]), 0
	st.sites[siteIndex].grant = min(st.sites[siteIndex].grant, grantSolo)
}

// getReportedBarredNumber returns 0 if the peer of s has ingested every Takeover of s.
func (m *model) getReportedBarredNumber(s *site) uint8 {
	switch {
	case !s.skipping && s.findTakeoverPosition(maxLogLength+1) <= s.confirmedPosition:
		return 0
	case s.skipping, s.mirrorOpen && m.mutation != reportIgnoresOpenMirror:
		return s.closed + 1
	default:
		return s.closed
	}
}

func (m *model) recordReport(st *state, siteIndex uint8) {
	if m.mutation != takeoverGrantSurvivesReport {
		downgradeTakeoverGrants(st, siteIndex)
	}
	st.witness.reportedBarred[siteIndex] = m.getReportedBarredNumber(&st.sites[siteIndex])
	w, number := &st.witness, st.sites[siteIndex].detachNumber
	if m.mutation == witnessStaleReport && number > 0 {
		number--
	}
	if w.reportedNumbers[siteIndex], w.awaitingReport[siteIndex] = number, false; w.isRecovering() {
		return
	}
	recovered := witness{granted: w.granted, takeover: w.takeover, barred: w.barred}
	if m.mutation == witnessReportOverwrites {
		recovered = witness{}
	}
	for index, reported := range w.reportedNumbers {
		recovered.granted[index] = max(recovered.granted[index], reported)
		if w.reportedBarred[index] != 0 && m.mutation != witnessRecoversGrantedOnly {
			recovered.barred[index] = max(recovered.barred[index], w.reportedBarred[index])
			recovered.takeover[index] = max(recovered.takeover[index], reported)
		}
	}
	*w = recovered
}
