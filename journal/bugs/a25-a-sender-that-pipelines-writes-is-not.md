# A25: a sender that pipelines writes is not awaited for the second

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**A part of this bug is open.**

## Known issue

A write that is pipelined behind a slow query is not awaited. Nor is one of under 4 KiB that arrives with the end of a write that is chunked or over 64 KiB, or one behind several slow backfills.

## How it showed

A review of the documents of 1a1dfa2e found it. No real node has been seen to page for it.

## The cause

Once a connection's request was seen, heartbeats passed whatever lay behind it.

## The fix

`conntrack` counts the bytes that follow a write's body: in the kernel, in TLS and the write loop's buffer, and those that net/http reads later. Before each heartbeat it reports such a connection. The intake holds its tenant, for any sender, from a lateness before the write ahead was read.

**The cost:** a tenant that pipelines can have its alerts about missing data 5 s later, even if all that it pipelines is backfill. Each write in flight at a heartbeat costs a system call.

## What is left

net/http does not tell what its buffer holds. That would take a gate above TLS, as HTTP/2 has. And a query's connection may have only a read token, which must not be able to hold pages.

## The tests

`TestAWriteBehindAnotherIsReportedUntilItIsServed` in `api/writeloop`, and the last block of the heartbeat's scenario `late-requests`. `TestAWriteBehindAQueryIsReported` is marked.
