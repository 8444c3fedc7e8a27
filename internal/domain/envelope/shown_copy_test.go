package envelope

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/test/knownbug"
)

func TestNewShownCopyDoesNotReplaceTheSignedVersion(t *testing.T) {
	shown, signed := newFileVersion("shown", 3, 0), newFileVersion("lease", 3, 1)
	for name, steps := range map[string][][]*File{
		"view before the signature": {{shown}, {signed}},
		"view, then no replaces":    {{shown}, {newFileVersion("lease", 3, 0)}},
		"interleaved view":          {{shown}, {newFileVersion("shown", 5, 0)}, {signed}},
		"same step, copy last":      {{signed, shown}},
		"same step, copy first":     {{shown, signed}},
		"same step, no replaces":    {{shown, newFileVersion("lease", 3, 0)}},
	} {
		t.Run(name, func(t *testing.T) {
			e := newLeaseEnvelope(t, append(steps, []*File{newFileVersion("shown", 4, 0)})...)
			checkSignature := func(fileName string) *problem.Error {
				request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion(fileName, 9, 3)}}
				return e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles)
			}
			require.Nil(t, checkSignature("lease"))
			require.ErrorContains(t, checkSignature("shown"), `already replaced by "shown" with sha256 0404`)
			require.Equal(t, name == "interleaved view", slices.Contains(listCurrentFiles(t, e, clusterversion.ExtendedRules), 3), "the result of version 5 must not change")

			e.appendStep(t, &Request{Type: typeView, PartyId: "p1", Files: []*File{newFileVersion("lease", 6, 0)}})
			for _, fileName := range []string{"lease", "renamed"} {
				require.ErrorContains(t, checkSignature(fileName), `already replaced by "lease" with sha256 0606`)
			}
		})
	}
}

func TestShownCopyDoesNotKeepAReplacedVersionCurrent(t *testing.T) {
	e := newLeaseEnvelope(t, []*File{newFileVersion("shown", 3, 0), newFileVersion("lease", 3, 1)}, []*File{newFileVersion("lease", 4, 0)})
	request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("renamed", 9, 3)}}
	require.ErrorContains(t, e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles), `already replaced by "lease"`)
}

func TestShownCopyThatIsSignedWithoutReplacesAfterAnotherViewIsCurrent(t *testing.T) {
	e := newLeaseEnvelope(t, []*File{newFileVersion("shown", 3, 0)}, []*File{newFileVersion("shown", 5, 0)}, []*File{newFileVersion("lease", 3, 0)})
	request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("lease", 9, 3)}}
	require.Nil(t, e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles), "the newest lease cannot be signed")
}

func TestShownCopyIsNewContentWhenItIsSigned(t *testing.T) {
	for _, name := range []string{"lease", "signed"} {
		for _, isViewedAgainFirst := range []bool{false, true} {
			e := newLeaseEnvelope(t, []*File{newFileVersion("shown", 3, 0)})
			steps := []*Request{
				{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion(name, 3, 0)}},
				{Type: typeView, PartyId: "p1", Files: []*File{newFileVersion("shown", 5, 0)}},
			}
			if isViewedAgainFirst {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				e.steps = append(e.steps, &Step{Version: uint32(len(e.steps) + 1), Request: step})
			}
			checkSignature := func(replacedContent byte) *problem.Error {
				request := &Request{Type: typeSign, PartyId: "p2", Files: []*File{newFileVersion(name, 9, replacedContent)}}
				return e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles)
			}
			require.Nil(t, checkSignature(3), "name %s, isViewedAgainFirst %v", name, isViewedAgainFirst)
			if name == "lease" {
				require.ErrorContains(t, checkSignature(1), `already replaced by "lease" with sha256 0303`, "a signer of the original drops a signature")
			}
		}
	}
}

func TestShownCopyThatAPreconditionHasReplacedStaysReplaced(t *testing.T) {
	e := newLeaseEnvelope(t, []*File{newFileVersion("shown", 3, 0)}, []*File{newFileVersion("lease", 4, 3)})
	request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("lease", 3, 0)}}
	require.ErrorContains(t, e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles), `already replaced by "lease" with sha256 0404`)
}

func TestShownCopyBesideItsSuccessorStaysReplaced(t *testing.T) {
	for _, isCopyFirst := range []bool{false, true} {
		e, files := newLeaseEnvelope(t, []*File{newFileVersion("shown", 3, 0)}), []*File{newFileVersion("lease", 4, 3), newFileVersion("shown", 3, 0)}
		if isCopyFirst {
			slices.Reverse(files)
		}
		e.appendStep(t, &Request{Type: typeSign, PartyId: "p1", Files: files})
		require.NotContains(t, listCurrentFiles(t, e, clusterversion.CorrectedRules), byte(3), "isCopyFirst %v", isCopyFirst)
	}
}

func TestCheckedShownCopyIsNewContentWhenItIsSigned(t *testing.T) {
	for _, checkedContent := range []byte{0, 3} {
		e := newLeaseEnvelope(t, []*File{newFileVersion("shown", 3, 0)}, []*File{newFileVersion("shown", 3, 3)})
		e.appendStep(t, &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("lease", 3, checkedContent)}})
		require.Equal(t, []byte{2, 3}, listCurrentFiles(t, e, clusterversion.CorrectedRules), "the signature checks content %d", checkedContent)
	}
}

func TestCopyThatAnyStepHasAttachedIsNewContentUnderAnInitialName(t *testing.T) {
	for _, stepType := range []StepType{typeSign, typeView} {
		e := newLeaseEnvelope(t)
		e.steps = append(e.steps,
			&Step{Version: 2, Request: &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("shown", 3, 0)}}},
			&Step{Version: 3, Request: &Request{Type: stepType, PartyId: "p2", Files: []*File{newFileVersion("lease", 3, 0)}}})
		require.Equal(t, []byte{2, 3}, listCurrentFiles(t, e, clusterversion.CorrectedRules), "a signer of the original drops the last lease")
		require.Equal(t, []byte{1, 2, 3}, listCurrentFiles(t, e, clusterversion.ExtendedRules), "the result of version 5 must not change")
	}
}

func TestReplacedVersionOfALaterDocumentStaysReplacedUnderAnInitialName(t *testing.T) {
	e := newLeaseEnvelope(t)
	for _, file := range []*File{newFileVersion("signed", 3, 0), newFileVersion("signed", 4, 0), newFileVersion("lease", 3, 0)} {
		e.steps = append(e.steps, &Step{Version: uint32(len(e.steps) + 1), Request: &Request{Type: typeSign, PartyId: "p1", Files: []*File{file}}})
	}
	require.NotContains(t, listCurrentFiles(t, e, clusterversion.CorrectedRules), byte(3))
}

func TestShownCopyIsStaleOnceItsDocumentHasChanged(t *testing.T) {
	for name, test := range map[string]struct{ first, second *File }{
		"both replace their copies":    {newFileVersion("lease", 5, 3), newFileVersion("lease", 9, 4)},
		"first replaces the original":  {newFileVersion("lease", 5, 1), newFileVersion("lease", 9, 4)},
		"first has no replaces":        {newFileVersion("lease", 5, 0), newFileVersion("lease", 9, 4)},
		"second replaces the original": {newFileVersion("lease", 5, 3), newFileVersion("lease", 9, 1)},
		"second attaches its copy":     {newFileVersion("lease", 5, 3), newFileVersion("lease", 4, 4)},
		"name that the create lacks":   {newFileVersion("signed", 5, 3), newFileVersion("signed", 9, 4)},
		"second renames the original":  {newFileVersion("lease", 5, 3), newFileVersion("signed", 9, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			e := newLeaseEnvelope(t, []*File{newFileVersion("shown-p1", 3, 0)}, []*File{newFileVersion("shown-p2", 4, 0)})
			checkSignature := func(file *File, version clusterversion.Version) *problem.Error {
				return e.CheckReplacedFiles(&Request{Type: typeSign, PartyId: "p2", Files: []*File{file}}, NewLimits(version), e.iterateFiles)
			}
			require.Nil(t, checkSignature(test.first, clusterversion.CorrectedRules))
			for _, step := range []*Request{
				{Type: typeSign, PartyId: "p1", Files: []*File{test.first}},
				{Type: typeView, PartyId: "p2", Files: []*File{newFileVersion("shown-p2", 4, 0), newFileVersion("shown-later", 6, 0)}},
			} {
				e.steps = append(e.steps, &Step{Version: uint32(len(e.steps) + 1), Request: step})
			}
			require.ErrorContains(t, checkSignature(test.second, clusterversion.CorrectedRules), "with sha256 0505")
			require.Nil(t, checkSignature(test.second, clusterversion.ExtendedRules), "the result of version 5 must not change")
			for _, file := range []*File{newFileVersion(test.first.Name, 9, 5), newFileVersion(test.first.Name, 9, 6), newFileVersion("annex", 9, 4), newFileVersion("annex", 9, 2)} {
				require.Nil(t, checkSignature(file, clusterversion.CorrectedRules), "file %v", file)
			}
		})
	}
}

func TestDocumentsThatShareANameAreReplacedSeparately(t *testing.T) {
	for name, steps := range map[string][][]*File{
		"renamed documents": {{newFileVersion("signed", 3, 1)}, {newFileVersion("signed", 4, 2)}},
		"unnamed copies":    {{newFileVersion("shown-1", 3, 0), newFileVersion("shown-2", 4, 0)}, {newFileVersion("", 5, 3)}, {newFileVersion("", 6, 4)}},
		"copies of a name":  {{newFileVersion("shown", 3, 0), newFileVersion("shown", 4, 0)}, {newFileVersion("shown", 5, 3)}, {newFileVersion("shown", 6, 4)}},
	} {
		e := newLeaseEnvelope(t, steps[:len(steps)-1]...)
		request := &Request{Type: typeSign, PartyId: "p1", Files: steps[len(steps)-1]}
		require.Nil(t, e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles), name)
	}
}

func TestShownCopyStaysACopyAfterARefreshOrAsEvidence(t *testing.T) {
	newView := func(files ...*File) *Request { return &Request{Type: typeView, PartyId: "p2", Files: files} }
	newSignature := func(files ...*File) *Request { return &Request{Type: typeSign, PartyId: "p1", Files: files} }
	shown, signedOriginal, signedCopy := newFileVersion("shown", 4, 0), newFileVersion("lease", 5, 1), newFileVersion("lease", 9, 4)
	refreshes := []*Request{newView(newFileVersion("shown", 3, 0)), newView(newFileVersion("shown", 4, 3))}
	refreshesOfOriginal := []*Request{newView(newFileVersion("shown-p1", 6, 0)), newView(newFileVersion("shown", 1, 0)), newView(newFileVersion("shown", 4, 1))}
	renamedRefreshes := []*Request{refreshes[0], newView(newFileVersion("shown-again", 4, 3))}
	attachedCopy, signedOtherCopy := newFileVersion("lease", 4, 0), newFileVersion("lease", 5, 6)
	for name, test := range map[string]struct {
		views      []*Request
		first      *Request
		secondFile *File
	}{
		"refreshed":                      {refreshes, newSignature(signedOriginal), signedCopy},
		"refreshed, copy first":          {refreshes, newSignature(signedCopy), signedOriginal},
		"refreshed and attached":         {refreshes, newSignature(attachedCopy), signedOriginal},
		"renamed and attached":           {renamedRefreshes, newSignature(attachedCopy), signedOriginal},
		"refreshed original":             {refreshesOfOriginal, newSignature(signedOtherCopy), signedCopy},
		"refreshed original, copy first": {refreshesOfOriginal, newSignature(signedCopy), signedOtherCopy},
		"refreshed original, attached":   {refreshesOfOriginal, newSignature(attachedCopy), signedOtherCopy},
		"evidence":                       {[]*Request{newView(shown)}, newSignature(signedOriginal, shown), signedCopy},
		"checked evidence":               {[]*Request{newView(shown)}, newSignature(signedOriginal, newFileVersion("shown", 4, 4)), signedCopy},
		"evidence of a new name":         {[]*Request{newView(shown)}, newSignature(signedOriginal, newFileVersion("evidence", 4, 0)), signedCopy},
	} {
		t.Run(name, func(t *testing.T) {
			e, limits := newLeaseEnvelope(t), NewLimits(clusterversion.CorrectedRules)
			for _, step := range append(slices.Clone(test.views), test.first) {
				require.Nil(t, e.CheckReplacedFiles(step, limits, e.iterateFiles))
				e.steps = append(e.steps, &Step{Version: uint32(len(e.steps) + 1), Request: step})
			}
			refusal := e.CheckReplacedFiles(newSignature(test.secondFile), limits, e.iterateFiles)
			require.NotNil(t, refusal)
			require.ErrorContains(t, refusal, `already replaced by "lease"`)
			require.Nil(t, e.CheckReplacedFiles(newSignature(newFileVersion("lease", 8, test.first.Files[0].Sha256[0])), limits, e.iterateFiles))
		})
	}
}

// checkAfterSteps requires that each of steps is accepted, and then checks a signature with file. A step with a name that starts with "shown" is a view.
func checkAfterSteps(t *testing.T, file *File, steps ...*File) *problem.Error {
	requests := make([]*Request, len(steps))
	for index, stepFile := range steps {
		if requests[index] = newFileRequest(typeSign, stepFile); strings.HasPrefix(stepFile.Name, "shown") {
			requests[index].Type = typeView
		}
	}
	return checkAfterRequests(t, file, requests...)
}

func TestRefreshOfAShownCopyChangesNoVersionOfTheDocument(t *testing.T) {
	file := newFileVersion
	shown, signed := file("shown", 3, 0), file("lease", 5, 1)
	for name, test := range map[string]struct {
		steps                        []*File
		staleContent, currentContent byte
	}{
		"late view of a replaced version": {[]*File{shown, signed, file("lease", 6, 5), file("shown", 5, 3)}, 5, 6},
		"view of the newest version":      {[]*File{shown, signed, file("shown", 5, 3), file("shown", 4, 0)}, 1, 5},
		"reverted copy that is attached":  {[]*File{shown, file("shown", 4, 3), file("shown", 3, 4), file("lease", 3, 3)}, 1, 3},
		"return to a stale copy":          {[]*File{shown, signed, file("shown", 5, 0), file("shown", 3, 5)}, 3, 5},
		"return to the document":          {[]*File{file("shown", 1, 0), file("shown", 3, 1), file("shown", 1, 3), file("shown", 4, 1)}, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			require.NotNil(t, checkAfterSteps(t, file("lease", 9, test.staleContent), test.steps...))
			require.Nil(t, checkAfterSteps(t, file("lease", 9, test.currentContent), test.steps...))
		})
	}
}

func TestSuccessorOfAStaleCopyDropsNoSignature(t *testing.T) {
	knownbug.ExpectFailure(t, "QM3", "a signature is dropped")
	refusal := checkAfterSteps(t, newFileVersion("lease", 9, 4), newFileVersion("shown", 3, 0), newFileVersion("lease", 5, 1), newFileVersion("shown", 4, 3))
	require.NotNil(t, refusal, "a signature is dropped")
}

func TestSignersOfACopyAndOfTheOriginalConflictUnderANewName(t *testing.T) {
	refusal := checkAfterSteps(t, newFileVersion("signed", 9, 1), newFileVersion("shown", 3, 0), newFileVersion("signed", 5, 3))
	require.NotNil(t, refusal, "a signature is dropped")
	require.Nil(t, checkAfterSteps(t, newFileVersion("signed", 9, 5), newFileVersion("shown", 3, 0), newFileVersion("signed", 5, 3)))
}

// checkAfterRequests is checkAfterSteps for steps of any type and with several files.
func checkAfterRequests(t *testing.T, file *File, requests ...*Request) *problem.Error {
	e, limits := newLeaseEnvelope(t), NewLimits(clusterversion.CorrectedRules)
	for index, request := range requests {
		require.Nil(t, e.CheckReplacedFiles(request, limits, e.iterateFiles), "step %d", index)
		e.steps = append(e.steps, &Step{Version: uint32(len(e.steps) + 1), Request: request})
	}
	return e.CheckReplacedFiles(newFileRequest(typeSign, file), limits, e.iterateFiles)
}

func newFileRequest(stepType StepType, files ...*File) *Request {
	return &Request{Type: stepType, PartyId: "p1", Files: files}
}

func TestViewCanUndoTheChangeOfALaterDocument(t *testing.T) {
	require.Nil(t, checkAfterRequests(t, newFileVersion("addendum", 9, 3), newFileRequest(typeSign, newFileVersion("addendum", 3, 0)),
		newFileRequest(typeView, newFileVersion("addendum", 4, 3)), newFileRequest(typeView, newFileVersion("addendum", 3, 4))))
}

func TestSignedCopyReplacesTheVersionThatItsViewHasReplaced(t *testing.T) {
	for name, signed := range map[string]*File{"replaced": newFileVersion("draft", 5, 4), "attached": newFileVersion("draft", 4, 0)} {
		require.NotNil(t, checkAfterRequests(t, newFileVersion("lease", 9, 1), newFileRequest(typeView, newFileVersion("draft", 1, 1)),
			newFileRequest(typeView, newFileVersion("draft", 4, 1)), newFileRequest(typeSign, signed)), name)
	}
}

func TestRefreshOfACopyDoesNotReplaceADocumentThatAViewHasAdded(t *testing.T) {
	knownbug.ExpectFailure(t, "QZ3", "the newest version is refused")
	refusal := checkAfterRequests(t, newFileVersion("addendum", 9, 3), newFileRequest(typeView, newFileVersion("addendum", 3, 0)),
		newFileRequest(typeView, newFileVersion("shown", 3, 0)), newFileRequest(typeView, newFileVersion("shown", 4, 3)))
	require.Nil(t, refusal, "the newest version is refused")
}

func TestRefreshOfACopyRevivesNoVersionOfADocumentThatAViewHasAdded(t *testing.T) {
	knownbug.ExpectFailure(t, "QZ5", "a signature is dropped")
	refusal := checkAfterRequests(t, newFileVersion("addendum", 9, 3), newFileRequest(typeView, newFileVersion("addendum", 3, 0)), newFileRequest(typeView, newFileVersion("shown", 4, 0)),
		newFileRequest(typeView, newFileVersion("addendum", 5, 3)), newFileRequest(typeSign, newFileVersion("addendum", 6, 5)), newFileRequest(typeView, newFileVersion("shown", 3, 4)))
	require.NotNil(t, refusal, "a signature is dropped")
}
