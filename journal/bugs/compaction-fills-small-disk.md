# N39: compaction uses up the reserve of a small disk

**Found by** an independent tester of the file channel, a model.

**How it showed.** Purges took disks of 600 MiB from 60 MiB of free space to none.

**Cause.** Compaction copied up to 256 MiB without a check, and the reserve was 30 MiB.

**Fix.** A pack is compacted only if its copies leave half of the reserve free, and uploads cannot take that space meanwhile. That alone would free nothing on a small disk, so a pack now ends at a quarter of the reserve.

**Tests.** `TestCompactionWaitsUntilTheLiveFilesOfAPackFit` fails with the check taken out. `TestCompactionFreesSpaceOnASmallFullDisk` covers the pack size. The tester's script passes, and ends with 118 MiB free.

**Cost.** More packs on a file system under 20 GiB. A large pack that `05315de` wrote there keeps its deleted bytes until its live files fit.
