package bulkvoid

// A pass with large metadata first counts its rows, over as many requests as that takes, so that a 413 precedes every void.

import (
	"context"
	"fmt"
	"strings"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// The cursor of the count has the number of rows so far, and a list's cursor.
const (
	countCursorPrefix = "count."
	countCursorFormat = countCursorPrefix + "%d.%s"
)

// checkRowCount takes a lower bound of the number of rows.
func (p *pass) checkRowCount(rowCount int) error {
	if maxSize := storeapi.GetMaxSharedSize(min(max(rowCount, 1), storeapi.MaxBulkRowCount)); p.MetadataSize > maxSize {
		return problem.Errorf(problem.TooLarge, "metadata has %d bytes, which each row stores; the limit for %d or more rows is %d", p.MetadataSize, rowCount, maxSize)
	}
	return nil
}

func isCountCursor(cursor string) bool {
	return cursor == "" || strings.HasPrefix(cursor, countCursorPrefix)
}

// countRows returns the cursor of the next request, or "" if this request may start to void.
func (p *pass) countRows(ctx context.Context, cursor string, startTime time.Time) (nextCursor string, err error) {
	var rowCount uint32
	var listCursor string
	if _, err := fmt.Sscanf(cursor, countCursorFormat, &rowCount, &listCursor); cursor != "" && err != nil {
		return "", newCursorError(cursor)
	}
	if p.checkRowCount(storeapi.MaxBulkRowCount) == nil {
		return "", nil
	}
	for isFirst := true; isFirst || time.Since(startTime) < maxPageStartTime; isFirst = false {
		page, err := p.startPage(ctx, listCursor)()
		if err != nil && isFirst {
			return "", err
		} else if err != nil {
			break
		}
		rowCount, listCursor = rowCount+uint32(len(page.Items)), page.NextCursor
		if err := p.checkRowCount(int(rowCount)); err != nil || listCursor == "" && time.Since(startTime) < maxPageStartTime {
			return "", err
		}
		if listCursor == "" {
			return progress{}.encodeCursor(), nil
		}
	}
	return fmt.Sprintf(countCursorFormat, rowCount, listCursor), nil
}
