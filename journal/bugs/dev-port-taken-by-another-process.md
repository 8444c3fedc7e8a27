# GD2: another process took a port of `serafin dev --base-port 0`

**Found by** a model that reran the testers' scripts. It was seen once in about 400 runs.

**Symptom.** A node could not listen on its port, and the cluster failed to start.

**Cause.** Inferred, since the failure did not recur. The placeholder socket keeps the kernel from assigning its port: 5,000 listeners on port 0 got none of 100 reserved ports.
But it must allow the node's explicit bind, and so allows anyone's. A program that finds a free port by listening on port 0, closes it and binds it later can therefore take a port that was reserved in between.

**Fix.** Free ports are drawn from 61000 to 65535, above Linux's default ephemeral range, so the kernel offers them to no program. After 32 ports that are in use, it falls back to an ephemeral one.

**What remains.** A program that names such a port itself can still take it, also on a host whose ephemeral range was extended. Passing the listeners to the nodes would end that, but a killed node's port must refuse connections, and earlier releases cannot inherit one.

**Test.** `TestReservationAvoidsPortsThatTheKernelOffersToOtherPrograms` fails without the fix.
