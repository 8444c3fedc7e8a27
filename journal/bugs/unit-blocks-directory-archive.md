# GE15: a read-only archive was attached, and the systemd unit made it so

**Found by** an independent tester of the edges between features, a model.

**Symptom.** Under `ProtectSystem=strict`, attaching a copy succeeded, and nothing was archived afterwards.

**Cause.** The unit allowed no write to a directory archive, and the attach let each node only read `identity`.

**Fix.** The unit allows `/mnt/archive`, and the manual has the drop-in for another path. An attach that names a location or credentials makes each node write an empty object, and read one that the receiving node has just written. That also finds a node that still uses another copy.

**Tests.** `TestAttachRefusesAReadOnlyCopy`.

**The finder's script.** It passes, but only because it reads the unit and the manual; systemd was not run.

**Cost.** Under an Object Lock the empty objects stay.
