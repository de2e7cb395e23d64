# What a surge of writes does to readers

**Problem.** The cluster accepted 8 million points a second, but dashboards' p99 was 0.5 to 1.2 s at every rate from 2 million up. That the rate hardly mattered was the clue. `--scenario ingest` has
50 tenants start at once, so its first third of a second brings a million new series, whatever the rate. In a phase of a minute, one bad second is the p99. The benchmark now says how many
queries took over 200 ms, and when the last of them was.

That explains the figure and does not excuse it: a fleet that comes back after an outage starts in the same way. And once, at 3 million on a quiet machine, the cluster did not get over it. After 15 s it held 37 GiB, partitions had
lost their leaders, and nearly every write timed out (d474c6d; the machine's host was also short of processors in that run).

## Three causes

We found the first two in a heap profile, and the third by reading. They were fixed together, so we don't know what each is worth.

**A request took five times its size.** A decoded request lives in a few slices that come from a pool. A surge empties the pool, `append` grows a long slice by a quarter at a time, and the series decoded so far point into
every one of the outgrown copies. So the slower the answers, the more requests were open, the more fresh memory was touched, and the slower the answers. Those slices now double (bbd7f14).

**The gates were no bound.** Each held a sixteenth of `--memory`, which by default is most of the machine: 6 GiB, or over ten million decoded points for one node. Nothing is stored sooner for being decoded
and waiting. A gate now holds 256 MiB at most, and the rest wait compressed (f15b0cb).

**Readers waited behind the new series.** A read waits until its replica has applied what was committed, and creating a series takes many times longer than appending a point. A leader committed as many as it was sent.
It now has at most 16,384 under way, shared between tenants as memory is. The others wait at the leader's desk, before the log, where only their sender waits for them (f15b0cb).

The desk could already answer "throttled", and we first meant to use that. But the parcel is then sent again on each beat with all its labels, so a large request would cross the network dozens of times.
A gate at the intake sends nothing twice, but a request holds its place there until its slowest partition answers, and one stalled partition would stop everybody's new series.

## Where it stands

The stand-in's load and the surge together, six nodes on a quiet 32-core machine, five minutes of history, one run each. The first rows are all onset.

| Offered, million a second | For | Accepted | Cores | GiB | Query p99, ms | Over 200 ms | The last, at | Fleet's write p99, ms |
|---|---|---|---|---|---|---|---|---|
| 3.3 | 15 s | 3.2 | 21.6 | 16.0 | 408 | 38 of 729 | 6.6 s | 1,734 |
| 40 | 15 s | 8.9 | 25.5 | 17.2 | 1,048 | 261 of 741 | the end | 3,615 |
