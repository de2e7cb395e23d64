# A fifth attack: on the defences that were rewritten

Date: 2027-01-01. Kind: record. Status: current.

One day's changes replaced net/http for small writes, the names of series in the log, the scheduler's queue, the loops of `rate` and `sum`, and the purging of blocks. Someone who had written none of that read it, and then attacked it.

The cluster had three nodes on loopback, each with `--memory 512MiB` and two processors. One node was attacked, while an honest tenant wrote through it, raised a new alert every second, and asked it for `/-/ready`, `/metrics` and `/admin`.
Left alone, its slowest page took 16.9 s from the write, and the node had 43 MiB resident. Most figures are from one run, on a busy machine.

## What broke

An idle connection is charged a fixed 32 KiB, so it must keep nothing of what its client has sent. It kept five things. Each has a test that failed first.

| What it kept | Measured | What changed |
|---|---|---|
| The first request of a write loop, which net/http holds until its handler returns | 10,000 short headers on each of 1,600 connections: **565 MiB, and the honest tenant's write was refused.** Now 130 MiB, or 257 with TLS | The loop empties that request |
| The map of the last request's headers | 102 kB for 600 headers in 4 kB | More than 32 go to net/http |
| Earlier heads, through the unused end of a reused slice | 99 kB, if each request has one header fewer | The slice is cleared |
| The last answer | As long as the answer | It is dropped once it is sent |
| The first line of the last request, because net/http remembers the method, which is a part of that string | URLs of 60 kB on 6,400 connections: 411 MiB. Now 52 | A line of over 8 KiB is the last on its connection |

The last has nothing to do with the write loop, and is older. We found it because one case of the new test still failed after the other fixes.

Our first idea was to leave large heads to net/http. But their size can't be told from the parsed request, which keeps the text of headers that it no longer lists. Emptying it needs no such sum.

## What held

| Attack | Result |
|---|---|
| 12,000 silent connections; 9,600 bodies that stop short; pipelined writes with a wrong token; a connection that goes to and fro between the loop and net/http; writes whose sender hangs up. Each also with TLS | No honest request failed. The slowest page took 18.4 s, and the slowest probe 0.2 s |
| Smuggling: 950,000 fuzzed heads against net/http's parser | No head was read in two ways |
| One tenant's 200 to 600 clients at once, with large writes, queries, deletions, rule groups, and all of those | 399 MiB at most. The slowest page took 18.2 s, and the slowest honest write 0.85 s |
| `label_replace` that makes labels of 200 kB, grows one eightfold twelve times, or is nested 300 deep; `quantile` of 20,000 series at 10,000 steps | All ended within their timeout of 3 s, nearly all refused. 167 MiB at most |
| One tenant posts groups of 500 kB until it is refused | It got 21, and the honest tenant then got 10. The share of parsed rules stopped both before the catalog's room did |
| `rate`, `increase` and `delta` with NaN, infinities, stale markers, resets, huge and tiny values, and steps from 1 ms to a day | 12 million steps equal Prometheus's and the instant query's. 30,000 sums have the same bits with AVX2 and without. 720 fuzzed rounds of whole queries match Prometheus |
| Serial numbers and purging: three tenants write values that name their series, some of them late, through 166 deletions, two reshardings and nine restarts, with blocks of 10 s in a bucket | Of 162,000 points none was lost, came back or was in another series, also with each node down in turn |

Bodies that stop short came nearest to the limit, at 434 MiB. Once those connections had gone, the heap fell back to 8 MiB, so nothing leaks.

## What was only read

We found no fault in these, and did not run them.

- **Serial numbers at a recovery, a restore or mixed versions.** A leader takes them from what it has applied, a shard gives none twice, and a record is checked for its tenant and number before a point goes in. An out-of-date number can only make a series unknown, which the sender's labels then cure.
- **Sizing by `max_series`.** Only an administrator can raise that limit, and a tenant is then widened at once only while it has at most half of it, so the series that a resharding makes again fit. The reshardings above were ordered by hand.
- **The bucket's origins**, of which we read the documents and the restore.
- **The hold for a write whose sender has gone.** The loop asks the kernel before the outcome is reported, so it is the same as before. The write keeps its place in the queue meanwhile, which it used to give up.

## What we left

A tenant that holds over a third of the catalog's room can be stopped from growing by one other, which takes half of the rest. That follows from the rule that each may hold what it leaves free. It loses nothing that it has.
