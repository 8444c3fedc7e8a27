# CU3: a backlog of large records used a fifth of an idle link

**Found by** an independent tester of the catch-up, a model.

**How it showed.** 6,000 records of 8 KB crossed an idle link of 20 Mbit/s at 3.2 Mbit/s, against 14.3 with `05315de`. The script of N45 missed its limit of 20 s by 6 s.

**Cause.** The [shared pacer](../../internal/flow/pacing/shared.go) spaced a record by its reservation of 1 KiB. The window left as a burst, which the pacer took for a queue.

**Fix.** The spacing follows the size that was sent.

**Test.** `TestRecordBeyondItsReservationIsSpacedByItsSize` fails without the fix. The script of N45 passes, in 18 s. The tester measured 10.9 Mbit/s with the same correction, in one run.

**Cost.** None known. The rest of the gap is the cost of K30, which also paces a backlog's last 1,024 entries.
