# PE7: an express copy lacked the deferred start of retention

**Found by** a model, by reading the fix of [HL4](disputed-step-time-ends-deadlines.md).

**Symptom.** In a test of one shard, a site adopted the express copy of an envelope that the lost site had completed at a disputed time. Its retention then counted from that time, which may be days early.

**Cause.** The change of the policy precedes the step only in the log, which an express copy overtakes.

**Fix.** The copy has a flag, and its receiver marks the start as unknown when it stores the copy. Its leader then stores an undisputed time, as for any such envelope.

**Test.** `TestExpressCopyDefersTheStartOfRetention` fails without the fix.

**Cost.** One more row is read for each express copy.
