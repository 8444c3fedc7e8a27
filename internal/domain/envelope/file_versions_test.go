package envelope

import (
	"bytes"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// newFileVersion derives both hashes from one byte each. A replacedContent of 0 sets no precondition.
func newFileVersion(name string, content, replacedContent byte) *File {
	file := &File{Name: name, Sha256: bytes.Repeat([]byte{content}, 32)}
	if replacedContent != 0 {
		file.Replaces = bytes.Repeat([]byte{replacedContent}, 32)
	}
	return file
}

func TestOnlyCurrentFilesCanBeReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		steps           [][]*File
		expectedCurrent []byte
	}{
		"step without files":       {[][]*File{nil}, []byte{1, 2}},
		"replaced with a new name": {[][]*File{{newFileVersion("signed", 3, 1)}}, []byte{2, 3}},
		"same name":                {[][]*File{{newFileVersion("lease", 3, 0)}}, []byte{2, 3}},
		"attachment":               {[][]*File{{newFileVersion("photo", 3, 0)}}, []byte{1, 2, 3}},
		"unnamed attachments":      {[][]*File{{newFileVersion("", 3, 0)}, {newFileVersion("", 4, 0)}}, []byte{1, 2, 3, 4}},
		"replaced by itself":       {[][]*File{{newFileVersion("lease", 1, 1)}}, []byte{1, 2}},
		"old version attached":     {[][]*File{{newFileVersion("lease", 3, 1)}, {newFileVersion("lease", 1, 0)}}, []byte{2, 3}},
		"old version restored":     {[][]*File{{newFileVersion("lease", 3, 1)}, {newFileVersion("lease", 1, 3)}}, []byte{1, 2}},
		"content under two names":  {[][]*File{{newFileVersion("approved", 1, 1)}, {newFileVersion("lease", 3, 0)}}, []byte{2, 3}},
		"two successors in a step": {[][]*File{{newFileVersion("lease", 3, 1), newFileVersion("copy", 4, 1)}}, []byte{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, version := range []clusterversion.Version{clusterversion.ExtendedRules, clusterversion.CorrectedRules} {
				require.Equal(t, test.expectedCurrent, listCurrentFiles(t, newLeaseEnvelope(t, test.steps...), version))
			}
		})
	}
}

// newLeaseEnvelope has the documents 1 and 2, and a view with each of steps.
func newLeaseEnvelope(t *testing.T, steps ...[]*File) *testEnvelope {
	create := newCreate(newParty("p1", Role_ROLE_SIGNER, 1))
	create.Files = []*File{newFileVersion("lease", 1, 0), newFileVersion("annex", 2, 0)}
	e := newTestEnvelope(t, create)
	for _, files := range steps {
		e.appendStep(t, &Request{Type: typeView, PartyId: "p1", Files: files})
	}
	return e
}

func listCurrentFiles(t *testing.T, e *testEnvelope, version clusterversion.Version) (current []byte) {
	for content := byte(1); content < 6; content++ {
		request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("photo", 8, 0), newFileVersion("lease", 9, content)}}
		if err := e.CheckReplacedFiles(request, NewLimits(version), e.iterateFiles); err == nil {
			current = append(current, content)
		} else {
			require.Equal(t, problem.VersionConflict, err.Code)
			require.Contains(t, err.Detail, "files[1].replaces")
			require.False(t, err.IsPermanent)
		}
	}
	return current
}

func TestReattachedFileCountsUnderItsNameFromCorrectedRules(t *testing.T) {
	for name, test := range map[string]struct {
		steps                         [][]*File
		expectedBefore, expectedAfter []byte
	}{
		"new file of its second name": {[][]*File{{newFileVersion("copy", 1, 0)}, {newFileVersion("copy", 3, 0)}}, []byte{1, 2, 3}, []byte{1, 2, 3}},
		"annex under the lease name":  {[][]*File{{newFileVersion("lease", 2, 0)}, {newFileVersion("lease", 3, 0)}}, []byte{2, 3}, []byte{3}},
		"shown beside its successor":  {[][]*File{{newFileVersion("lease", 3, 1), newFileVersion("shown", 1, 1)}}, []byte{1, 2, 3}, []byte{2, 3}},
		"last of an unguarded name":   {[][]*File{{newFileVersion("lease", 3, 0)}, {newFileVersion("lease", 1, 0)}}, []byte{2, 3}, []byte{2, 3}},
		"replaced, with a new name":   {[][]*File{{newFileVersion("lease", 3, 0)}, {newFileVersion("shown", 1, 0)}}, []byte{2, 3}, []byte{2, 3}},
		"successor with another name": {[][]*File{{newFileVersion("signed", 3, 1)}, {newFileVersion("lease", 1, 0)}}, []byte{2, 3}, []byte{2, 3}},
		"two documents with one name": {[][]*File{{newFileVersion("shown", 1, 0)}, {newFileVersion("shown", 2, 0)}}, []byte{1, 2}, []byte{1, 2}},
	} {
		e := newLeaseEnvelope(t, test.steps...)
		require.Equal(t, test.expectedBefore, listCurrentFiles(t, e, clusterversion.ExtendedRules), name)
		require.Equal(t, test.expectedAfter, listCurrentFiles(t, e, clusterversion.CorrectedRules), name)
	}
}

func TestNewFileOfSecondNameConflictsOnlyUnderThatName(t *testing.T) {
	e := newLeaseEnvelope(t, []*File{newFileVersion("copy", 1, 0)}, []*File{newFileVersion("copy", 3, 0)})
	checkSignature := func(name string) *problem.Error {
		request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion(name, 4, 1)}}
		return e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles)
	}
	require.Nil(t, checkSignature("lease"))
	require.ErrorContains(t, checkSignature("copy"), `step 3 has already replaced by "copy" with sha256 0303`)
	e.appendStep(t, &Request{Type: typeView, PartyId: "p1", Files: []*File{newFileVersion("lease", 1, 3)}})
	require.Nil(t, checkSignature("copy"), "a precondition has restored the content")
}

func TestReattachedOriginalStaysReplaced(t *testing.T) {
	e := newLeaseEnvelope(t, []*File{newFileVersion("lease", 3, 0)}, []*File{newFileVersion("lease", 1, 0)})
	checkSignature := func(replacedContent byte) *problem.Error {
		request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("lease", 4, replacedContent)}}
		return e.CheckReplacedFiles(request, NewLimits(clusterversion.CorrectedRules), e.iterateFiles)
	}
	require.Nil(t, checkSignature(3))
	require.ErrorContains(t, checkSignature(1), `step 2 has already replaced by "lease" with sha256 0303`)
}

func TestReplacedFileCannotBecomeTheLastOfItsName(t *testing.T) {
	e := newLeaseEnvelope(t, []*File{newFileVersion("lease", 3, 1)})
	checkFiles := func(version clusterversion.Version, files ...*File) *problem.Error {
		return e.CheckReplacedFiles(&Request{Type: typeView, PartyId: "p1", Files: files}, NewLimits(version), e.iterateFiles)
	}
	original, signed, successor := newFileVersion("lease", 1, 0), newFileVersion("lease", 3, 0), newFileVersion("lease", 4, 3)
	require.Nil(t, checkFiles(clusterversion.ExtendedRules, original))
	require.ErrorContains(t, checkFiles(clusterversion.CorrectedRules, original), `step 2 has already replaced by "lease" with sha256 0303`)
	require.ErrorContains(t, checkFiles(clusterversion.CorrectedRules, successor, signed), "files[1] would become the newest version")
	require.Nil(t, checkFiles(clusterversion.CorrectedRules, signed, successor))
	require.Nil(t, checkFiles(clusterversion.CorrectedRules, signed))
	require.Nil(t, checkFiles(clusterversion.CorrectedRules, newFileVersion("shown", 1, 0)))
}

func (e *testEnvelope) iterateFiles(yield func(uint32, *Request) bool) {
	for _, step := range e.steps {
		if !yield(step.Version, step.Request) {
			return
		}
	}
}

func TestVoidBeforeSealNeedsExtendedRules(t *testing.T) {
	create := newCreate(newParty("p1", Role_ROLE_SIGNER, 1))
	create.SealMode = SealMode_SEAL_MODE_MANUAL
	e := newTestEnvelope(t, create)
	e.appendStep(t, newSignAction("p1"))
	void := newAction(typeVoid, "")
	rejection := e.CheckRequest(void, NewLimits(clusterversion.FinalRules))
	require.Equal(t, problem.InvalidTransition, rejection.Code)
	require.False(t, rejection.IsPermanent)
	require.Nil(t, e.CheckRequest(void, NewLimits(clusterversion.ExtendedRules)))

	step := e.BuildStep(testID, void, ids.SiteA, testTimeMicro, e.sealer)
	require.Equal(t, Status_STATUS_VOIDED, step.Status)
	require.Empty(t, step.Seal)
	_, err := VerifyChain(testID, append(e.steps, step), jose.JSONWebKeySet{})
	require.NoError(t, err)
}
