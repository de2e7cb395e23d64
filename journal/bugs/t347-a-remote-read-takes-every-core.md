# T347: streamed remote reads of native histograms keep their cores for minutes, so other tenants' queries fail and their rules stand still

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Streamed remote reads of native histograms keep their cores for minutes, so other tenants' queries fail and their rules stand still. It takes a rare combination for minutes (but any tenant can do it at will, with valid data). Ordinary sketches are slow for the same reason. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, which asks for samples and not for chunks, passed 3 of 3.

A node has 2 cores. A tenant stores one series with an hour of delta histograms. Each has 2,000 buckets, other than those of the one before.

It makes three remote reads of `STREAMED_XOR_CHUNKS`, and hangs up after 5 s.

149 s later, when the script ends, another tenant's query still gets 503, "more work than it can do in time". Its alert has not paged. In the control the reads succeed, and the page takes about 20 s.

Milder data, one run each:

| Data | Result |
|---|---|
| The same with 160 buckets (`--small`) | The neighbour's queries failed for 29 s |
| 65 minutes of a Datadog distribution from 100 hosts, with 100 log-normal values in each sketch | 17 s as chunks, and 0.4 s as samples |

## The cause, as the tester gave it

By reading. `seriesFrames` in internal/api/remoteread/remoteread.go gives a whole series to Prometheus's chunk encoder. That encodes its chunk anew whenever a histogram has a bucket that the chunk lacks, and fills every histogram up to all the chunk's buckets.

`laterPoints.Next` calls `ctx.Err` only every 4,096 points of one series. That call is also what gives up the core. So a shorter series never yields, and is never stopped.

## The same mistake elsewhere, and a fix that would end its whole kind

Call `ctx.Err` after every histogram. Begin a new chunk when the buckets would grow by much, or answer such a read with samples if the client accepts them.

## What has been tried

No fix has been tried yet.
