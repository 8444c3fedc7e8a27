# A step beside its file's copies

## Questions for separate machines

On [2 x 10 machines](version-5-on-separate-machines.md) an action with a 400 KB file had a p99 of 168 to 233 ms, and the relay 126 to 151. One machine cannot say why, because a transfer costs no time there.

1. Which wait sets the p99: the local copies, the third holder, the two commits, or the file's crossing?
2. What do unsafe prototypes gain that remove each of them? That bounds the designs of [serial-path.md](serial-path.md#what-remains).
3. Where does a late file wait: in the sender's pacing, in a queue, or on a stalled machine?
