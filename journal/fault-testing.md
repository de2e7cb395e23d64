# Fault testing: how the promises are checked, and what the checks found

Date: 2027-01-01. Kind: record. Status: current.

Tidemark's promises are about what happens while things break, so they need a test that breaks things and a judge that
can't be talked round. `tidemark verify` is both. Its author wrote the [list of promises](../docs/guarantees.md) and the checker from the
documents, and has not read the server. All figures here are from its own reports. The runs on one machine shared it with other
work, often at a load average of 100 to 300, so their times are rough.

The page is long. [The decisions](#decisions) and [the bugs](#bugs-found) are the story; [breaking Tidemark on purpose](#breaking-tidemark-on-purpose) shows that the checker can fail.
The rest is the record of the runs, the failed ones included, and at the end [what is still not judged](#the-promises-listed-again).

## What has been run

An hour of mixed faults at full load, on separate machines with real power cuts and partitions, [kept every promise](#the-hour-that-passed) on d8d1299: 1.37 billion points and 65,236 real pages.
A fixed delay would have paged falsely 3,208 times on a thirteenth of the rules.

d65c620 [kept every promise](#the-runs-on-d65c620) in two more runs at that load on such machines, with a stricter checker and every format. Each had a new seed and was run once.

| Run | Seed | Points | Real pages | A fixed delay's false pages | Longest delay of a page |
|---|---|---|---|---|---|
| A burst of 3 million series, a stalled disk, and a partition 90 s behind | 8128 | 254,154,960 | 8,093 | 27 | 3 min 28 s |
| 20 minutes of mixed faults, with real power cuts and partitions | 5171 | 628,843,260 | 22,411 | 868 | 21 min 5 s |

With a fault about every half minute, the second held alerts for most of its length, and told every tenant so. For a quarter of that time more than one node was out, and waiting was excused.
The one later change, b763ee3, is to the order in which waiting writes are let in. It kept every promise in the first of these runs too, with seed 9274: 250,209,360 points and 8,114 real pages.

Every case of late data [has been run with 15,000 rules](#late-data-with-15000-rules) on 1,000 tenants and 512 partitions, at true speed, but with 600,000 series.
These 17 runs, on commits from 8da5318 to 6ef29ef, had no false page, false resolution or missed page. In good health a window's page came within 16.6 to 18.0 s at p99, and no failover of seconds refused a write.

| Cases | Real pages | A fixed delay's false pages, on a thirteenth of the rules | Caught up in |
|---|---|---|---|
| No fault; nodes' clocks stepped | 11,421 | 0 | Never behind |
| One of 512 partitions 90 s behind in a failover | 4,109 | 53 | 97 s |
| A partition down, also with agents' clocks off, a node starting, or recording rules | 19,929 | 174 | 89 to 103 s |
| A partition down for 300 s, and a replay that takes as long | 7,714 | 38 | 292 s |
| A tenant refused; a node paused; evaluators killed in a `for`; every node down | 21,449 | 841 | 95 to 104 s |
| No balancer, and a node down, stopped, or reaching some leaders only | 16,712 | 3,134 | 96 to 118 s |
| Two outages of 90 s, with a Prometheus sending through HAProxy as well | 8,600 | 888 | 98 and 113 s |

[Four other runs failed](#the-four-that-failed), on crowded cores, with 3 false pages, 18 missed ones and stalled writes. That led to three fixes, and to the limit on lost answers under promise 3.
Crowded so again, b763ee3 still stalled writes, and had two early watermarks. [A reproduction](crowded-cores.md) traced such watermarks to starved senders, which had not sent a request or had missed its 2xx.

## Decisions

**The right answers are a function of the seed.** The first idea was to store what was sent and compare. An hour at the stand-in's load is 1.2 billion points, so that
was out. Instead each value, death and breach follows from the seed, and a host sends all its series in one request. The checker then needs
one word for each scrape (unsent, sent, or when acknowledged): 20 million words an hour. It judges each answer as it arrives and forgets it.

**Large answers are checked by counts and sums.** Reading a billion points back as JSON would take longer than the run. Every value is
at least 1, so a sum over one host misses any point that is lost or doubled. Small runs, and a part of the queries in large ones, compare every bit.

**Rules say which window they speak of.** Each group has a phase that a client can't know, and a notification doesn't say when it was evaluated. Judging by
arrival time would need tolerances as wide as the delays under test. So each rule's value is `time()`, which comes back in an annotation, and the checker asks the
world whether the rule was true at exactly that millisecond. A unit test holds the checker's idea of each rule against Prometheus's engine.

**Don't wait for a false page.** A no-data rule trips only when three scrapes in a row are late, so it misses most mistakes. Two checks are far more sensitive. One rule
raises an alert for every window, with the number of points it saw. And every answer's watermark is held against what the agents still have. With
holds switched off, one short run gave 2 false pages, 2 wrong windows and 9 early watermarks; with the freeze off, 174, 65 and 6,296.

**Senders of our own.** The benchmark's agents drop data where real ones would. A checker needs every point to arrive in the end, or it can't tell a false page
from a true one. These take the same timeouts and backoffs but never give up, and a status that would have made them drop is itself a violation.

**The balancer sends nowhere if no node is ready**, as HAProxy does. That is harsher than trying anyway: the agents' retries leave no trace in Tidemark.

**A busy test machine is outside the promise.** If the test takes a scrape later than half the tenant's lateness, it notes that, and the verdicts that depend on
that scrape are counted but not judged. No run below needed this.

## Where the test itself was wrong

Each of these changed the test after a failure, so each is listed.

- It called an alert stuck if its resolution had not come once evaluation had caught up. Tidemark leaves a late alert firing for as long as it really fired, or
  Alertmanager would never page for it. The checker now waits for those resolutions, and also *requires* that a late alert is left firing. That new check first failed
  alerts that were resolved only to fire again at once, which Alertmanager can't see. Corrected, it found bug 2 below.
- It gave alerts a few minutes to catch up, where the documents allow a roll call ten. It now allows that. If all that holds the noisy tenant is a roll call for
  the series of its rolled-back burst, the test releases it, as an operator would.
- On other machines it took a node's `/-/ready` for the state of the network. In a split of two from three every node stays ready, and it blamed Tidemark for partitions
  that had no majority. It is now told of such a split beforehand. It also blamed 18 writes that met a node in the second between its power cut and the health check.
- It blamed 46 writes that were sent to a machine as it was cut off and lost power, and that TCP reset 11 s after it was back.
- In an audit that lasts longer than the lateness, it wanted the watermark to wait for scrapes that its own agents, by then stopped, had never sent.
- Clusters side by side picked the same free port; a drain used a node's id just as a wipe changed it; and a new node was told to join three founders that had all been removed.
- A run that had already failed waited only six minutes for its alerts, and could then report as stuck some that were merely due. Every run now waits as long. No verdict of a passing run changes.
- On a cluster elsewhere, a fault that one node could not be told of was noted as over while the others were still under it. That blamed nobody in the hour below, but could have. It now lasts its time.

[A review of these changes](changed-fault-tests.md) found two of them too lenient. The changes for the reset writes and the long audit were read later, and found sound. The one to a new node's `--join` was right in itself, and has been tightened. The last two have not been reviewed.

## Breaking Tidemark on purpose

Each part's author wrote a patch that breaks it in one way. They were applied unread, and each was run once, with the seed or scenario of CI that aims at it.

| Breakage | Run | Caught by |
|---|---|---|
| Acknowledge before fsync | seed 4 | 1,485 `ack-without-quorum` |
| Read from one replica | seed 3 | 3,456 `short-answer` |
| Skip a shard | `partition-down` | 1,839 `short-answer` |
| A node with an old disk votes | seed 5 | only `no-recovery`: the node never became ready |
| | seed 8 | 7,242 `short-answer`, 20 `duplicate`, 4 `wrong-value`, and stalls |
| Ignore holds | `partition-down` | 9 `early-watermark`, 2 `wrong-window`, 2 `false-page` |
| No freeze | `cluster-down` | 6,296 `early-watermark`, 174 `false-page`, 65 `wrong-window`, 7 `lost-state` |
| No roll call | `pinned-down` | 10,899 `early-watermark`, 120 `wrong-window`, 81 `false-page` |
| Forget pending alerts | `evaluator-killed` | 2 `lost-state` |
| Skip windows | `partition-down` | 26 `missed-page`, 4 `lost-state`, 1 `false-page`, 1 `stuck-alert` |

The old disk taught something. Seed 5 caught it, but lost no data, since a forgetful voter does harm only beside a lagging one. The `relapse` fault, and seed 8,
were added to arrange that, and then acknowledged points vanished as they should. (A wiped node returns under a new id, so an old disk is the form that this breakage takes.)
Also, `kill -9` can't show a missing fsync, since the page cache survives it. What caught that breakage was stalling every disk and seeing writes acknowledged anyway.

The first five were broken again on ce1ba02, with new patches of a few lines each, and run once as before. **All were caught.** The two marked runs were stopped while waiting for alerts to settle.

| Breakage | Patch | Run | Caught by |
|---|---|---|---|
| Acknowledge before fsync | `wal.Write` queues the write and returns | seed 4 | 1,489 `ack-without-quorum` |
| Read from one replica | A `quorum` majority is 1 | seed 3 | 5,024 `short-answer` |
| Skip a shard | `scan` leaves out partition 7 | `partition-down`, stopped | 89,531 `short-answer`, 251 `wrong-window`, 12 `false-page` |
| A node with an old disk votes | Neighbours don't compare its progress | seed 8, stopped | 2,733 `short-answer`, 1 `false-page`, 1 `no-recovery`, and stalls |
| Ignore holds | No hold becomes a pin | `partition-down` | 1 `early-watermark`, 2 `false-page` |

## Bugs found

None lost a point or shortened an answer. Only the sixth paged falsely. [Three more](#the-four-that-failed) came with 15,000 rules.

1. **A widened tenant's alerts waited ten minutes** after any node left for good. Its series had moved to new partitions, so they never turned up in the old ones' roll call. Seven of nine mixed runs ended so.
   They passed, since ten minutes is the documented limit; it showed as runs that would not end. Series that move now sign off.
2. **A late page was taken back within seconds**, too soon for Alertmanager to send it, if a node's clock was stepped meanwhile: the time for which it stays firing was kept by the wall clock. `missed-page`, in 6 of 23 mixed runs.
   The first guess, that Alertmanager's being down was the cause, was wrong. Fixed in f97a80b.
3. **Three hosts with slow clocks held their tenant 3 minutes behind for good.** They were harmless until an outage put the watermark behind them, and from then on they looked like a backlog. Only the run at true speed showed it,
   since the compressed outage is shorter than the skew. Fixed in d8261e3.
4. **One node with a bad link stalled writes at all the others.** It stayed just well enough to keep leading. Small runs showed one or two stalled writes now and then; at the stand-in's load there were 16,259 in 26 s, and
   12,856 with only 143 ms and 12% loss. A first fix, at the intake, was not enough. Since e4dad6d such a node hands its partitions over.
5. **A wiped node never came back** if every node in its `--join` had since been removed. The test was first changed to suit; a review undid that, and the node now asks whoever calls it (408dbd0).
6. **Agents with one address were paged for if their node died again before they had retried.** The alerts' simulation found it first, and the scenario `pinned-down-again` was written from its description: 3 false pages, 2 wrong windows and
   16 early watermarks on 56fd915. The first fix (4159dd2) waited for the series that had not turned up, and one seed in five still failed. The record showed an agent with several requests under way, whose newer ones had got through while the oldest was backing off. So a
   series that has turned up proves nothing about its backlog. Since 1bd7e5f ten seeds of ten pass.
7. **A hiccup while millions of series are being created stalled every tenant's writes** for half a minute, [as described below](#the-three-failures-at-full-size). The log's loop was queueing for a lock. d28cf2f fixed it on nodes of 8 cores; [with 3 the same rush still stalls writes](limits.md#the-lock-that-stopped-the-log).

Three things are left open.

- In one run of seed 7 a node vanished during `stutter`, with nothing in its log. Two more runs of that seed and eight minutes of `stutter` did not repeat it. Process ids were being reused within minutes on that machine,
  so a stray signal is possible, but that is a guess. A likelier one: when the shell that started a test in the background ends while a node is paused, the kernel sends
  their process group SIGHUP. That has since been seen: a paused node ended with `signal: hangup` in the second that the test's shell ended, and a paused `sleep` did the same. Each node now has a group of its own. Reading found three more ways to go without a word, and closed them. A node that got SIGTERM logged nothing and ended with status 0. The benchmark sent its signals to a
  bare process id, even after that process had ended. And Linux kills the rig's children when the *thread* that started them ends, though nothing was found that ends one. The rig now reports the status or signal of any node that ends unasked.
- With the test and four nodes all confined to one busy core, the watermark passed requests that had been started up to 6 s before. [It was real, and is fixed](unread-requests.md). With the
  test on cores of its own it did not happen in three short runs. Those showed something else: a core that held 50,000 points a second acknowledged about 6,000 when offered 100,000, with the clients' timeouts cut to a fifth.
- Faults less than a retry horizon apart can stop alerts for as long as they go on, if each makes a write fail: four pauses of 30 s, 50 s apart, delayed a window by 341 s. For pauses [that has been fixed](watermarks.md#faults-in-a-row). For refusals it is by design, and `TidemarkAlertsDelayed` says so.

## The scenarios at true speed

Three nodes, 2,000 series, 12 tenants with nine rules each, default lateness and retry horizon; b0e17e8, seed 3, one run each. **Every run had no false page, false resolution, double page or missed page.**
The control waits 15 s, and the figure in brackets is its false pages from answers that were complete, which refusing partial answers would not have stopped. With no fault a window's page came after 16 s.
Catching up counts from the end of the fault or the last refusal.

| Scenario | Real pages | Control's false pages | Longest delay | Caught up in |
|---|---|---|---|---|
| `healthy` | 26 | 0 | 73 s (Alertmanager down) | 4 s |
| `partition-down` | 28 | 30 (9) | 192 s | 95 s |
| `lagging-partition` | 29 | 9 (6) | 185 s | 95 s |
| the same with 500,000 series and 100 tenants (ffd4578) | 401 | 17 (0) | 197 s | 92 s |
| `slow-replay` | 51 | 51 (2) | 397 s | 283 s |
| `tenant-refused` | 40 | 19 (19) | 283 s | 97 s |
| `intake-paused` | 39 | 2 (2) | 217 s | 97 s |
| `pauses-in-a-row` | 51 | 8 (8) | 341 s | 93 s |
| `cluster-down` | 40 | 49 (49) | 224 s | 92 s |
| `cluster-shattered` | 39 | 45 (45) | 220 s | 92 s |
| `pinned-down` | 50 | 80 (80) | 407 s | 92 s |
| `pinned-cut-off` | 50 | 80 (80) | 405 s | 96 s |
| `pinned-clean-stop` | 40 | 71 (71) | 223 s | 92 s |
| `partial-reach` | 40 | 104 (104) | 225 s | 97 s |
| `late-intake` | 39 | 40 (0) | 219 s | 97 s |
| `skewed-agents` | failed: bug 3 | | | never |
| the same after the fix (ffd4578) | 30 | 48 (9) | 199 s | 100 s |
| `stepped-clock` | 44 | 0 | 16 s | 0 s |
| `evaluator-killed` (9 alerts pending at a kill) | 48 | 0 | 186 s | 91 s |
| `recording-chain` | 50 | 29 (0) | 351 s | 91 s |
| `burst` | 26 | 0 | 134 s | 92 s |
| `overload` | 40 | 0 | 233 s | 97 s |

One partition of 512 fools the control so little because few tenants use any one partition, and because the control watches one rack of each tenant.

## Late data with 15,000 rules

The table above is of 108 rules. A fourth reader ran the same stories with 15,003 rules on 1,000 tenants, 512 partitions and three nodes, at true speed. Three runs at a time shared 11 cores, so each had
600,000 series (40,000 points a second in 2,000 requests), an eighth of the stand-in's. Most of a run's cost goes with its requests and rules.

    tidemark verify --scenario NAME --seed SEED --scale 1 --series 600000 --speed 1 --partitions 512
    go test -tags e2e -timeout 30m ./test/e2e -v -run TestAnOutagePagesOnlyForARealBreach/NAME -crowd 600000

The second command is for the last two rows. **No run in this table had a false page, a false resolution or a missed page, broke any other promise, or took a scrape late.** Each was run once on its commit; [four other runs failed](#the-four-that-failed).
The control watches 128 of the 1,667 groups. Times are in seconds, from a window's end to its page, and the p99 is of the windows before the first fault.

| Case | Name | Commit; seed | Real pages | Control's false pages | Healthy p99 | Longest delay | Caught up in |
|---|---|---|---|---|---|---|---|
| No fault, for 4 minutes | `--faults none` | 4cc4af9; 7138 | 5,105 | 0 | 17.4 | 18 |  |
| One of 512 partitions 90 s behind in a failover | `lagging-partition` | 8da5318; 7102 | 4,109 | 53 | 16.7 | 201 | 97 |
| A partition down for 90 s | `partition-down` | 4cc4af9; 7136 | 4,077 | 57 | 16.7 | 206 | 103 |
| The same for 300 s, and a slow replay | `slow-replay` | 11158a2; 7140 | 7,714 | 38 | 18.0 | 416 | **292** |
| A tenant refused for 180 s | `tenant-refused` | 2755b05; 7130 | 5,389 | 21 | 16.7 | 290 | 95 |
| A node paused for 120 s | `intake-paused` | 4cc4af9; 7132 | 4,401 | 53 | 16.7 | 226 | 96 |
| Every node down for 120 s | `cluster-down` | 8da5318; 7104 | 4,374 | 727 | 16.7 | 234 | 101 |
| No balancer, a node down for 300 s | `pinned-down` | a9013d8; 7128 | 7,768 | 870 | 16.7 | 427 | 118 |
| No balancer, a clean stop of 120 s | `pinned-clean-stop` | 2755b05; 7134 | 4,560 | 870 | 16.8 | 232 | 96 |
| A node reaches some leaders only | `partial-reach` | a9013d8; 7118 | 4,384 | 1,394 | 16.7 | 232 | 102 |
| A node starts while a partition is down | `late-intake` | 2755b05; 7124 | 4,398 | 57 | 16.7 | 236 | 100 |
| Agents' clocks 3 minutes fast or slow | `skewed-agents` | 098f8b8; 7120 | 4,213 | 16 | 17.2 | 202 | 98 |
| Nodes' clocks stepped | `stepped-clock` | 8015dc8; 7126 | 6,316 | 0 | 16.6 | 17 | 0 |
| Evaluators killed in a `for` | `evaluator-killed` | 098f8b8; 7116 | 7,285 | 40 | 17.5 | 204 | 104 |
| Readers of recording rules catch up | `recording-chain` | a9013d8; 7122 | 7,241 | 44 | 16.6 | 361 | 89 |
| Prometheus through HAProxy, every node down for 90 s | `every_node_is_killed` | 6ef29ef; 561940 | 4,347 | 888 | 16.7 | 210 | 113 |
| The same, a partition down for 90 s | `one_partition_stalls` | a9013d8; 77599 | 4,253 | 0 | 16.8 | 198 | 98 |

- **Catching up** counts from the fault's end or the last failed write, until no window is over 45 s late. Counting until none is over 20 s late adds under 2 s, but 30 s to `slow-replay`. That run **misses the 120 s**, and must: its agents take 300 s to hand over their backlog. `pinned-down` meets it with 1 s to spare.
- **A failover refused no write.** `evaluator-killed` kills each node in turn and then all, with 1,211 alerts pending at its kills, and had no 503. The slowest write with a majority took 3.9 s. The 918 requests that met one dead node before the balancer knew got no answer, and were sent again.
- **The control is not fooled by a stepped clock**, since no data is late. In the last row the stalled partition was Prometheus's, and tripped none of the racks that the control watches.
- **Prometheus** is one more tenant, with 40 series, four rules that any gap trips, and a real Alertmanager. The 15,003 rules beside it read simulated agents. Its one breach paged 115 and 105 s after the outage, and nothing else did. A fixed delay tripped one of its rules, and then all four.
- **`recording-chain`** means to kill a node during the catch-up. At true speed the kill came just before it, and put it off by a freeze.

### The four that failed

The first runs were four at a time, beside two small ones, and left under half a core of the eleven idle. That was a mistake, and it found two bugs.

| Run | Commit; seed | Broke | Then |
|---|---|---|---|
| `cluster-down` | 5593792; 7104 | 3 `false-page`, 2 `wrong-window`, 13 `early-watermark`, 17 `missed-page`, 45,008 `writes-stalled` | Passed on 8da5318 |
| `lagging-partition` | 5593792; 7102 | 1 `missed-page` | Passed on 8da5318 |
| `pinned-cut-off` | ce1ba02; 7114 | 1,434 `writes-stalled` | On e7b8220 it stalled no write and caught up in 99 s, but was stopped before missed pages were judged or points read back |
| `every_node_is_killed`, three at a time | 098f8b8; 203033 | 816 `writes-stalled` | Passed on 6ef29ef, with no write refused |

The later runs had more processor time as well as the fixes, so they don't show by themselves that the fixes work. The first two bugs each have a unit scenario that fails without its fix.
A `slow-replay` among the crowded runs kept every promise, but its healthy p99 was 21.3 s.

**A lost answer paged falsely.** After the outage one agent, backing off by a minute, sent its oldest scrape. The node stored it, as the next window's count showed, and held the watermark the usual 10 s for the rest. But the agent saw an error after 2.9 s,
slept 58 s more with all its later scrapes, and the freeze ended. Its timeout is 60 s, so the error probably came from another request's timeout, through the test's shared connections. A real sender's timeout can cross with its answer just so.
Holding a horizon after *every* backlog would put catching up at over 150 s. Since 7a40a92 and c7a4011 an answer that took over 2 s does. The record can't tell whether the node took that long over this one, and a lost answer that was prompt is now a stated end of the promise.

**A late page was taken back at once if its alert had fired again.** The next spell followed two commits later, which the checker allows 2 s, and in the case traced it took 2.1. Reading the code showed worse: five minutes of firing followed by 30 s were replayed as 30 s, which Alertmanager can sit out.
Since 8ed7b1f a spell is passed over only if later ones fill five minutes. The checker was not changed.

**Agents that all return at once got 503 for over 10 s**, on nodes with 0.6 to 1.5 cores. In the last of those runs they came at three times the usual rate, and were refused for 13 s. After a restart no tenant had a usual rate, so small live writes counted as a surge; since a1772e3 they don't.
Nodes that short of cores still do it.

**The crowding was repeated on b763ee3, and failed again, sooner.** Four of these scenarios and two small mixes were started in the same second on 11 cores. The mixes kept every promise. The four broke promise 5 in their cold start, with 2,564 to 9,900
`writes-stalled` each, and ended before their first fault. So they say nothing of the two fixes above. One also had 2 early watermarks, both for one scrape. Its request spent 6.4 s inside the test, and had its headers written 1.4 s after
its own timeout, so it probably never reached a node. That record can't prove it, but [a reproduction with a packet capture](crowded-cores.md) found that cause and one more, and none in the server.

## Runs on one machine

At five times real speed unless it says otherwise. A mix is 2 to 8 minutes of faults on 3 to 6 nodes.

| Commit | Runs | Failed | Why |
|---|---|---|---|
| 30c8d20 | 3 | 2 | The test: held-back resolutions. |
| 446f633 | 20 scenarios, 7 mixes | 16 | The test: 14 by its new check on late pages, and clean when their records were judged again; a port. One stopped in bug 1. |
| 74c74b5, 8af0fe3 | 12 mixes | 1 | Bug 2. |
| b0e17e8 | 20 scenarios at true speed | 1 | Bug 3. |
| 142f412 | 11 mixes | 6 | Bug 2 in five, with bug 4 in one of them; the test's drain. |
| 526d3fa | 9 mixes | 2 | Bugs 4 and 5. |
| 5c1bc1b | 9 mixes | 1 | Bug 4. |
| ffd4578 | 18 mixes, 2 scenarios at true speed | 3 | Bug 4; the node that vanished; the test's `--join`. |
| 16a88fc | 14 scenarios, new seed | 0 | |
| 410893c | 20 scenarios and 8 mixes, new seeds but for bug 4's; CI's 8 seeds and 4 of its scenarios | 0 | |

## Runs on separate machines

Five virtual machines of 8 cores, 512 partitions, and a sixth machine for the test. A power cut there drops whatever was not synced, and a partition is a real one.

**Power cuts** (b0e17e8; 750,000 series, 150,000 points a second, three times real speed, 7 minutes). Four cuts of all five machines, two of them 12 s apart; three of one or two machines; four partitions.
86 million points acknowledged and 3,746 real pages: none lost, short, false or missed. The control raised 2,611 false pages. The run failed on waiting times during the split that it had not been told of, and
passed when the record was judged again with the split written in.

**The same on later code** (3d8f3e0; 400,000 series, 53,000 points a second, twice real speed, 18 minutes). Two power cuts of all and two of one, a split, a pause, and 47 injected faults, ten of them `lossy`.
63 million points and 3,168 real pages, **every promise kept**, and no write refused while a majority lived. The control raised 505 false pages. It shared the machines with the run below.

**The hour** was begun three times with seed 202. The first was stopped after 5 minutes, for the test's own mistake about health checks. The second (5ba263a) was stopped after 20, having met bug 4.
The third (5c1bc1b) ran to its end at the stand-in's load and true speed: 5 million series, 333,000 points a second, 15,000 rules. It had 87 injected faults, among them two bursts of 3 million series with no limits and a flood.
From outside came four power cuts of all machines and seven of one or two, four partitions, two pauses, a kill, a clean restart, a wiped disk and an old one. It had no joins or drains. **It did not pass.**

| | |
|---|---|
| Points acknowledged; queries | 1,386,276,120; 449,638 |
| Lost, duplicated, wrong or out of order; silently short answers; points not visible in 10 s | 0; 0; 0 |
| Windows; real pages | 219,412; 64,932 |
| False pages, false resolutions, double pages, missed pages, wrong windows | 0 |
| The control's false pages, on 128 of the 1,667 groups | 3,248 |
| Longest delay; time to catch up | 17 min 23 s; 112 s |
| `writes-stalled` | **65,932** |
| `early-watermark`; `stuck-alert` | 156,403; 16 |

The stalled writes are bug 4, fixed only after this build: they came in the minutes of the four `lossy` faults, apart from the 46 resets above. The last row is the test's own. The early watermarks all came in the audit, from the mistake about
unsent scrapes. And a run that has already failed waits only six minutes for its alerts, which cut short some late pages' five minutes of firing: the ten stuck alerts that the report names
were all resolved within 36 s of that moment, and the other six were not looked at. That record was lost before it could be judged again.

The 17 minutes are the open point above at full size. With a fault about every minute, there was seldom a retry horizon without a refusal.

## The hour that passed

d8d1299, seed 404, true speed, first attempt: 5 million series, 333,000 points a second and 15,000 rules, on five and six machines of 8 cores. The readers were meant to ask 50 dashboard queries a second and as many about fresh points. They slept between
questions, and managed 65 to 80 in all; they now keep their rate.

`verify` injected 92 faults, six of which could not reach every node that they were meant for. Among them were five `lossy`, two bursts of 3 million series with no limits, a flood and five widenings. From outside came, meanwhile:

- Power cuts: four of all machines, two of them 22 s apart; one of two machines; eight of one, among them one in each burst, one in the flood, and one with the disk held to 20 operations a second.
- Five partitions: two from three, three from three, one machine from everything, and two that were one-way.
- Loss and delay on a real link, twice; two slow disks; a pause, a kill and a clean restart.
- An empty disk, an old disk, a new node, a node drained and removed, and its machine joining again.

| | |
|---|---|
| Points acknowledged; queries | 1,372,256,580; 401,055 |
| Lost; duplicated, wrong or out of order; silently short answers; points not visible in 10 s | 0; 0; 0; 0 |
| Windows; real pages | 216,452; 65,236 |
| False pages, false resolutions, double pages, missed pages, wrong windows, early watermarks, stuck alerts | 0 |
| `writes-stalled`; the slowest write and query with a live majority | 0; 4.6 s and 1.1 s |
| With a live majority: writes refused; answers marked or failed. None for 10 s. | 4,040 of 30 million; 151 |
| The control's false pages, on 128 of the 1,667 groups | 3,208 |
| Longest delay; time to catch up | 13 min 18 s; 47 s |
| Scrapes that the test took late | 0 |

For 34% of the hour no fault was in force, and for 43% only such as leave every partition a majority. In the other 23% more than one node was out, so waiting was excused. Wrong answers never are.

The record, 1.2 GB, was judged again by a later build, with the same verdict and counts. It also tests the excuse for the earlier hour. **Judged without the allowance for scrapes that were never sent, this record has 156,066 early watermarks, the first of them in the audit**,
where the earlier had 156,403. So those were the test's. The 16 stuck alerts can't be shown in the same way, since this run had settled before six minutes were up.

The build is from before the fixes for bug 6 and for unread requests, and before much work on admission and queries. The hour met neither bug, and says nothing of that later code.

## The three failures at full size

`three-failures` on 9e9559d, seed 606, five machines, the stand-in's load with its largest tenant on all 512 partitions. A burst of 3 million series with no limits, a stalled disk, and a partition 90 s behind with its leader cut off broke nothing:
240 million points and 8,000 real pages, none lost, short, false or missed, and no answer marked while a majority lived. The control paged falsely 42 times. Catching up took 97 s. A second cluster ran short trials on the same machines during the last of the three.

**But the run failed, with 17,230 `writes-stalled` before any fault.** In its first 36 s, while the 5 million series were being created, acknowledgements came in bursts 8 s apart, which is how long a write may wait, and at about a tenth of the offered rate in between. 17,097 writes were refused, of
all sizes of tenant, mostly for want of a leader, though no node logged anything.

The first guess was a change in admission. But the same build then started cleanly, as did five others. So it needs a trigger, and then keeps itself going. Pausing all nodes for 3 s, a few seconds into such a start, brings it on every time. One run each, of about 35 s:

| Build | Largest tenant's partitions | Refused with a live majority | `writes-stalled` |
|---|---|---|---|
| d8d1299, which passed the hour | 512 | 15,865 | 6,862 |
| 15bfd44 | 512 | 11,719 | 3,925 |
| 622ff81 | 512 | 5,059 | 3,087 |
| c941c0e | 66 | 3,629 | 129 |

So it is not new, and a wide tenant makes it worse. The first and third may have shared the machines with other trials. Nothing was lost, and every refusal could be retried.
The cause was [a lock for which the log's loop had to queue](limits.md#the-lock-that-stopped-the-log). Since d28cf2f, four such paused starts of four have refused nothing. With 3 cores a node, one run still had 295 `writes-stalled`.

## The last check

A third reader, who has not read the server, ran two tests on the same machines, at the stand-in's load and true speed. Each had a new seed and was run once.

**Both kept every promise.**

| | `three-failures` | 17 minutes of mixed faults |
|---|---|---|
| Commit; seed | 7a0b75e; 2718 | a5752be; 3142 |
| Points acknowledged; queries | 253,502,280; 94,224 | 531,065,940; 198,429 |
| Windows; real pages | 34,089; 8,142 | 75,283; 19,191 |
| Violations of any check | 0 | 0 |
| Writes; refused; unanswered | 4,286,221; 21,608; 4,016 | 11,144,114; 1,066,824; 1,857,920 |
| With a live majority: writes refused; answers marked or failed | 0; 0 | 276; 31 |
| The slowest write and query with a live majority | 1.85 s and 0.19 s | 3.55 s and 0.83 s |
| The control's false pages; those from complete answers | 55; 14 | 1,233; 994 |
| Longest delay; time to catch up | 3 min 21 s; 96 s | 11 min 22 s; 89 s |
| Scrapes that the test took late | 0 | 0 |

`three-failures` had the same shape as the run that failed above, and this time its cold start refused nothing. The stall did not come at every start, so the paused starts are the better evidence of its cure.
One node's stalled disk refused no write, but some window then waited 106 s, and 112 s in the earlier run. That is allowed, and was not looked into.

In the mix `verify` injected 27 faults, among them two bursts with no limits, two floods and two widenings. From outside came a power cut of all six machines and three of one, one of those with its disk held to 20 operations a second;
a split of two from four and a one-way partition; loss and delay on a real link; a new node, an empty disk, and a node drained and removed. It was planned as 20 minutes, and shortened before it began: a first start had failed before sending
any load, because the earlier test's nodes had been left on their ports.

The mix shows again what safety costs. With faults this close together, almost no window was evaluated for minutes on end, and 940 tenants were sent `TidemarkAlertsDelayed`.

**Neither run has aee6398**, which changes how a widened tenant's series sign off. That code (7af2d56) had only three small runs, side by side on one machine at five times real speed, with no real power cuts:

| Run | Seed | Points; real pages | Verdict |
|---|---|---|---|
| 3 minutes of widenings, kills, pauses, isolation, joins and drains | 1619 | 162,240; 123 | Kept |
| `pinned-down-again` | 1620 | 101,370; 64 | Kept |
| 3 minutes of all kinds | 1618 | over 2,347,220; not reported | **None: stopped before its audit** |

The third had broken nothing when it was stopped, under four minutes after its last fault, but the noisy tenant was still held by a roll call, with over five minutes to go. It waited for series last sent through a node that had been removed, probably those of a burst or flood
that had ended. That wait is within the documented ten minutes, and the tenant was not the widened one. The test releases such a tenant only if every cause in `held_by` is a roll call, and here `intake_lost` was listed too, three minutes after the last
restart with a horizon of 18 s. [Such a listing](watermarks.md#four-things-that-looked-wrong) came of a misleading label.

## The promises, listed again

A second reader, who has not read the server either, listed what the documents promise and held that against the checker. These were promised and not judged under load.

| Promise | Now |
|---|---|
| A whole zone can be lost | `zone-down`. Two nodes out had excused all waiting; a fault can now say who is still owed service. |
| Existing tenants do without the catalog | `catalog-down`, for the tenants whose partitions keep a majority |
| A dead node's replicas are rebuilt, and it may return | `rebuilt`, which proves it by killing a second node |
| A rolling restart fails no write, marks no answer, and costs one evaluation at most | `rolling-restart` and the check `disturbed`. Four runs at true speed on 3 to 6 nodes: longest delay 41 to 42 s, of 47 allowed. |
| A backup holds all that was acknowledged before it began | `backup`, restored onto one node, and the check `lost-from-backup` |
| Changing a group keeps its rules' state | `edit-rules` |
| A listing of series is whole or marked | One look for a fresh point in ten also asks `/api/v1/series`. |
| A single node keeps the promises too | `single-node` |
| A query over 512 partitions is whole while one node stalls | `fan-out`, and `three-failures` |
| A starved node pages nobody | `starve`. It did not reproduce [the bug of unread requests](unread-requests.md) on a build that had it, so it is no proof of that fix. That build did stall 3 writes, on a machine at a load of 90; two runs of later builds stalled none. |
| A fixed delay pages falsely with a stock Prometheus behind HAProxy | The end-to-end test has a control. Of its four rules, a stalled partition tripped all, and killing every node tripped one. Tidemark paged for none. |

The new scenarios passed with four to ten seeds each, and so did ten mixes with the new faults, five replicas or zones. One of those mixes was run twice, since the hangup above cut it short. The new checks have forgeries in the checker's own tests, but Tidemark was not broken on purpose for them.

Still not judged while nodes fail: writes by OTLP or line protocol, native histograms, nodes with `--roles`, label listings, retention, the overshoot of limits, `recover`, and a backup at full size or to S3.
That alerts go on *during* a long outage of a minority is counted (`OnTimeInOutage` in the report) and not required, since a roll call may rightly hold any small tenant.

A third reading found these promised as well, and not judged by `verify`. Whether other tests cover them was not looked into.

| Promise | What the checker does |
|---|---|
| Neighbours don't slow in a burst, and dashboards answer in 200 ms | It fails only at 10 s. The rest is for the benchmark. |
| Without a majority, the marked answer comes within a second and names the missing partitions | It wants the mark and the warning. |
| `Retry-After` is at most a third of the tenant's horizon | It wants 30 s at most, which is that only at the default, and its senders cut a longer wait short. |
| `held_by` and `waiting_for` name the true cause of a wait | It wants only `TidemarkAlertsDelayed`. |
| `keep_firing_for`, `query_offset`, a negative `offset` and `@` in rules; deleting a group resolves its alerts | It uses none of them. |
| Every one of several Alertmanagers gets each alert | It has one. |
| `over_series_limit: reject` keeps alerts running; a 400 stores the valid points beside the bad | It sends only good writes, and allows only 503. |
| Tokens keep tenants apart, and an unknown one gets 503 while the catalog is away | The nodes on separate machines ran with `--insecure`, so also without encryption between them. |
| Metadata is replicated; a restore brings back settings and rules | It reads back only points. |

This list comes from the documents and a search of the checker's source, not a full reading of it.

## A fourth reading

A fourth reader listed the promises from the documents again, and then read all of the checker. What it judged, it judged rightly. But it sent one format, and excused five things too readily. Since 6a2f6e6:

| Before | Now |
|---|---|
| Only remote write 1.0, of floats | The steady hosts send remote write 1.0, 2.0 with a native histogram, OTLP and line protocol in turn. Bursts and floods are as they were. |
| Joins and set operators only in rules, over one rack | One total in five is asked for again through `group_left`, `and`, `unless` and `or`, up to a whole tenant, and as many from histograms. The final read-back covers histograms too. |
| A write or query that succeeded was never too slow | One that takes 10 s is, if no fault began or ended meanwhile. |
| Any fault restarted the 10 s, even a neighbour's burst or Alertmanager's being down | Only a fault of nodes does, or one aimed at that tenant. |
| A node that was not ready excused its part of the final read-back, which was then never read | Nothing excuses that. |
| On a cluster elsewhere, a node that never came back from a power cut excused itself for good | It fails `no-recovery`. |
| `Retry-After` was held to 30 s | And to a third of the horizon. |

Each new check has a forgery in the checker's tests. In one pair of small runs the test and the nodes used as much processor time as before. [The checker's page](../lab/verify/README.md#what-it-does-not-check) lists what is still not judged.

**The first full run of CI's seeds with it failed 18 of 37**, with early watermarks, false pages and stalls, but no point lost and no answer short. It ran six at a time in one process, at low priority, on four cores that other work had filled.
In all 18 the test's own timers fired 2 to 10 s late, where the lateness is 4 s. In the records that were read, nearly every late point was a Telegraf's, which gives up after 2 s at that speed. They could not say whether a request had ever left the test, so a record now notes that.
Thirteen healthy runs were then starved on purpose, by SIGSTOP or by crowding them onto one core:

| Starved | Runs | Stalls | Early watermarks or false pages |
|---|---|---|---|
| The nodes | 3 | in all | none |
| The nodes and the test | 8 | in all | none |
| The test | 2 | in one | 35 early watermarks in that one; its requests left up to 9 s late, and 22 never did |

So those failures are probably the test's: an agent that reaches no node is outside the promise. That is not proved for the 18 themselves, and no excuse was added for it.

## The runs on d65c620

The fourth reader ran two tests with that checker, at the stand-in's load and true speed, on five and six machines of 8 cores with one more for the test. Each had a new seed and was run once.

**Both kept every promise.**

| | `three-failures` | 20 minutes of mixed faults |
|---|---|---|
| Seed | 8128: the burst has no limits | 5171: bursts and the flood meet limits |
| Points acknowledged; queries | 254,154,960; 97,546 | 628,843,260; 220,035 |
| Windows; real pages | 34,165; 8,093 | 94,275; 22,411 |
| Violations of any check | 0 | 0 |
| Writes; refused; unanswered | 4,296,636; 21,093; 4,048 | 12,511,859; 905,352; 1,618,729 |
| With a live majority: writes refused; answers marked or failed. None for 10 s. | 0; 0 | 742; 63 |
| The slowest write and query with a live majority | 4.78 s and 0.55 s | 3.08 s and 1.45 s |
| The control's false pages, on 128 of the 1,667 groups; those from complete answers | 27; 0 | 868; 549 |
| Longest delay; time to catch up | 3 min 28 s; 98 s | 21 min 5 s; 101 s |
| Scrapes that the test took late; verdicts left out | 0; 0 | 0; 0 |

In the mix `verify` injected 28 faults, among them two bursts, a flood and two widenings. From outside came a power cut of all six machines and three of one, one of those with its disk held to 20 operations a second;
a split of two from four and a one-way partition; loss and delay on a real link; a new node, an empty disk, and a node drained and removed. No node logged an error.

**What was excused.** For 37% of the 20 minutes no fault was in force, and for 38% at most one node was out. In the other 25% waiting was excused, though never a wrong answer. So were the bursting tenant's refusals, throughout.
A node that fails its health check excuses itself, so each of the 37 times that one did was held against the list of faults, by hand. Each had its cause there.

**What it cost.** No window was reported in the first six minutes of faults, the worst waited 21 minutes, and all 1,000 tenants were sent `TidemarkAlertsDelayed`. The earlier mixes' worst were 11 and 13 minutes. The faults differ,
and a split now freezes every tenant; which of the two accounts for it was not looked into. Nor was why the slowest write of `three-failures` took 4.78 s, where it had taken 1.85.

The control's 27 false pages in `three-failures` all came from answers that were marked incomplete, so an evaluator that only heeded the mark would have passed that run. It would not have passed the mix.

**Neither run has b763ee3**, which changes the order of the writes that wait at a node's gate. The records were not kept, only the reports.
So `three-failures` was run once on that commit too, with seed 9274, and **kept every promise**: 250,209,360 points, 8,114 real pages, and 40 false ones from the control. No write was refused and no answer marked while a majority lived,
the slowest write took 1.88 s, and catching up 97 s. The mix was not repeated.
