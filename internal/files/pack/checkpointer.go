package pack

// checkpointer writes index checkpoints in the background, one at a time. They bound the memory of
// the index and the length of the log that the next start replays.
type checkpointer struct {
	index  *index
	limits limits
	// logEnd is the end of the last record applied to the index.
	logEnd location
	// logBytes is the length of the log since the start of the latest checkpoint.
	logBytes int64
	// pending is the latest checkpoint until it is known to be durable.
	pending *checkpoint
}

func (c *checkpointer) advanceLog(logEnd location, byteCount int64) {
	c.logEnd = logEnd
	c.logBytes += byteCount
	c.index.packs.extendPack(logEnd)
}

// startIfDue starts a checkpoint if a limit is reached. It first waits for the previous one, which
// slows writes down to the rate that the index sustains.
func (c *checkpointer) startIfDue() error {
	if c.logBytes < c.limits.checkpointBytes && c.index.changeCount.Load() < c.limits.checkpointChanges {
		return nil
	}
	return c.startCheckpoint()
}

func (c *checkpointer) startCheckpoint() error {
	if err := c.waitForPending(); err != nil {
		return err
	}
	pending := c.index.freezeChanges(c.logEnd)
	c.pending, c.logBytes = pending, 0
	go func() {
		pending.err = c.index.db.writeCheckpoint(pending)
		close(pending.finished)
	}()
	return nil
}

// waitForPending returns nil once the latest checkpoint is durable. It repeats a failed write.
func (c *checkpointer) waitForPending() error {
	if c.pending == nil {
		return nil
	}
	if <-c.pending.finished; c.pending.err != nil {
		if err := c.index.db.writeCheckpoint(c.pending); err != nil {
			return err
		}
	}
	c.pending = nil
	return nil
}

// flushChanges makes the whole index durable.
func (c *checkpointer) flushChanges() error {
	if err := c.startCheckpoint(); err != nil {
		return err
	}
	return c.waitForPending()
}
