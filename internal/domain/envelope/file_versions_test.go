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
			create := newCreate(newParty("p1", Role_ROLE_SIGNER, 1))
			create.Files = []*File{newFileVersion("lease", 1, 0), newFileVersion("annex", 2, 0)}
			e := newTestEnvelope(t, create)
			for _, files := range test.steps {
				e.appendStep(t, &Request{Type: typeView, PartyId: "p1", Files: files})
			}
			var current []byte
			for content := byte(1); content < 6; content++ {
				request := &Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("photo", 8, 0), newFileVersion("lease", 9, content)}}
				if err := request.CheckReplacedFiles(e.iterateFiles); err == nil {
					current = append(current, content)
				} else {
					require.Equal(t, problem.VersionConflict, err.Code)
					require.Contains(t, err.Detail, "files[1].replaces")
					require.False(t, err.IsPermanent)
				}
			}
			require.Equal(t, test.expectedCurrent, current)
		})
	}
}

func (e *testEnvelope) iterateFiles(yield func(uint32, []*File) bool) {
	for _, step := range e.steps {
		if !yield(step.Version, step.Request.Files) {
			return
		}
	}
}

func TestPreconditionHashCoversWhatTheStepHashOmits(t *testing.T) {
	stepHashes, preconditionHashes := map[string]bool{}, map[uint64]bool{}
	for _, replaced := range [][2]byte{{0, 0}, {1, 0}, {0, 1}, {2, 0}, {1, 2}} {
		e := newTestEnvelope(t, newCreate(newParty("p1", Role_ROLE_SIGNER, 1)))
		e.appendStep(t, &Request{Type: typeView, PartyId: "p1", Files: []*File{newFileVersion("a", 3, replaced[0]), newFileVersion("b", 4, replaced[1])}})
		stepHashes[string(e.steps[1].Hash)], preconditionHashes[e.GetPreconditionHash()] = true, true
	}
	require.Len(t, stepHashes, 1)
	require.Len(t, preconditionHashes, 5)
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
