package envelope

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/problem"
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
		"two successors in a step": {[][]*File{{newFileVersion("lease", 3, 1), newFileVersion("copy", 4, 1)}}, []byte{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			create := newCreate(newParty("p1", Role_ROLE_SIGNER, 1))
			create.Files = []*File{newFileVersion("lease", 1, 0), newFileVersion("annex", 2, 0)}
			e := newTestEnvelope(t, create)
			initial := e.State
			for _, files := range test.steps {
				e.appendStep(t, &Request{Type: typeView, PartyId: "p1", Files: files})
			}
			listCurrent := func(state *State) (current []byte) {
				for content := byte(1); content < 6; content++ {
					if err := state.CheckRequest(&Request{Type: typeSign, PartyId: "p1", Files: []*File{newFileVersion("lease", 9, content)}}, nil); err == nil {
						current = append(current, content)
					} else {
						require.Equal(t, problem.VersionConflict, err.Code)
					}
				}
				return current
			}
			require.Equal(t, test.expectedCurrent, listCurrent(&e.State))
			require.Equal(t, []byte{1, 2}, listCurrent(&initial), "a copy of the state is independent")
		})
	}
}

func TestListProbableBases(t *testing.T) {
	newFile := func(name string, number byte) *File {
		return &File{Name: name, Sha256: append(make([]byte, 31), number)}
	}
	state := &State{}
	for number := range byte(9) {
		state.files = state.files.applyFiles([]*File{newFile("lease.pdf", number), newFile("annex.pdf", 100+number)}, uint32(number)+1)
	}
	listNumbers := func(file *File) (numbers []byte) {
		for _, hash := range state.ListProbableBases(file) {
			numbers = append(numbers, hash[31])
		}
		return numbers
	}
	require.Equal(t, []byte{0, 4, 5, 6, 7, 8}, listNumbers(newFile("lease.pdf", 50)))
	require.Equal(t, []byte{0, 106, 7, 107, 8, 108}, listNumbers(newFile("signed.pdf", 50)))
	require.Equal(t, []byte{2}, listNumbers(&File{Sha256: newFile("", 50).Sha256, Replaces: newFile("", 2).Sha256}))
	require.Empty(t, listNumbers(newFile("lease.pdf", 8)))
}
