# Watermarks outside the model

Date: 2027-01-01. Status: current, but the freeze and the roll call have been replaced by [waiting by sources](waiting-by-sources.md).

**Problem.** [A model](late-data.md) showed that heartbeats are not enough, and that a watermark must also be kept behind holds, a freeze and a roll call. Read that page first.
This one is about what it took to make those rules work with real leaders, clocks, restarts and senders. [The page for people on call](../docs/on-call.md) has the rules as they now stand,
after [watermarks for series](series-watermarks.md) replaced some of those below.

## Does each rule earn its place?

`TestFaults` in `internal/heartbeat` runs the production code that sends, logs and applies heartbeats on simulated time, with an ideal log, four nodes, 16 partitions,
and agents that retry like Prometheus, vmagent and the OpenTelemetry Collector. Every window is judged against what the agents had really
scraped, under five policies at once. These are false "no data" pages, summed over 5 seeds with 879 agents
(`go test ./internal/heartbeat -run Faults -v -seeds 5 -largest 280`; the paused intake has four times as many):

| Fault | Fixed 15 s | Heartbeats | + holds | + freeze | + roll call | Longest delay | Caught up after |
|---|---|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 | 0 | 16 s | 0 s |
| Partition down 4 s | 0 | 0 | 0 | 0 | 0 | 20 s | 0 s |
| Partition down 90 s | 2,987 | 1,064 | 0 | 0 | 0 | 200 s | 94 s |
| Down 300 s, slow replay | 43,241 | 38,511 | 0 | 0 | 0 | 410 s | 398 s |
| Tenant refused 180 s | 6,271 | 6,271 | 0 | 0 | 0 | 288 s | 94 s |
| Same, a tenth of calls lost | 6,249 | 6,249 | 0 | 0 | 0 | 288 s | 94 s |
| Intake joins during an outage | 6,513 | 4,273 | 0 | 0 | 0 | 230 s | 94 s |
| Partition down 90 s, a tenth of agents 3 min ahead | 2,672 | 962 | 0 | 0 | 0 | 200 s | 94 s |
| Intake crashed for good | 0 | 0 | 0 | 0 | 0 | 120 s | 106 s |
| Intake paused 120 s | 150 | 148 | 112 | 0 | 0 | 232 s | 96 s |
| A 5 s pause every 80 s | 0 | 0 | 0 | 0 | 0 | 110 s | 90 s |
| Whole cluster down 120 s | 12,053 | 11,944 | 10,885 | 0 | 0 | 228 s | 92 s |
| Same, twice in a row | 24,070 | 23,928 | 22,663 | 0 | 0 | 368 s | 92 s |
| Refused, then all down 120 s | 17,688 | 17,593 | 16,505 | 0 | 0 | 346 s | 92 s |
| Whole cluster paused 120 s | 11,845 | 11,728 | 0 | 0 | 0 | 232 s | 96 s |
| All nodes cut apart 120 s | 12,242 | 12,151 | 10,885 | 0 | 0 | 228 s | 92 s |
| Single node, stopped 15 min | 128,315 | 127,952 | 1,007 | 0 | 0 | 1008 s | 90 s |
| Rolling restart | 0 | 0 | 0 | 0 | 0 | 42 s | 10 s |
| Half pinned, clean stops | 403 | 396 | 387 | 387 | 0 | 170 s | 90 s |
| Intake misses some leaders | 7,608 | 7,605 | 454 | 454 | 0 | 312 s | 98 s |
| No balancer, down 300 s | 9,288 | 9,284 | 9,181 | 9,181 | 0 | 406 s | 90 s |
| No balancer, cut off 300 s | 9,524 | 9,518 | 8,835 | 8,835 | 0 | 412 s | 96 s |
| No balancer, clean stop 8 s | 0 | 0 | 0 | 0 | 0 | 44 s | 20 s |
| No balancer, clean stop 120 s | 2,757 | 2,737 | 2,519 | 2,519 | 0 | 228 s | 90 s |
| No balancer, wiped for 150 s | 4,151 | 4,141 | 4,080 | 4,080 | 0 | 256 s | 90 s |
| No balancer, refused, then down | 9,418 | 9,406 | 6,840 | 6,840 | 0 | 406 s | 90 s |
| All clocks 10 min ahead, 5 s | 0 | 0 | 0 | 0 | 0 | 16 s | 0 s |
| Single node 10 min ahead, 100 s | 0 | 0 | 0 | 0 | 0 | 16 s | 0 s |
| All down, one back 10 min ahead | 12,053 | 11,944 | 10,885 | 0 | 0 | 254 s | 118 s |
| No balancer, cut off 900 s | 31,380 | 31,369 | 30,535 | 30,535 | 30,535 | 716 s | 96 s |
| Agents reach nothing, 120 s | 3,468 | 3,468 | 3,100 | 3,100 | 3,100 | 30 s | 38 s |

Above the last two rows, which are the documented boundary, no window was evaluated with even one point missing. The slow replay takes 300 s by
construction. The test's default fleet is smaller, and at this size three of its side assertions do not hold: the offline agents' tenant is delayed 30.5 s
against a bound of 26, a quick rolling restart with dying hosts (not in the table) reaches 48 s against 47, and in the paused cluster holds alone happen to suffice, so that control does not page.

On three real processes with 512 partitions and 25,000 series, on a shared machine, the watermark was at most 16.2 s behind in good health, and was there within 2 s of starting the cluster.

## What the model had left out

**The leader is not there when it matters.** A new leader that has heard nothing would count every intake as lost and freeze everyone after each failover. So beats go to all replicas, and silence is
counted in ticks that the leader has *committed*, not in time. A stalled or isolated leader commits nothing and so accuses nobody. Four ticks make a loss, one more than in the model, since the clock stands still meanwhile and a wrong guess costs 90 s.

**Then nobody notices when everything stops together.** If the whole cluster is paused or cut apart, no leader misses any beat, yet the load balancer turned everyone away. That is the row with
10,885 false pages under holds alone. Now an intake reports on itself: after a pause, or after telling the balancer that it is not ready, it starts a new run, and partitions treat that as a restart.

**Two outages in a row.** Each loss has its own ceiling, so that a flapping node cannot stop alerts for good. But the clock jumps over a second outage, and the first freeze would expire in that jump. A loss that leaves no intake standing now keeps the ceiling of the one before, for ten minutes at most.

**[Clocks](clocks.md).** The plan was to limit the partition's clock to monotonic speed, which needs an exception for every kind of outage. It was simpler to do it at the source: an intake's time is its wall clock at start plus monotonic time,
so a step changes nothing. A step is believed once senders' timestamps have agreed with it for 30 s, which also works on a single node. An intake that starts wrong is outvoted by the median of the clocks that each leader hears.

**The drain.** A flat 10 s hold on each accepted request would hold healthy traffic whenever lateness is short. A request now holds for as long again as it was late, up to 10 s, so anything younger than half the lateness holds nothing, without a threshold.
Holding at each request's oldest point as well let one backlog prolong the next: 39 s of delay after agents had been offline, against 26 s once that was kept for requests that span more than the lateness, as a relay's do.

## A clean stop

A node that is [stopped cleanly](stopping.md) says goodbye, and causes no freeze. But its roll is still called. In the model a roll call always ends one horizon after the series turn up, so every rolling restart would delay every alert by about 105 s. After a goodbye nobody was cut off, and real senders' backoff grows with the time they have been failing, so the wait is now in proportion: 25 s at least, or 2.5 times the absence.

The first version shortened the wait only if nine tenths of a roll had turned up and some had moved while the node was away. It passed the simulation and failed on real processes, where a node is back in one second and hosts come and go: all five tenants waited out the horizon. Now any sign of series changing intakes is enough. The same restart then left
the watermark at most 42.9 s behind, 27 s more than in good health.

Two things were tried and not kept. With 20 s in place of 25, one window in five large runs was evaluated with a point missing, in a quick rolling restart behind a slow balancer, so the margin is thin. And asking for no sign at all would be simpler, but breaks the horizon's promise to a sender with one address and a flat backoff.
The price is that a partition whose only series from that node have just died cannot tell them from such a sender, and waited the whole horizon: 110 s for the smallest tenants in the test.
It now also takes the sign from its other losses of the last ten minutes, which a rolling restart soon supplies. That is 42 s over three fleets, and 61.5 s for the worst of ten.
A single node takes no sign at all: new series there used to pass for moved ones.

## Senders that roam

A host that dies while its last intake is lost looks like a sender with one address. If it is over a tenth of a small tenant's roll, its own page waits out the roll call: 740 s in the benchmark.
Nothing that happens after the loss tells the two apart, but what came before can. A sender behind a balancer changes intakes all the time. So each series keeps a score in a spare byte, up two for a write through another intake
and down one otherwise. A roll that after 62 s lacks only such series is ended, unless a second intake is away, which might be the other address that they knew. They also serve as the sign of a balancer after a clean stop.
A review found that the roll then ended the moment that the second intake was back, before anyone had tried it again. The wait now runs from that return.

| `TestFaults`, longest delay in ten fleets | Before | Now | False pages, short windows |
|---|---|---|---|
| An intake is lost for good as a quarter of the hosts die | the whole roll call | 136 s | 0 |
| A quick rolling restart as they do | 62 s | 42 s | 0 |

One change of intake is not enough, since a wiped node returns under a new ID. A header that a proxy adds would not do either: the proxy may stand before one node. A balancer that keeps each connection on one node gives no sign, and there the wait remains.

## A split with two live sides

Five nodes split into two and three, and each side has a majority of some partitions. Both stay ready, so the balancer uses both. A tenant that lies wholly on one side is refused on the other, where none of its partitions can hear of it,
and the freeze ends after one horizon. We listed that as beyond help, until we counted: 461 false pages in five fleets of `TestFaults`, in a split of 300 s (`-seeds 5 -largest 280`).

Making the smaller side unready would stop all writes when most nodes are really dead. Watching for late requests is only a likelihood. But an intake can tell when a split is *possible*: the nodes that answer it by no route hold half the replicas of some
partition. It says so in its beats, and the freeze of each silent intake then goes on, for ten minutes at most. The same fleets now have no false page and no short window, and catch up 96 s after the split.

The price is that two paused or powerless nodes which share a partition delay every tenant, and not just that partition's. A node that refuses connections is known not to be running, and does not count. On five real processes with a horizon of 5 s,
a tenant that kept its majority was 42 s behind after two nodes had been paused for 40 s, and on time 25 s after they were killed.

## Four things that looked wrong

**`intake_lost`, three minutes after the last restart, with a horizon of 18 s.** A loss that leaves no intake standing keeps the ceilings of those just before it, for as long as it holds itself. If that is by a roll call, they all last as long, but were still
listed as freezes. A scenario gives the same listing; the run itself did not when it was repeated. They now carry the reason of the outage that keeps them.

**A paused node said that its clock was wrong.** It woke cut off, found old beats in its sockets, and took their median for the time. An intake's time keeps step with monotonic time, so a leader now remembers how far apart the two were,
and an old beat votes with that. An intake also ignores a verdict on a beat that it sent before a pause.

**A rolling restart missed its 47 s by a millisecond.** One sender had been sent to stopped nodes until it was 20 s late, and the next goodbye rightly kept that hold for its 25 s. But those took 26, since a loss is recorded just after the second and
the clock moves by whole ones. With that mended twenty fleets passed. Of a hundred, four do not: three by up to a second, each with a sender so late that heartbeats alone would have missed its point, and one for the next reason.
In a fifth, before and after, a window lacks a point of a sender that was away for longer than the 25 s. That test's balancer is 5 s slow, and its nodes give no notice.

**New series passed for a balancer.** A change in the number of series at a node that had come back was taken as a sign that they move, which cuts the wait after a clean stop. Only a fall proves that. It costs one fleet in those hundred a whole horizon.

## Faults in a row

Each loss has its own ceiling, yet pauses of 40 s, 80 s apart, stopped alerts for as long as they went on: 710 s for eight of them in `TestFaults`. The link was the senders that had given up on the paused node. It found their requests
when it woke and held the watermark *where it stood*, which was the freeze's ceiling, and the next loss took that hold over. Such a request now holds at its own points, and the longest delay is 228 s however many pauses come.

The same for every refusal would end the delay under any run of faults, and was dropped on paper. A sender that tries its newest points first is refused with fresh ones all through an outage, and would be passed.
So refusals less than a horizon apart still hold a tenant for as long as they go on. That is why alerts were up to 13 minutes late in an hour of mixed faults, though they caught up 47 s after the last.

## Slow clocks

A sender whose clock is 3 minutes slow holds nothing in good health, since its points are behind the watermark. But a 90 s outage and its horizon put the watermark further back than that. From then on
its points looked like a backlog, and `tidemark verify --scenario skewed-agents` kept the tenant 3m9s behind for good. The simulation does the same with 20 s and 60 s.

Three ideas were dropped on paper. Addresses say nothing behind a balancer. Excusing every point of the *age* that used to come late fails in a slow replay, which passes through every age. Letting go of any backlog that stops gaining
pages for a sender that only just keeps up. What works is to know the sender by its series: a late request is named by the least hash among them, and holds carry those names with their ages. A partition remembers a name that keeps coming
behind the watermark at one age, and excuses it at that age alone. The slow sender's own backlog is older, so it still holds, which matters to one that is 20 s slow under a rule that looks back 45 s. The memory is in the log, so it outlasts a restart of every node.

| Half the agents slow by | Fault | Caught up after, before | Now | False pages |
|---|---|---|---|---|
| 20 s, 60 s or 3 min | Partition down 90 s | not in the 200 s watched | 94 s | 0 |
| 3 min | All down 300 s | not in the 200 s watched | 92 s | 0 |
| 3 min | Down 300 s, slow replay | not in the 500 s watched | 398 s, as without them | 0 |

On real processes that scenario now catches up in 104 s and 98 s (two runs of seed 3, at true speed). The first version forgot a name after three minutes without a sighting at its usual age, and so forgot it in the middle of the slow replay. It is now kept while the tenant is held.

Since [H17](bugs/h17-a-sender-that-is-always-late.md), only ages beyond the retry horizon are excused. The watermark stays behind the others.

## Senders that nobody saw

With a lateness of 15 s, many small gaps do not show. A throw-away probe ran real processes with a lateness of 1 to 3 s and a horizon of 3 s, twelve senders that each write twice a second, and compared
every node's watermark with the oldest point not yet acknowledged. One run each, on a shared machine:

| Fault | The watermark was early by | Why | Now |
|---|---|---|---|
| A node cut off for 25 s, behind a balancer | 8.2 s | Requests waited there for 10 s, unknown to any partition, and the freeze was over first. | 0. A short horizon's freeze allows for that wait. |
| The same, senders taking nodes in turn | 19.7 s | Each went back to wait there again. | 0. An intake that nobody hears refuses at once. |
| A single node paused for 2.8 s | 1.8 s | Too short for a loss, and the beat left before the sockets were read. | 0. A beat [waits until they are](unread-requests.md). |
| All nodes stopped together, behind a balancer | 0.5 s, and 1.6 s in another run | They vouched through their 3 s of notice. | 0. The clock stops when all have given notice. |
| No file descriptors for 15 s | 13 s | Nobody could connect, and the beats went on. | 0. A failed accept starts a freeze. |
| A node stopping with a request stuck (`test/cluster`) | 10.7 s | Its listener closed 12 s before its goodbye. | 0. It waits with the listener open, and falls silent before it closes it. |
| A partition stalled, a limit, all nodes killed, one stopped, one of three paused | 0 | | 0 |

A connection closed for being one too many, and a token that cannot be looked up, also start a freeze. A hold on every tenant would be safer, but then a stranger could stop all alerts, where now they can only delay them by a horizon.
A node without the intake role passes each write that it refuses on to an intake, to be held. A node that is still looking for its cluster can tell nobody: if it was a member its roll call covers that, and if not, nothing does.

Running out of descriptors did worse than that. It stopped the node at the log's next segment, and a replica that could not be opened was taken for damaged, which for an only copy was the end. Both now wait and try again, and connections make way for files.

## Size

| | A beat, to one node | A log entry |
|---|---|---|
| Healthy, 24 intakes, 512 partitions | 97 B | 14 B |
| 30,000 tenants, each refused by all 3 intakes every 5 s | 121 kB | 2.3 kB |
| The same with no leaders | under 100 B | none |

(`TestHealthyBeatsAreNearlyEmpty`, and `TestLastingRefusalsStaySmall -refused 30000`, after the first wave, which carries each refusal's text.) A healthy entry says only "everyone on roster version 7 has reached this time". Refusals are rounded up to a twelfth of the horizon, on a phase
that depends on the tenant, so all intakes send the same hold, the leader logs one, and a lasting refusal is renewed every 7.5 s. That adds under 4 s to a hold on average, and [less now](series-watermarks.md#the-last-seconds) while few tenants are refused. The short entry had one bug: with one slow clock it made all intakes look slow, so the cause named the wrong nodes. Beats are now written out when they are not abreast.

## Not found

A way to release a refusal early on proof that its data came. Backlogs arrive out of order, so one sender that times out during a slow failover still holds its tenant for a horizon. On real processes a partition stalled for 4 s, and so leaderless for about 6, did that to a sender with a 5 s timeout.
