package pack

// maxFolioSize is the largest unit of the page cache. The kernel skips a folio that a range covers only partly.
const maxFolioSize = 2 << 20

type folioID struct {
	pack  packID
	index int64
}

// folioSet holds aligned ranges of maxFolioSize bytes.
type folioSet map[folioID]struct{}

// addCopy reports whether the set lacked any part of the copy of e.
func (s folioSet) addCopy(e entry) (isNew bool) {
	if e.pack.isStreamed() {
		return true
	}
	earlierCount := len(s)
	for index := int64(e.offset) / maxFolioSize; index*maxFolioSize < int64(e.offset)+headerLength+e.size; index++ {
		s[folioID{e.pack, index}] = struct{}{}
	}
	return len(s) > earlierCount
}
