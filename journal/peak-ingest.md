# What a surge of writes does to readers

Date: 2027-01-01. Status: current, but the gates have been replaced by [one scheduler and one budget](scheduler.md). Dropping the log from the page cache was undone in 78e7646.

**Problem.** The cluster accepted 8 million points a second, but dashboards' p99 was 0.5 to 1.2 s at every rate from 2 million up. That the rate hardly mattered was the clue. `--scenario ingest` has
50 tenants start at once, so its first third of a second brings a million new series, whatever the rate. In a phase of a minute, one bad second is the p99. The benchmark now says how many
queries took over 200 ms, and when the last of them was.

That explains the figure and does not excuse it: a fleet that comes back after an outage starts in the same way. And once, at 3 million on a quiet machine, the cluster did not get over it. After 15 s it held 37 GiB, partitions had
lost their leaders, and nearly every write timed out (d474c6d; the machine's host was also short of processors in that run).

## Three causes

We found the first two in a heap profile, and the third by reading. They were fixed together, so we don't know what each is worth.

**A request took five times its size.** A decoded request lives in a few slices that come from a pool. A surge empties the pool, `append` grows a long slice by a quarter at a time, and the series decoded so far point into
every one of the outgrown copies. So the slower the answers, the more requests were open, the more fresh memory was touched, and the slower the answers. Those slices now double (bbd7f14).

**The gates were no bound.** A *gate* limits the bytes of the requests that are being decoded and stored. Each held a sixteenth of `--memory`, which by default is most of the machine: 6 GiB, or over ten million decoded points for one node. Nothing is stored sooner for being decoded
and waiting. A gate now holds 256 MiB at most, and the rest wait compressed (f15b0cb).

**Readers waited behind the new series.** A read waits until its replica has applied what was committed, and creating a series takes many times longer than appending a point. A leader committed as many as it was sent.
It now has at most 16,384 under way, shared between tenants as memory is. The others wait at the leader, before the log, where only their sender waits for them (f15b0cb).

The leader could already answer "throttled", and we first meant to use that. But the parcel is then sent again on each beat with all its labels, so a large request would cross the network dozens of times.
A gate at the intake sends nothing twice, but a request holds its place there until its slowest partition answers, and one stalled partition would stop everybody's new series.

## Where it stands

Six nodes on a quiet 32-core machine, one run each, with five minutes of history. Rates include the stand-in's own 0.3 million. The 90 s rows are one run of 72e524a, one phase after the other, so the second creates no series:
`tidemark bench --fill 5m --warmup 35s --duration 25s --scenario ingest=3e6,ingest=3e7 --scenario-duration 90s --recovery 20s`. The 15 s rows are from just before f15b0cb's larger heap.

| Offered, million a second | For | Accepted | Cores | GiB | Query p99, ms | Over 200 ms | The last, at | The stand-in's write p99, ms |
|---|---|---|---|---|---|---|---|---|
| 3.3 | 15 s | 3.2 | 21.6 | 16.0 | 408 | 38 of 729 | 6.6 s | 1,734 |
| 3.3 | 90 s | 3.3 | 17.9 | 16.9 | 383 | 105 of 4,534 | 15.3 s | 3,764 |
| 40 | 15 s | 8.9 | 25.5 | 17.2 | 1,048 | 261 of 741 | the end | 3,615 |
| 30 | 90 s | 13.3 | 26.6 | 15.5 | 713 | 567 of 4,547 | the end | 2,429 |

No answer was wrong, and no page false or missed.

**At 3.3 million**, no dashboard took 200 ms in the last 75 s. We reckoned that the onset would then be a third of a percent of ten minutes, and the p99 under 200 ms. **That guess was wrong.** Ten minutes on 7cf3fd0, with a full hour of history, kept the backlog under 4 s
and the p99 at 92 ms for the first minute, but ended with 388 ms: 1,100 of 29,905 queries were slow, the last at second 596. [We looked for the cause below.](#ten-minutes-again)
Before the fixes (31e318e), ten minutes were all accepted, but the onset left a backlog of 89 s, took 36 GiB, and made the p99 1.5 s.

**The onset still hurts.** For 4 to 15 s the neighbours' writes take seconds, and in the longer run 196 of them timed out. The machine is full then, and a gate that is fair to 50 tenants gives away a great deal. Requests
that follow a series' first also find it unknown, and send its labels again. Stopping that is what we would try next.

**Under overload** throughput rose and memory did not: senders that are behind put several points of a series in one request, which is far cheaper. These senders wait for each answer, so most were slowed, and 3% of their requests got 503.
None of the stand-in's did. In the 20 s after it, query p99 was 72 ms and write p99 294. [Ten minutes of overload](overload.md) came later. We ran no rate between 3.3 and 30 million for longer than its onset.

## Ten minutes, again

We went looking for what sets in after the first minute, and **did not find it**. On the code that had shown it (d8d1299), with 20 minutes of history, no dashboard took 200 ms from the 42nd second to the 210th, while the nodes wrote
30 checkpoints a second and trimmed their logs. So checkpoints are not the cause. That run's onset was bad, though: 1,356 of the neighbours' writes timed out. We did not run that code for ten minutes again.

Later code ran the ten minutes twice, with an hour of history: `tidemark bench --warmup 35s --duration 45s --scenario ingest=3e6 --scenario-duration 600s --recovery 1s`.

| | Query p99, ms | Over 200 ms, of 29,923 | Write p99, ms | Cores | GiB |
|---|---|---|---|---|---|
| 7d8a5b5 | 109 | 123, in 11 of the 600 seconds | 649 | 16.5 | 17.9 |
| Just before 78e7646, with its change | 84 | 46, scattered | 228 | 15.7 | 12.5 |

Neither got worse with time. Our best guess at the 388 ms is the host under the virtual machine, which at other times took as much as eight cores' worth away. That was not recorded for that run, so watch `steal` when you repeat this.

**A wrong guess: the page cache.** The logs write 200 MB a second, each time to other pages, and a virtual machine pays dearly for a page that it has never touched. Writing 800 MiB took 3.9 and 1.8 s, against 0.4 when each piece
was dropped from the cache after its sync. So the log kept only its newest 256 MiB cached (8e9a76c; the first row has it). But an hour later the machine had touched its memory, and the same test showed next to nothing. In one cluster, a node without it
used the same processor time as two with it, and a restart that had to read its log from the disk took 9.1 s instead of 7.1. It came out again in 78e7646.
