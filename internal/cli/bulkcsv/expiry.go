package bulkcsv

import (
	"fmt"
	"slices"
	"time"
)

// expiryColumn holds the expiry cells until all are read, because a later cell can decide their date order.
type expiryColumn struct {
	column *Column
	// orders holds the date orders in which all cells are valid. orderSource names what last excluded one.
	orders      []DateOrder
	orderSource string
	// cells is indexed by row number.
	cells map[int]timestamp
}

func newExpiryColumn(order DateOrder) *expiryColumn {
	column := &expiryColumn{orders: DateOrders, cells: map[int]timestamp{}}
	if order != "" {
		column.orders, column.orderSource = []DateOrder{order}, "--date-order"
	}
	return column
}

func (c *expiryColumn) addCell(rowNumber int, column *Column, text string) error {
	cell, err := parseTimestamp(text)
	if err != nil {
		return err
	}
	orders := slices.DeleteFunc(slices.Clone(c.orders), func(order DateOrder) bool {
		_, isValid := cell.dates[order]
		return !isValid
	})
	if len(orders) == 0 {
		return fmt.Errorf("%.80q does not have the date order %s of %s", text, c.orders[0], c.orderSource)
	}
	if len(orders) < len(c.orders) {
		c.orders, c.orderSource = orders, fmt.Sprintf("row %d", rowNumber)
	}
	c.column, c.cells[rowNumber] = column, cell
	return nil
}

// setExpiryTimes completes rows after the last one has been parsed.
func (p *rowParser) setExpiryTimes(rows []Row) {
	for index := 0; index < len(rows) && len(p.errors) < maxErrorCount; index++ {
		row := &rows[index]
		cell, isPresent := p.expiry.cells[row.Number]
		if !isPresent {
			continue
		}
		var err error
		if row.ExpiresAt, err = cell.resolveInstant(p.expiry.orders, p.options.TimeZone); err == nil {
			err = CheckExpiry(row.ExpiresAt, p.options.MinExpiryTime)
		}
		if err != nil {
			p.addCellError(row.Number, p.expiry.column, err)
		}
	}
	slices.SortStableFunc(p.errors, func(a, b CellError) int { return a.Row - b.Row })
}

// CheckExpiry refuses an expiryTime before minExpiryTime. A zero value of either passes.
func CheckExpiry(expiryTime, minExpiryTime time.Time) error {
	if !expiryTime.IsZero() && expiryTime.Before(minExpiryTime) {
		return fmt.Errorf("the expiry %s is in the past; correct it, or pass --allow-past-expiry to repeat an earlier command", expiryTime.Format(time.RFC3339))
	}
	return nil
}
