# GS17: slow reads take a node past 2 GiB while its memory budget shows 0

**Found by** an independent tester of tenants and custody, a model.

**Symptom.** 1,100 slow reads of a record of 250 KB, whose JSON had 1.5 MB, took a node from 95 to 2,052 MiB. None was charged or refused. The kill by the kernel is inferred.

**Cause.** A record is charged by its stored size, and not at all up to 256 KiB. Its JSON can be six times as large, and stays in memory until the client has read it. List and feed pages have the same exemption.

**Open.** No fix has been tried. Planned rule: Charge the encoded length once a write blocks, or stream every record over 64 KiB. Lower the exemption to the budget divided by the limit of requests.

**Test**, expected to fail. `TestResponseThatWaitsForItsClientIsChargedToTheMemoryBudget` finds 943 KB uncharged in one write.
