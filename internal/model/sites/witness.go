package sites

// canGrantSolo and canGrantTakeover use the site's current closed value, which bounds that of every stale request.
func (m *model) canGrantSolo(st *state, siteIndex uint8) bool {
	return m.canGrant(&st.witness, siteIndex) &&
		(st.witness.takeover[1-siteIndex] <= st.sites[siteIndex].closed || m.mutation == soloUnconditional)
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
	w.isDiskConfirmed = w.isDiskConfirmed && m.mutation == confirmationSurvivesRestart
}

func (m *model) recordReport(st *state, siteIndex uint8) {
	w, number := &st.witness, st.sites[siteIndex].detachNumber
	if m.mutation == witnessStaleReport && number > 0 {
		number--
	}
	if w.reportedNumbers[siteIndex], w.awaitingReport[siteIndex] = number, false; w.isRecovering() {
		return
	}
	recovered := witness{granted: w.granted, takeover: w.takeover}
	if m.mutation == witnessReportOverwrites {
		recovered = witness{}
	}
	for index, reported := range w.reportedNumbers {
		recovered.granted[index] = max(recovered.granted[index], reported)
		if m.mutation != witnessRecoversGrantedOnly {
			recovered.takeover[index] = max(recovered.takeover[index], reported)
		}
	}
	*w = recovered
}
