# The seam between records and files

## Problem

A `two_site` receipt must mean that all of the envelope's files are at both sites, and a site must never commit a live
entry whose files it lacks. Checking every file of the envelope at every step would put a file lookup on three machines
behind each `view`, and grow with the envelope.

## Decision: gate only what no earlier gate covered

Each stored step records whether it was appended while its site was attached. Such a step is *gated*: the peer ingested
it only while holding all files of the envelope. By induction, the next entry needs to list only its own files and those
of the ungated steps just before it. In normal operation a `view` lists no file and passes the gate with no I/O. After
an outage, the first step on each touched envelope lists the backlog's files once.

Steps that reached a site by snapshot are ungated whatever their flag says; two floor positions mark them.

The same predicate answers three questions, so they cannot disagree: what the peer's gate must check, whether the home
must fetch files before it appends, and whether a receipt needs an express copy first.

## The upload outbox is the log

A `single_site` upload must cross later and hold back `in_sync` until then. Options:

1. A flag beside the file on its three replicas, drained by one of them. It needs its own ownership, failover, clearing
   and counting, and it races with the owed list for the same file.
2. An entry in the log of the shard that the file's hash selects (chosen). It is durable through Raft, is shipped with the
   backlog, and lands on the peer's owed list like any step's file. It costs one local commit per upload, only while the
   site is alone. It is appended only after a `Detach`, where no takeover can skip it.

## Counting what is owed

One file can be on the owed lists of all shards (a bulk send). Counting list entries would report 50,000 files for one.
Each reference therefore carries `is_new`, set only by the request that first brought the file to the site, and only
those count. Both logs keep running totals, so the status also includes files whose records have not arrived yet.
The figure is low by a file whose first request was rejected and whose second found it stored.

## Wrong guess: a rebuilt site needs only the referenced files

An upload that was acknowledged as `two_site` and is not referenced yet appears in no shard. A site rebuilt from shard
snapshots alone would lack it, and lose it with the other site. The snapshot of each shard therefore ends with a listing
of that shard's share of the site's files.

## Express copies carry a suffix

Sending the whole envelope with each action is quadratic: 450 KB per `view` on an envelope with 1,800 steps. The leader
remembers up to which version the peer has confirmed a copy, and sends only the steps after it. Copies are keyed by log
position, so the mirror drops them with one range scan as it passes, and re-seeding adopts them in order.
