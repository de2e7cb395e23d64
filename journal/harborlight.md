# Harborlight on 96 cores

Date: 2027-01-01. Kind: record. Status: replaced by [the runs on 24 machines](where-the-time-goes.md).

**Problem.** The aim was all of Harborlight on 96 cores and 256 GiB, for 30 minutes, with dashboards under 200 ms at p99 while a machine dies and returns. [The first attempt](harborlight-at-half.md) held half of it, and missed the p99 while the machine was dead.
Since then the [nodes have become even](even-nodes.md), and writes, queries and rules cheaper.

**Two thirds now holds for 30 minutes, but misses the p99 while a machine is dead. Half meets it then, except for its two largest tenants. All of it takes the writes, and not the rules and dashboards as well.**
[Capacity](../docs/capacity.md#harborlight) has the figures of the long run.

**How it was measured.** Twelve virtual machines of 8 cores ran one node each, with `--memory 21GiB`. Thirteen more ran the benchmark. For two thirds, each ran:

    tidemark-lab bench --url ... --receiver ... --part 4/13 --scale 20 --rules 266667 --qps 1000 --interval 16800ms --relayed 0 \
        --mix host=600,service=295,tenant=100,large=5 --fill 30m --fill-requests 16 --write-requests 4000 --warmup 60s --duration 20m \
        --scenario kill --victim 5 --scenario-duration 3m --recovery 7m

- The first part is the largest tenant alone, with `--relayed 0.25`, `--fill-requests 128` and `--write-requests 7000`. All other hosts send their own requests, of 60 points.
- A tenant with over 1.3 million series got a `max_series` of 1.5 times its series. That was all that was set, and it gave the largest a partition for each million of that limit.
- The heaviest panel reads 50,000 to 100,000 series.
- Every part asks as many queries. **So the largest tenant had a thirteenth of them, where it had a fifth in the first attempt,** and its panels are the dearest.
- The node's processes were killed without closing their connections. Its machine came back at once, so its peers were refused and not left waiting.

**The machines are not good ones.** Their network is a tunnel, which took 0.5 to 0.9 of each machine's 8 cores. The same loop ran twice as fast on some as on others, and the host took up to 1.4 cores of some.
We replaced the slowest server after the runs of all of it, and kept the replacement. Each figure is from one run.

## The runs, in order

| Share | Commit | History | Cores | Dashboard p99, ms: the largest tenant, and the parts with many tenants | |
|---|---|---|---|---|---|
| All, writes alone | dd208c4 | 5 min | 43 | not reached | Three parts of the benchmark could not send their backlog. |
| All, for 2 min | d156821 | 8 min | 62 | timeouts, and 1,300 or more | Every tenant was held, and the agents fell behind. |
| Two thirds, for 30 min | 0cbe6aa | 35 to 65 min | 41 | 213, and 134 to 149 | With a machine dead, 399, and 217 to 271. |
| Half, for 10 min | 7e6bb64 | 60 min and more | 34 | 139, and 88 to 107 | With a machine dead, 226, and 159 to 185. The second largest tenant had 204. |

No report has a wrong answer or a false page. The second run was stopped before most of its pages were due, and only six of its parts reported. One load machine was lost just after the third run. Its last line said that nothing was wrong, false or missed, but its other figures are left out.
Three quarters was not tried.

## The benchmark was the first limit

In the first run the servers took 8.2 million points a second, in 128,000 requests, and answered in 130 ms. Yet the backlog of three parts grew for good. Once all of a part's 15,000 connections were busy, a request for one node had to close a connection to another,
and requests timed out while they waited. Each opened 4,500 to 10,000 connections a second. With `--write-requests` (b178c49), all parts caught up.

That bound has a cost: a write may wait inside the benchmark, which a real agent's would not. The wait counts in its latency. In the long run, 386,000 of 143 million writes waited.

A step of the wall clock also showed as a query's latency, for the rest of a run. That was found in a rehearsal, and mended before these runs.

## What stops all of it

The writes alone leave the slower machines about 1.5 idle cores of 8. The rules loaded, the dashboards began, and within half a minute:

1. The slowest machine could not read its requests in time, so its intake sent no heartbeat.
2. That holds every tenant, as it must. All rules were then evaluated early, at up to 15,000 a second.
3. The other machines filled up. Writes took seconds, senders gave up and came back, and the holds went on.

It had not recovered after 90 s, when we stopped. Reading for queries and rules took 32% of the processor time, requests of agents 23%, applying 11%, snapshots 3% and the collector 3%.
Finding series was 12%. Two fifths of that was the filtering of series by their labels, which 7b6caf6 has since cut for hosts chosen by a prefix.

Three of the 51,000 answers that were reported for its steady phase were marked, all within 0.1 s and with every node alive. They said: `incomplete: partitions 87, 405 have no working majority of replicas; their points may be missing or out of date`.
Each named two partitions. We did not trace them.

So it is no longer balance, memory or the tunnel. It is the processor time of the slowest machine. The balancer takes all nodes to be equally fast, and each gets as many requests.

## What is left at two thirds

The machines were 64% busy, and one host's panel had a median of 27 ms. While the machine was dead, p99 was over 200 ms in most quarters of a minute. The worst of them came about 100 s after the death, as the rules caught up: 718 ms for the largest tenant and 331 in a part with many.
Windows were up to 114 s late then. No answer was marked, where the first attempt had 24 and 27.

No node handed over a partition for lack of processor time once the history was in. Two did during the fill, once each. In the overload of all of it there were about two changes of leader a second, where there had been 30.

Of the calls that queries made, 4 to 13% were hedges of a node that seemed stalled, and the slowest machine made the most. The disks are what bounds a longer run: the fullest had 4 of 24 GiB left.

## Half again

The first attempt's long run had 61 to 68 ms at half, on 38 cores, and 218 to 269 with a machine dead, when the largest tenant had 1,311. **So the failure costs less now, but the healthy p99 is worse.** These were other machines, with a longer history and another mix of tenants in the queries. We cannot say which part is the code's.
The machine that died was a fast one this time, and it was ready 20 s after its node was started.

In both runs, **a dead machine raised the median of all queries by about 17 ms,** though the others had idle cores. We did not find out why. A query then needs both of the other replicas of a quarter of its partitions, so it may just be waiting for the slower.

## What we would do next

1. Give a slow machine fewer leaders and fewer requests, by what it measures of itself.
2. Keep a busy intake's heartbeat going, or let it refuse early. Its silence turns one machine's trouble into work for all.
3. Find the 17 ms that a dead machine adds to the median.
4. Run three quarters, and run on machines that are alike.
