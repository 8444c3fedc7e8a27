# Contradictions of the manual

A model that listed the promises of release 0.3 found 37 pairs of statements that contradict each other. The rule was to keep the stronger statement unless the product cannot meet it.
Each pair was compared with the manual of release 0.4 and, where that left a doubt, with the code. Nothing was run for it but the tests of the manual.

## The product was fixed

| Stronger statement | Outcome |
| --- | --- |
| Data is given up only after a confirmation. A decommission deletes no last copy. | Fixed, with the [bugs](bugs.md) of lost disks and copies. |
| A directory can be the archive. | The systemd unit allows `/mnt/archive`, and the manual says how to add another. |
| No known bug loses data. Requests do not depend on the witness. | The statements were false. The known issues list the cases. |

## The stronger statement stands, and the exception is an open bug

| Statement | Bug |
| --- | --- |
| Overload gives no `single_site` answer. | K38, OV1 |
| After a power cut, `in_sync` returns without an operator. | Z12 to Z14 |

## One side only omitted a detail

Both now say what the code does: the 204 of a repeated purge, the exit status 2 of an import, the uploads that are refused, the 5 minutes that an import's times may be ahead, the scopes of uploads and holds,
the 400 for an unknown party of a terminal envelope, the derived key of an import, a session read at a site that lacks the version, the ends of a download link, four codes and reasons, archived files, the retention of imports,
the third copy in a site of seven, an import after a declaration, the header of a create in a link cut, wiping a disk, purges and restores, the proxy of a bucket, the aggregation of `serafin_lost_files`, and the runbook's sections for three alerts.

The status, a metric and an alert said that an under-replicated group has "fewer than three" copies, although a shard with four of five counts too. They now say that it lacks one.

Three pairs are no contradiction. The API accepts an `order` of 0, which the CLI and the Go client do not send. `disable_peer_lease` still works, and the changelog of 0.2 advises against it.
`prune` changes nothing if a needed object is missing, and deletes an unneeded one that was put back.

## The weaker statement stands

| Stronger statement | Why it does not hold |
| --- | --- |
| After any other 4xx the step was not applied. | An earlier attempt without an answer can be in the network for any time. |
| Changes of members work while the other site is down. | The removal of a node that is down needs the other site's references, or it could drop a last copy. |
| Any two machines of a site of seven may fail. | On fewer than five hosts, two hosts have three of five replicas. |
| Each site serves every file alone. | An evicted file is only in the site's archive, which can fail. |
| An audit record is at both sites before its operation. | A repair command must work while shards or a site are down. Its record is on one node's disks first. |
| `backup prune` erases backups. | It asks the cluster whether the purge still stands. Without that cluster, the operator must delete the repository. |
| Backups are encrypted. | The names of the objects are not. Hiding them needs a new format, which was not tried. |
