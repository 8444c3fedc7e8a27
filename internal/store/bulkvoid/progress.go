package bulkvoid

import (
	"cmp"
	"fmt"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// cursorFormat ends with a list's cursor, whose checksum binds it to the cluster, the tenant and the bulk send.
const cursorFormat = "%d.%d.%d.%t.%s"

// progress is the state of a pass. It travels in the cursor, so any node of either site can continue the pass.
type progress struct {
	voidedCount, alreadyTerminalCount, unavailableCount uint32
	// hasIncompletePage means that the counts may omit envelopes.
	hasIncompletePage bool
	// listCursor selects the first page that is not counted.
	listCursor string
}

// firstPageCursor stands for an empty listCursor. No list's cursor is that short.
const firstPageCursor = "-"

func (p progress) encodeCursor() string {
	return fmt.Sprintf(cursorFormat, p.voidedCount, p.alreadyTerminalCount, p.unavailableCount, p.hasIncompletePage, cmp.Or(p.listCursor, firstPageCursor))
}

func decodeCursor(cursor string) (p progress, err error) {
	if cursor == "" {
		return p, nil
	}
	_, err = fmt.Sscanf(cursor, cursorFormat, &p.voidedCount, &p.alreadyTerminalCount, &p.unavailableCount, &p.hasIncompletePage, &p.listCursor)
	if p.listCursor == firstPageCursor {
		p.listCursor = ""
	}
	if err != nil || p.encodeCursor() != cursor {
		return p, newCursorError(cursor)
	}
	return p, nil
}

func newCursorError(cursor string) error {
	return problem.Errorf(problem.InvalidRequest, "cursor is %.80q; expected the next_cursor of an earlier answer", cursor)
}

func (p progress) buildReport() storeapi.BulkVoidReport {
	return storeapi.BulkVoidReport{VoidedCount: int(p.voidedCount), AlreadyTerminalCount: int(p.alreadyTerminalCount), UnavailableCount: int(p.unavailableCount)}
}

func (p progress) buildUnfinishedReport() storeapi.BulkVoidReport {
	report := p.buildReport()
	report.NextCursor = p.encodeCursor()
	return report
}
