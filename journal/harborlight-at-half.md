# Half of Harborlight on 96 cores

Date: 2027-01-01. Kind: record. Status: replaced by [the second attempt](harborlight.md).

This was the first attempt. [The second](harborlight.md) got further.

**Problem.** The aim was all of Harborlight on 96 cores and 256 GiB, for 30 minutes, with dashboards under 200 ms at p99 while a machine dies and returns.
The most that this code had been given was a sixth of it. **Half of it holds, except for the dashboards' p99 while the machine is dead. Two thirds takes the writes but not the dashboards, and all of it does not take the writes.**

**How it was measured.** Twelve virtual machines of 8 cores ran one node each, with `--memory 21GiB`. Five or seven more ran the benchmark. For half, each of five ran:

    tidemark-lab bench --url ... --receiver ... --part 2/5 --scale 15 --rules 200000 --qps 750 --interval 16800ms --relayed 0 \
        --mix host=600,service=295,tenant=100,large=5 --fill 30m --warmup 60s --duration 20m \
        --scenario kill --victim 5 --scenario-duration 3m --recovery 7m

- The interval gives Harborlight's 8 million points a second for 150 million series.
- The first part is the largest tenant alone. It has `--relayed 0.25`, which is all the relays of the fleet, as in a benchmark of one part.
- The heaviest panel is `large`, of 50,000 to 100,000 series. The default, `largest`, grows with the fleet, and would have read 1.5 million. No such panel was asked for.
- Nothing was set for any tenant but its limits. No tenant was resharded, so the largest had 15 to 30 million series on 8 partitions.

**The machines are not good ones.** Their network is a tunnel, which took 1.1 to 1.4 of each machine's 8 cores, so that 96 cores were about 80. Its round trip is 2 ms at best. Each had 24 GiB of free disk, which is why no run has much over an hour of points.
The host took over 3 cores of some machines. We replaced one such server after the run of two thirds, and one such load machine five minutes into a first try at the long run, which we began again. Each figure is from one run.

## The runs, in order

| Share | Commit | History | Cores | Dashboard p99, ms: the largest tenant, and the other parts | |
|---|---|---|---|---|---|
| Half, for 100 s | 31c34a1 | 6 min | 40 | 798, and 112 to 127 | The largest tenant's panels waited for seconds on machines that were half idle. |
| All | 3ea6bd1 | 4 min | 56 | not reached | The agents never caught up. |
| Two thirds, for 6 min | dce029a | 23 min | 52 | timeouts, and 219 to 425 | It had not recovered two minutes after a machine's return. |
| Half, for 30 min | e414256, with 9175e45 | 35 to 65 min | 38 | 107, and 61 to 68 | With a machine dead, 1,311, and 218 to 269. |
| Half, for 4 min | 6426b4c | 15 min | 40, with a machine dead | 97, and 56 to 61 | With a machine dead, 235, and 159 to 164. |

No run gave a wrong answer or a false page. That of two thirds was stopped while 43 of its 716 pages were still to come.

## What stops all of it

The cluster took in all 150 million series. But the agents began with a backlog, of two minutes for the largest tenant and half a minute for the others, and it grew. About 6.5 million points a second were stored, in 7,000 requests a second on each node.
We stopped after two minutes of that, before any rule or dashboard. The backlog was partly the benchmark's fault: its fill gave up after a first round that had been slow only because it made the series (a428593).
So we do not know whether a gentle start would have held the writes. It would have left nothing for the queries. Three things were full:

- **The nodes with most of the large tenants.** A partition of the largest has 3.75 million series, and tenants are dealt their partitions at random. The nodes had from 28 to 46 million series. The fullest had 6.8 of 8 cores busy and 16 GiB,
  while the lightest had 5.2 and 8. Every write waits for its slowest leader. The balancer averages load over half an hour, so it had moved nothing.
- **The tunnels.** Each has one thread. It was 93% busy on three of the load machines, and 53 to 73% on the servers, at two thirds of the requests that were due.
- **The overload's own work.** Sealing the series that had just been made took 12% of the cluster. Holds on the watermarks took 6%, and accepting the connections that senders had given up 4%. The holds have since been made cheaper (53ca575).

## What stops two thirds

It took its 5.4 million points a second on 52 cores, and windows were evaluated within 19 s at p99, or 23 for the largest tenant. But the machines were then 70% busy, the fullest 80%, and one host's panel had a median of 45 ms. Nearly all of that is waiting, in two round trips.
The largest tenant's wider panels timed out, since it was paced like a flood. That has since been [mended](dashboards-under-load.md), but this share was not run again.

With one machine dead, the other tenants' p99 went to about 700 ms, and after its return to 1,600. We saw four causes, and could not tell their parts:

- Every tenant is held while an intake is lost, so all rules are evaluated [early](../docs/rules.md#while-a-tenant-is-held). That takes one query for each rule, where a group's own window takes about one for ten. Each node ran 240 such queries a second, against 70 before, and reached a third of its rules.
- The node that returned was ready in 19 s, and refused a third of its writes for the next 50. They took half a second because of other nodes, and its window of writes allowed for a quarter. The refusals prolonged the holds. A node that has just started now has a wider window.
- The host took 3 cores of another machine. That node's tunnel and its queue of writes both filled.
- A node that is short of processor time hands its partitions to others, and takes them back five seconds after it has caught its breath. While the rules were loading, the cluster changed leaders 30 times a second. In the long run at half, no node did that in the 20 healthy minutes.

Once, with no fault, some of the writes stood still for over 5 s. Most were the largest tenant's, so it was probably one of its partitions. We did not find the cause.

## What is left at half

**While the machine was dead, 3.2% of the queries took over 200 ms.** For the first minute, while alerts waited for its senders, p99 was 140 to 180 ms, and 205 to 260 for the largest tenant. Then the hold ended, and the rules caught up at four or five times their usual rate.
For 45 s the cluster used 50 cores, and the largest tenant's p99 reached 2.8 s. 27 answers were marked incomplete then; those that the report lists came within one second. We were taking profiles of all nodes at the time, which may have added to it.

Rule groups have since been made to [start a few at a time](dashboards-under-load.md#rules-that-catch-up). We had time for one short run with that, and with the machine dead for 150 s. Of all queries, 0.6% took over 200 ms, and none timed out.
In the worst 15 s, the largest tenant's p99 was 429 ms. Windows were as late as before, up to 133 s, and all 415 pages came. **The two runs are not alike:** this one had a quarter of the history, no profiles were taken, and much else had changed.
It still had 24 marked answers, so the profiles were not their cause. We have not traced them.

The balancer moved its first replica 20 minutes after the series came. The nodes had from 15 to 27 million series until then, and from 15 to 25 at the end. The fullest filled 21 of its 24 GiB of disk.
As the agents began, before the measuring, some hundreds of thousands of writes waited for one of the benchmark's connections. None did afterwards.

In the healthy cluster, HTTP and the intake took 24% of the processor time, reading for queries and rules 21%, applying 11%, snapshots 9%, Go's scheduler 7%, and Raft's loop and log 7%.

## What the runs changed

**A large tenant is left as it is for longer** (3ea6bd1). The balancer would have resharded 30 million series after four minutes. That makes every series again while its senders get 503s, which had lasted for minutes on a smaller cluster.
Now a partition must also be over a sixteenth of what a node holds for the others, so Harborlight's largest tenant waits an hour. **That only puts it off.** No run here lasted long enough to see it, and an operator should still give such a tenant its partitions before its first write.

**The log grows with a node's series** (635d989), and **the least window of writes with its cores** (9c60415). Both had been sized for a node of the stand-in. A snapshot pays for every series, so with a log of fixed size, twice the series meant snapshots of twice the cost twice as often.
They came from earlier runs on a smaller cluster, whose figures were not kept.

**The index keeps its lists as runs** (4a988bb). Finding series was 11% of the whole cluster at half, and most of a wide panel of the largest tenant, which intersects lists of hundreds of thousands of series to find a few thousand.
A target's series arrive together and so have consecutive numbers, and most of their labels are the target's. A list for a zone or a service therefore needs one entry for each host, and not one for each series. `BenchmarkMatch`, on a machine of the cluster, two alternating runs:

| Milliseconds | Bitmaps (7aebe31) | Runs |
|---|---|---|
| A metric in one zone and one kind of service | 2.72, 2.44 | 0.97, 0.95 |
| The same, with `code=~"5.."` | 2.58, 2.56 | 0.87, 0.92 |
| Hosts by a prefix | 0.19, 0.24 | 0.13, 0.16 |

With both commits, finding series was 4.5% of the cluster. Series that arrive one at a time from many targets make no runs, and then cost about what they did; we did not measure that.
We also tried comparing a pattern's prefix with each value before copying it. That halved the cost of `host=~"checkout-850-.*"`, and lost to the hashed openings of 7aebe31, which cut it to a thirteenth.

**Sealing no longer copies every series' labels** (9175e45). A heap profile of the full size had 1.2 GB in the list that a seal makes of one partition's series. The labels are now read from the index as they are written.
`BenchmarkSealManySeries`, of 600,000 series, went from 816 MB allocated and 2.9 s to 401 MB and 2.1 s, in both of two alternating runs. What is left is still in proportion to the partition, and no pool of memory accounts for it.

**Rules that are loaded together share their replies** (ebd78e7). The reply to each change of the catalog carried all the changes that its node lacked. With hundreds under way, a node that fell behind got them hundreds of times, and so fell further behind.
Loading 200,000 rules made the catalog's leader send 100 to 290 MB a second and grow by 7.7 GiB, and the last hundredth of the rules took as long as half of them. Now one change at a time has such a reply, and the others share a `Sync`.
In a test of 100 callers, that took the changes sent from 5,055 to under 300. In the last run the same rules loaded in about 10 s where they had taken 60, and no node passed 6.1 GiB.
