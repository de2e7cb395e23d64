# A9: a retried Influx line without a timestamp is stored twice

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open.** It was taken for a limit without a fix, and [the one way that was proposed](#what-was-tried) has failed. A review of the documents of 1a1dfa2e found it among our limits.

## Known issue

An Influx line without a timestamp is stored twice if it is sent again after a 503 or a lost answer. Send timestamps, as Telegraf does.

## Two histories

A node stores `order price=5`, and answers 204. A second later the same bytes come from the same address.

In one history a proxy has lost the answer, and this is the retry. There must be one point. In the other the answer arrived, and a second order had the same price. There must be two.
Line protocol has no id for a request, and the node cannot see what became of its answer. We store two, as InfluxDB does, since the other choice loses an acknowledged point.

A 503 that the node itself sent tells no more. A client without a queue drops that line, and its next one is a new measurement, which must not be given the earlier time.

## The second reader's verdict

An outside test of the fixes to the intake agreed, for the whole bug. A retry and an equal new measurement are the same bytes and need one point and two, and the node's own 503 does not tell it whether the client retries.

A later outside test read it again. Agreed, for the whole bug, by reading. A retry after an answer that a proxy lost and an equal new measurement are the same bytes from the same address, and need one point and two. A 503 does not tell them apart either, since the line may be committed after it and the client may or may not send it again.

## The test

`TestALineWithoutATimestampIsStoredOnceIfItIsRetried` in `test/cluster` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** The bytes, the address and the delay can all be the same. The only refusal is that of every line without a timestamp, which line protocol allows and the manual accepts. The promise that a retry is stored once is about a series and a timestamp, and such a line has none.

## What was tried

An outside review of f5a61808 overturned that verdict in part. After its own 503, a node could remember the request's hash and time for a retry horizon, and give a repeat that time. Commit b1aa8d2a has that. We took it back.

| History | Result |
|---|---|
| A line is stored, gets 503, and is retried at the same node | One sample, as it should be |
| A client without a queue sends `alive v=1` again and again, through a minute of 503s | Its first acknowledged sample is dated 63 s before it was sent |

The second is a wrong answer about an acknowledged sample, and can page for a host that is alive. The first needs the retry to reach the same node, and a lost answer stays as it is.
