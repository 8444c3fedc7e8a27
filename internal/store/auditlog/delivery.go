package auditlog

import (
	"context"
	"log/slog"
	"time"

	"serafin.example/store/internal/domain/storeapi"
)

// deliveryRetryDelay is the pause between the attempts to deliver a spooled record.
const deliveryRetryDelay = 2 * time.Second

// beginSpooled needs a shard only if the spool cannot be written, or if it is full and needsShards is set.
func (l *Log) beginSpooled(ctx context.Context, record Record, needsShards bool) (FinishFunc, error) {
	entry, firstAttempt := l.spool.beginRequest(record, needsShards)
	if entry == nil {
		return l.beginReplicated(ctx, record, true)
	}
	if firstAttempt != nil {
		l.startWrite(func() { l.deliverEntry(entry) })
	}
	if !l.storeSpool(ctx) {
		if _, err := l.createEnvelope(ctx, l.spool.getRecord(entry)); err != nil {
			l.spool.finishRequest(entry, Unknown)
			return nil, err
		}
	} else if firstAttempt != nil {
		waitBriefly(ctx, firstAttempt)
	}
	return func(ctx context.Context, outcome Outcome) {
		if attempt := l.spool.finishRequest(entry, outcome); outcome != Unknown {
			ctx, cancel := context.WithTimeout(ctx, maxOptionalWait)
			defer cancel()
			l.storeSpool(ctx)
			waitBriefly(ctx, attempt)
		}
	}, nil
}

// storeSpool writes all copies, and returns once one is durable, so that a hung disk blocks no command.
func (l *Log) storeSpool(ctx context.Context) (isDurable bool) {
	results := make(chan error, len(l.spool.copies))
	for _, target := range l.spool.copies {
		l.startWrite(func() { results <- l.spool.writeCopy(target) })
	}
	for range l.spool.copies {
		select {
		case err := <-results:
			if err == nil {
				return true
			}
			slog.Debug("cannot write a copy of the spooled audit records", "error", err)
		case <-ctx.Done():
		case <-l.ctx.Done():
		}
	}
	return false
}

// deliverEntry returns once both sites have the record with its last outcome, or the Log is closed.
func (l *Log) deliverEntry(entry *spoolEntry) {
	for l.ctx.Err() == nil {
		record, attempt := l.spool.beginAttempt(entry)
		ctx, cancel := context.WithTimeout(l.ctx, writeTimeout)
		receipt, err := l.writeRecord(ctx, record)
		cancel()
		close(attempt)
		if err != nil {
			slog.Debug("a spooled audit record is not delivered yet", "id", record.ID, "error", err)
		} else if receipt.Durability == storeapi.TwoSite && l.spool.removeIfFinal(entry, record) {
			l.storeSpool(l.ctx)
			return
		}
		select {
		case <-l.ctx.Done():
		case <-entry.changed:
		case <-time.After(deliveryRetryDelay):
		}
	}
}
