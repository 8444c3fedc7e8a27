package clustertime

import "time"

// ReadLatestTime is ReadTime for a caller that needs an upper bound of the time. No disputed time is certain.
func (c *Clock) ReadLatestTime() (latest time.Time, isCertain bool) {
	agreed, isCertain := c.ReadTime()
	lag, lead := c.GetDispute()
	return agreed.Add(lead), isCertain && lag == 0 && lead == 0
}

// GetEarliestTime returns the earliest time that any location may be right about.
func (c *Clock) GetEarliestTime() time.Time {
	lag, _ := c.GetDispute()
	return c.GuessTime().Add(-lag)
}
