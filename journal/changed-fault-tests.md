# Fault tests that were changed after they failed

Date: 2027-01-01. Kind: record. Status: current. Later changes have [a page each](changed-tests/README.md).

When a fault test fails, the system is to be fixed. These tests were changed instead, so each change was reviewed against
two questions: was the old test really wrong, and is the new one as strict? Those that were not as strict have been tightened. One old demand could not be met by any system with those limits, and is now [made wherever it can be](#the-calms-again).

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `TestFaults`, paused intake: four times the fleet | Its control was | Now |
| `TestFaults`, quick rolling restart: 112 s for small tenants | **No** | **Restored**, and the system fixed |
| Checker: waits for held-back resolutions | Yes | Stricter |
| Checker: waits ten minutes for a roll call | In part | **Tightened** |
| Checker: `POST /faults` | Yes | Yes |
| Checker: 8 s for a health check | Yes | Yes |
| `verify`: rewrites `--join` after a removal | **No** | **Restored**, and the system fixed |
| `verify`: a drain's id, a bound on open requests | Yes | Yes |
| Log simulation: ten minutes for an orphan | In part | **Tightened** |
| Browser test: what a group waits for | Yes | Yes |
| Log: a shortage of descriptors may refuse | Yes | Yes |
| `freeze` scenario: waits 24 s, not 10 | Its rule was | **Tightened** |
| `TestFaults`: a slow clock's newest points | Yes | **Tightened** |
| Log simulation: slower clients in a calm, a larger log | Yes, in a quarter of the calms | **Restored** in the others, and the log in all |
| `rig`: a new node joins those that are running | Yes | **Tightened** |
| Checker: 120 s to catch up, and its exemptions | It had no limit | **Tightened** |
| Query: the hedge test kills the third replica | Yes | Yes |
| Query: the silences in the test that each partition is read once | Can't be told | Yes |
| `TestFaults`, agents reach nothing: 26 s | Yes | Stricter for the first fleet; for others **no bound on holds in a row** |
| Heartbeat: a short pause leaves requests unread | It modelled what is gone | Yes |
| Query: a widening that this node has not heard of | It became so | Stricter |
| Query: comparisons ask again if an answer is marked | Yes | **Tightened** |
| Gate: no request above a quarter of its room | Its bound was | **Tightened** |
| Query: an overload is ten times the capacity, not five | **No** | **No**: the system changed, and the test now says how |
| Alert simulation: health checks, short deaths, resolutions, a mended split | Yes | Yes, for what is promised |
| `verify`: a fault that only some nodes took, a failed run settles | Yes | Yes |
| `bench`: the agents' pool of connections | Yes | Yes |
| Alert simulation: splits are no longer mended early | It excused too much | Stricter |
| `alertmanagers` scenario: two late spells | It expected the bug | Yes |
| Alert simulation: a late page's next spell | It became so | Looser in time for that spell |
| Intake: the hold after a slow look-up | It became so | Looser by 4 s, which is the new rule |

## The heartbeat simulation

**The paused intake.** What failed was the control: so few agents were caught that weaker policies did not page either. That says the run proved little, not that Tidemark
was wrong, and a larger fleet is the cure. But it replaced the first run. Both are now made, the smaller without the demand on its control.

**The quick rolling restart.** The promise is that it delays no alert by more than one evaluation, which is 47 s here, whatever a tenant's size. The test was right, and small tenants
waited 110 s. The limit is 47 s for all again, and a partition now [takes the sign of a balancer from other losses](watermarks.md#a-clean-stop). The test's fleet and the next two give 42 s.

The promise is still not kept in every case. Of ten fleets the worst gave 61.5 s, and five large ones gave 48 s. It cannot be, in general: where every series that came through the stopped node
has just died and none has yet been seen to move, the record is that of senders with one address that are backing off. One promise says to wait for those, and it comes first.

## The checker

**Held-back resolutions.** A late page is left firing on purpose, so the old test asked for something that [the rules page](../docs/rules.md) rules out. The new one still requires every resolution, and adds that a late page is
not taken back at once. It asks for about half the promised time, which was enough to find two bugs. Excusing an alert that fires again within 2 s is sound, since Alertmanager sees one alert.

**The roll call.** After a node has gone for good, ten minutes are documented, so there the old limit was wrong. But the new limit applied to every run and every cause, and nothing else held Tidemark to catching up within 120 s:
the figure was only printed. A run at true speed now fails on it, unless a node was removed or the replay is slow on purpose. Faster runs, which are all that CI makes, cannot be judged so, because Tidemark's own waits do not shrink with
them. There the 120 s rest on `TestFaults`. Releasing the noisy tenant happens only when a roll call is all that holds it, and any window that this let through early would still be caught.

**`POST /faults`.** A partition without a majority owes no answer, and readiness does not show a split in which both sides have work. A split that is announced counts exactly as one that `verify` injects, and only the checks on waiting
are suspended. In both cases they are suspended for all tenants once more nodes are out than a partition can spare, as the checker does not know the placement.

**The health check.** A node without power owes nothing, even before anyone has noticed. The excuse needs a failed health check within 8 s that would have excused the wait had it come first, and it applies only to clusters elsewhere. A node
that is cut off takes 6 s to say so, so 8 s is not generous. Forgeries show that another node's failure, or an injected one, excuses nothing.

**`--join`.** A wiped node whose seeds had all been removed never came back, and the test began to rewrite its command. But a node that returns empty at its old address is promised to need no operator, and the others were
calling that address all along. The change is undone. After 10 s of silence from its seeds, a node now asks whoever has been calling.

**The others.** A drain that names an id just as a wipe changes it is the test's own race. The bound on open requests keeps the test within its own limit on files; a request that waits for it is later, which is harder on Tidemark.

## The log's simulation

A dropped voter that nobody can confirm is out keeps its copy for ten minutes by design. That costs disk and no promise, so 90 s was the wrong limit for it. But the test looked only at the first thing amiss, and moved its deadline while that was an orphan. Any later
group could be leaderless for eleven minutes unnoticed. Now everything else must heal in 90 s, also while an orphan is waited for, and the orphan must be gone in ten minutes more. 500 seeds pass.

## The browser test

A stall can land after the watermark has passed a window and before its query or write. The group then truly waits for that, so demanding the watermark was a race. The new assertion takes those three reasons and no other, and requires the stalled partition to be named, which the old one did not. The
page must still show the watermark as held. This one was judged by reading, and not run again.

## A shortage of descriptors

The first version of this test allowed no proposal to be refused while the log could not be written, and passed only by its timing. A refusal that can be retried is what is promised then. It now sends
an entry again after that error alone, and still requires exactly the right contents after a restart. Without the fix that it guards, it still fails.

## A second review

The rest were judged by someone who had written neither the tests nor the reviews above.

**The freeze.** The rule changed: an intake that is cut off may refuse a waiting sender for 14 s more, so a short horizon is that much longer while it is away. The old 10 s were therefore wrong. But 24 s
would also have passed a freeze that was 4 s too long, or had no extension at all. The scenario now has both sides of the edge, at 19 and 20 s, and shows that a restart still costs only the horizon.

**Slow clocks.** The judge had never met one, and would have demanded points that are late in good health too, which the promise excludes. But it then excused as much as the clock was slow, even within the lateness,
where everything is owed. It now excuses only what lies beyond 10 s, and a fleet 5 s behind has been added. Both pass unchanged code. Agents that are a minute or more behind are still not judged at all,
as nothing is promised them: those runs show that their neighbours do not page, and that the watermark gets past them.

**The calms.** With clients at full pace throughout, 10 of 150 seeds did not heal, and every failure was of that kind: none broke a rule of safety. Two narrower excuses were tried. Slowing only for the smallest messages failed 8 of 500 seeds,
and only when both log and messages are small, 11 of 463. All but one of these failures had messages of 1 KiB or less, and that one had a log of 48 KiB, which fits the explanation that such limits carry less than the clients send.
The seeds were not traced one by one, so it is not proved. What is lost is that healing under full load is shown for only one combination of limits in nine, the roomiest; storms are at full pace in all.
The larger log matters little: without it 1,200 seeds passed, and 1 of 900 failed when all had the smallest log and messages. Both excuses have [since been replaced](#the-calms-again).

**Catching up.** The limit is new, so nothing was lost. A slow replay can't meet it by construction, and a faster run does not shrink Tidemark's own waits; both exemptions stand. But one removed node excused every
later fault of the run, however long. It now excuses a group only until that has been on time again with no fault going on. A forgery shows the difference. The 120 s start again at any tenant's refusal, as the promise has it,
so a run in which some tenant is always being refused judges nothing here.

**The hedge.** If the probe found its majority without the node that was to stall, that node was never asked, and no hedge was due. The test failed one run in ten for that. With the third replica dead the node must be asked.
The assertions are the same, 200 runs pass, and it fails when hedges for stalls are switched off.

**Each partition once.** The silences were changed before the test was first committed, so the two can't be compared. As it stands it requires that failovers and both kinds of hedge occur, its silences reach past the point at which
a node is given up, and it fails when a call's reply is kept beside its hedge's.

## The last few

Each was judged by reading, by someone who had not made the change.

- **The freeze's edges, slow clocks and removals** (`916a232`) only take excuses away.
- **Scrapes that were never sent** (`3d8f3e0`). Once the test has stopped its hosts, a scrape that they never tried to send is never coming, so a watermark may pass it. Before that moment nothing is excused.
- **A reset from a machine that was off** (`e7ad127`). It excuses only an attempt that began before the last change of faults and ended in a reset. A node that hangs or refuses is still caught, and so is the sender's next attempt.
- **The benchmark waits ten minutes more for pages after a node is lost for good.** A run had been cut off with 12 of 87 pages missing, and the roll call was only assumed to be why. A run at a tenth of the load confirmed it: 9 of 80 pages waited, and all came, the last after 740 s. None is missed, but that is a long delay for a small tenant.

## A new node's `--join`

Judged by someone who had not made the change. **The old test was wrong.** It told a node at a new address to join three founders that had all been removed. Nobody knows that address, so nobody calls it, and
[the operating page](../docs/operating.md) asks for a member's. This is unlike the wiped node above, whose command the change leaves alone.

**It was not quite as strict.** Naming only running nodes meant that a new node never again met a seed that was dead or removed, which is the common case in the field. And one that was added while all were killed got an empty
`--join`, so it would have founded a cluster of its own and failed the run for nothing. A new node now gets the founders, whatever has become of them, and running nodes besides.

## The calms, again

The first demand was put back: clients at full pace throughout, and no larger log for small messages. 23 of 240 seeds did not heal. Every one had messages of 1 KiB or less, and all but one had 50 points a second for each group.

**That demand was wrong, by arithmetic.** A replica that is behind gets one message for each read of the log, sync and round trip. With messages of 1 KiB and the simulation's slow disk, whose reads take 120 ms, that is 6 KB a second, and
those clients write 11. Likewise a checkpoint of 80 KB, fetched 256 bytes at a time, takes longer than a log of 128 KiB lasts. The seed has configured a system that carries less than its load. Tidemark could heal it only by refusing writes
for a slow follower's sake, which it promises not to do. Its own limits are 512 KiB a message and 4 GiB of log.

**The replacement** is that arithmetic: `capacity` in `test/sim/logs`. In a calm the clients send at full pace, or at the rate that the seed's limits, disks and latency can carry if that is less. The 90 s, the checks and the storms are as they first were, and the larger log is gone.

| Clients in a calm | Calms at full pace | Seeds that did not heal |
|---|---|---|
| Always at full pace | All | 23 of 240 |
| Up to 4 times the capacity | | 10 of 321 |
| Up to twice | | 2 of 400 |
| Up to 1.5 times | | 1 of 400 |
| Up to the capacity | 74% | 0 of 400 |
| As they were until now | 41%, by the odds of the limits and paces | 0 of 10,000 |

So the bound has little slack: half as much again is too much. The first long run then failed at seed 1259, where two replicas were behind at once. Their leader was reading back entries without a pause, 8.5 a second between them, as the
limits allow. The formula had counted one replica and no backlog, and now counts both. Reading further ahead would have cured that seed too, but at four times the memory for every group whenever a real node returns.

Where the limits are smallest the new pace can be below the old 2.5 points a second, so those calms are easier than they were, but for the smaller log. [The review](#a-third-review) took that back.

## A third review

Its author had written none of these changes, but for the last.

**The calms.** The arithmetic holds. But the new pace fell with how far the replicas really were behind, down to nothing, so a log that had become slow to catch up could have earned itself a rest. It could also slow seeds with roomy limits, which had always run at full pace.
The old pace is now a floor under the formula: 2.5 points a second, and full pace for roomy limits. One of 2,900 seeds (1160) then did not heal. It had messages of 128 bytes and a log of 48 KiB,
which the old test never put together, so that one pair has no floor. Everything that was ever demanded with a given log is demanded again.

**The short pause.** The beacon used to sleep for a moment after a pause, and the scenario relied on that to open its request in time. It now asks whether requests lie unread, so the scenario has to say that they do. The expected watermark is
the same to the millisecond, and that real sockets are waited for is tested in `inbox`.

**The widening.** A read that met a fence used to be complete while the catalog lacked the new width, as nobody could have written under it. Now any node can, so it must be marked, and the test demands that.

**Marked answers in the comparisons with Prometheus.** On real time and a busy machine a majority can be too slow, so asking again is right. But thirty tries would also have hidden an answer that is marked at random. One that is marked in under 500 ms now fails.

**The gate.** What a request needs beyond a quarter of the room is now counted too, so the old bound on the total was wrong. The test had dropped such requests instead. They are back, at the old sizes and at over the whole room, each with its own bound.

**`verify`.** A fault that some nodes refused to take used to be recorded as over while the others were still under it. The refusal is still an error. Letting a failed run settle changes no verdict. A node that was removed from a cluster elsewhere no longer
excuses anything, and a fault that spares a majority counts as a minority: both are stricter. The tests of pacing in `admit`, `budget` and `courier` went with their mechanisms, and their successors have their own. Nothing else lost an assertion.

**The simulation of alerts.** These four were judged by reading. A balancer that needs no time, and a sender that is silent for over a minute, are outside the promise, and the time for a resolution is now each page's own. Mending a split after 12 s
is sound too, but shows less than the guarantees then seemed to say: a sender that is refused late in the freeze is not waited for. The page now says so. Such splits have since [found a cure](watermarks.md#a-split-with-two-live-sides), and the simulation no longer mends them.

**An overload of queries.** When short lines began to be served in order, the test's load was doubled so that it would pass. The old test was not wrong: the system has become worse at this, for the sake of clients that wait for their answers. At five times
the capacity 466 answers in 30 s are prompt, where 600 were, and at twice the capacity 300. Refusals then take up to 3.2 and 11.6 s, not 2. Both loads are now in the test with those figures, so it is **weaker than it was**, but no longer silent about it.

**Agents that reach nothing.** One fleet in three missed the bound of 26 s by 1.5 s. That bound is a healthy delay and one hold of 10 s. But agents return one by one, and in that fleet a second backlog came while the first was holding, with a point that the watermark had not yet passed.
To pass it would be to page for data that is known to be on its way, so the bound was wrong. The test now knows of every accepted point. Each second, every tenant's watermark must be as in good health, unless a beat of the last ten seconds had a point that came in time, and then no further back than that beat's oldest.
That is 17 s during the outage and for the other tenants, which had 26 s. Holds in a row are bounded only by their causes: of 30 fleets the worst waited 30 s.
By itself this did not notice holds of 11 or 12 s, which the old bound does. So the first fleet, the one that CI runs, is held to 26 s as well. A second reader agrees: for CI's fleet nothing was taken away, and the new check is made every second.

With that, `TestFaults` passes with ten fleets. With twenty, the quick rolling restart as hosts die misses its 47 s by a millisecond, as it did before this review's fixes. No page is false. The limit stands, and [the miss has since been traced and mended](watermarks.md#four-things-that-looked-wrong).

## The benchmark's pool

**The old test was wrong.** Its agents shared 4,000 connections to each of three nodes, so behind a slow node their writes timed out without being sent, which no real agent's would. The false pages that followed [were traced](scale.md#tracing-the-false-pages) to that.
One node may now have all of them, which is 15,000 at a limit of 20,000 files. That asks more of a slow node, which gets the writes that it used to be spared. A second reader found it as strict: a write that does queue is still reported, and a false page still fails the run, whoever is to blame.

## The simulation of alerts, once more

**Splits are no longer mended after 12 s** (f82a37f). A second reader found that stricter.

**Two late spells at an Alertmanager that was down** (8ed7b1f). The scenario `alertmanagers` expected the first to be resolved at once, which was [the bug](fault-testing.md#the-four-that-failed). A second reader agreed with the change: the same notices, in the same order, with a longer hold. That reader also agreed with 7a40a92.

**A late page's next spell** (43392ff). Since 8ed7b1f it is sent only when the spell before it has been left firing for its time, and seed 9536 took that for a missed page. Each spell now has its 70 s from when the one before was resolved, if that is later.
The second reader's verdict: it is looser in time for a later spell (by its predecessor's hold, during which the same labels are firing), which follows the documented change of 8ed7b1f, and as strict otherwise.

**A slow look-up.** A unit test of the intake wanted no hold 9 s after an answer that took 6 s. [Such an answer](alert-simulation.md#lost-answers) now holds for 12 s, so the test waits 13, of a horizon of 90. A second reader agreed: it still tells that hold from a refusal's, and the demand on the watermark is unchanged.

**A killed node in the heartbeats' tests** now refuses the connection, as a real one does, where it used to be silent. The two have differed only since a silent node counts as a possible split. A second reader agreed; paused and cut-off nodes are still silent.
The two unit tests of widening now settle the span, where they let time pass, and one also shows that time alone settles nothing. The same reader found them as strict.

## Small requests, and a stricter checker

**The narrowest window** (a1772e3). A unit test held that about 300 small requests fit it. They are now meant to pass that window by, so its successor wants over 3,000, and still only two large ones and no backfill. A new test shows that a flood of them is held back all the same.
A second reader agreed that the test followed the design, and not a failure.

**`verify` excuses less** (6a2f6e6). A slow success counts as a wait, a neighbour's fault no longer restarts the ten seconds, and nodes must be ready at the end. A second reader found every change to the checks stricter.

## An entry that cannot be applied

The log's simulation demands that its seeds reach every event, and it failed when `machine_halted` was added. It has gained a fault: when a running node's checkpoint is damaged, another of that node's
machines fails its next entry. That machine must get no further entry and take no checkpoint, and the replica must heal within the usual 90 s. No fault, limit or check was removed.
The simulation of alerts now reads an entry's error from the second result of `Apply`. [A second reader](#a-second-reader-of-the-safety-fixes) found both as strict.

## Judging by series

**An answer's watermark now speaks only for the series that it selects.** `verify` used to hold the highest watermark of any answer against every host of the tenant. It now holds it against the hosts that the question covers,
and of a host without a point in the question's range, only up to that range's end. So that the tenant's watermark is judged as before, every dashboard query is preceded by a call of `/api/v1/watermark`,
which is held against all the tenant's hosts and against the answer that follows. That is 20 readings a second where there were about 50. The existing scenarios' hosts, rules, faults and seeds are unchanged. Each node now has its own path at the built-in Alertmanager.

**The simulation's true alerts** are worked out by a table of rules, and kept from one notice to the next. For the existing tests the conditions, the agents and the random draws are the same.

**The new scenarios of page delay first failed with `alerts stalled`** on the old system. They had inherited a model in which one query in three takes up to 500 ms, so that replaying 20 minutes of eight rules took longer than the 120 s allowed for catching up.
Those scenarios now have queries of up to 30 ms. The limit is unchanged, and the mixed runs keep the slow queries.

## Names in the log's simulation

The types, faults and events of `test/sim/logs` were renamed along with `multiraft`, and nothing else in it changed. For seeds 1 to 20, the story that `-seed` prints
is the same, line for line, at 8831bb3 and at ee3ef74, which renamed the internals and moved manifests and snapshot transfers to protobuf.

## A cut link is routed round

The heartbeats' tests and the simulation of alerts have networks of their own, in which a cut link stayed cut and only heartbeats went round it. The real network [now relays everything](cut-links.md), so both carry messages
through a third node from about 2.75 s after the cut, if one reaches both ends. The simulation demands `message_relayed` where it demanded `beat_relayed`. Two cases then failed, because their fault no longer did harm:

- `TestFaults`, "intake misses some leaders", demands that its controls page falsely. Its four nodes now form a line, so that no single relay joins the ends, and it makes the same demands. The old script remains as
  "one link is cut", with no false page and, newly, no delay over 20 s.
- The scenario in which an intake reaches no leader directly wanted it unready, as writes took no detour. It now wants it ready, and unready once it has lost its relay too.

The simulation's two scenarios of a load balancer that is down had always failed. They now give the nodes `--external-url`, and the longer one also restarts a node. Two more have six tenants and no flag. [A second reader](#a-second-reader-of-relays-series-and-the-scheduler) has judged these.

## The alert about the series limit

`verify` counts every alert that it does not know as a false page, and Tidemark now sends [`TidemarkSeriesLimit`](series-limit.md). The checker accepts it for the tenants that a run may give a limit: the noisy ones, and the first one
in the scenario `series-limit`. For any other tenant it is still a false page. This was changed with the feature, and not after a failure. [A second reader](#a-second-reader-of-relays-series-and-the-scheduler) has judged it.

## A rare case of deletion is played out step by step

`TestDeletedPointsStayGoneThroughSealingAndFaults` demanded that one of its nine seeds has a leader go back to a list that is not purged. The simulation does not repeat exactly, and in one run none did. No answer was wrong.
That demand is now `TestAReplicaThatHasDroppedATombstoneIgnoresAListThatIsNotPurged`, which brings the case about every time, and fails without the check that it guards. The seeds, faults and checks of answers are unchanged.
The older test of sealing shares that simulation, and draws the same numbers as before. It now also demands that no tombstone is left. [A second reader](#a-second-reader-of-relays-series-and-the-scheduler) has judged these.

`TestALaterTenantOfADeletedNameStartsEmpty` had not failed, but it raced a stall of 20 s against a wait of 15 s. It now ends the stall itself, and also demands that writes get 503 meanwhile. [A second reader](#a-second-reader-of-the-rest) has judged that.

## A second reader of the safety fixes

Its author had written none of these changes.

**An entry that cannot be applied** (f70489a, 4ae4b41). The simulation of alerts requires the same thing of `Apply` as before, from the other result. The log's simulation gained a fault and two checks, and the fault
makes no random draw of its own. No limit or check was removed. Both are as strict. The new fault halts only one replica of a group, so the simulation says nothing of a group whose replicas all halt.

**Names in the log's simulation** (ee3ef74), and its stand-in for a shard without series (e8abf3b). Judged by reading the changed lines that hold a check, a limit or a random draw: only names differ. As strict.

**The halved slow query** (8694868). `TestARuleThatWouldFillANodeIsSetAside` had once failed because its slow rule was refused for memory. The commit that mended the sandbox's collector also halved that rule's windows, to 50 s.
**That was less strict, and it hid that the mend was not enough.** With 100 s restored, the test failed 3 times in 7 on a crowded core. The same query, asked of fresh nodes of 384 MiB, was refused for memory 2 times in 15,
so garbage still decided whether a rule was set aside. The child now collects after an eighth of its limit, and not a quarter, and the query was refused 0 times in 30. The windows are 100 s again.

## A bucket whose reads repaired its writes

The first run of `verify` with `bucket-damaged` (seed 10, with `--bucket`) failed: 49 objects stayed damaged, and the answers that needed them stayed marked. The fault flipped the same bits on the way in and on the way out,
so the check that reads a block back after its upload saw the right bytes. When the fault ended, the bucket returned other bytes than it had just confirmed. That is a bucket that loses data at rest, which no check at upload can catch and
which Tidemark does not promise to survive. Reads now flip a different bit from writes, so both are still damaged. The seed, the load and the checks are the same. [A second reader](#a-second-reader-of-the-buckets-faults) has judged it.

## Hosts that write to two partitions

Since [a target's series share two partitions](write-path.md), the same hosts reach fewer partitions. In most runs of `verify` the tenant whose partition is stalled has about 33 hosts on 4 or 8 partitions, so each still
gets points in all but about one run in 10,000, and those runs were not changed. In `fan-out` and `three-failures` it is on 512, and its 330 series would have reached about 62 of them where they had reached 243. It now has 170 hosts there, which reach about 249.
These figures are expected values, not counts. The change came with the feature and not after a failure. [A second reader](#a-second-reader-of-relays-series-and-the-scheduler) has judged it.

## Watermarks for series

These changed with [the watermarks](series-watermarks.md). [A second reader](#a-second-reader-of-relays-series-and-the-scheduler) has judged them.

- **The scenarios `roamers` and `roll-call`** expect the new rules. Series that go from intake to intake are no longer awaited on the roll of a silent intake, whose freeze covers them, and the tenth is counted among the others.
  So one such series among 20 silent ones no longer keeps a roll open, and the scenario now has three. The guarantees never covered less than a tenth.
  We had also cut the wait for them after a goodbye from 70 s to 25. The second reader found that weaker than the guarantees, so it is restored, and is now about 100 s.
  `troubles` shows the stall that a stuck sender now adds. The shard's model counts sticky series by the new rule.
- **Senders that give up** call `Abandoned` where they called `Refused`, in the heartbeats' tests and in the simulation, as the intake now does.
- **The simulation's check that windows are committed in order** accepts the new early operations. Their pages are still judged against the truth.
- **The simulation's abandoned uploads** deliver their first series, as the intake now decodes what did arrive. That makes them easier. Half the seeds of `abandoning-sender` still deliver nothing. `verify` cuts real bodies, and finds this row worse.
- **`TestFaultsChangeOnlyWhenThingsHappen`** gained a fault of one sender, more rules and more seeds.
- **Two limits on size** rose with protobuf: a quiet window from 16 bytes to 19, and a healthy heartbeat from under 100 to under 110.

## A second reader of the bucket's faults

Its author had written neither the faults nor the checks, and judged them by reading.

**The bucket whose reads repaired its writes.** The old fault was wrong, and the new one is as strict as the promise. The promise is about a bucket that *returns* damaged data. The old fault confirmed an object and later changed it, which nothing that keeps one copy can survive.
Reads and writes are both still damaged in every kilobyte, and no check changed. But seed 10 damages both at once, so the read-back always fails and the run cannot show that a damaged write alone is caught. The shard's simulation has each fault by itself, and does.

**`record.Fault.Bucket`.** It excuses no write, no alert, no wrong or unmarked answer, and nothing in the final audit. So far it is as strict as the promises. **It is looser than the promise that last-hour dashboards go on:**
it excuses any read that is slow or marked, however recent its range. With blocks of 2 s only the last 6 s are promised, and the checker suspects a read only after it has waited for 10, so narrowing the excuse alone would catch nothing.
That promise rests on two other tests: the shard's simulation fails if a recent read needs the bucket, and `TestOldPointsLiveInAFolder` demands complete last-hour answers from real processes while the bucket is down or damaged. No test demands it under load, or of a slow bucket.

## A second reader of relays, series and the scheduler

Its author had written none of these changes, and went through the history of the tests since b60e70b as well as the entries above. Each verdict is from reading the change, unless it names a run.

### Weaker, and not restored

**The scheduler's tests of overload** (e3b58b4, not listed before). The tests of the old admission queue were replaced with it, and two demands were lost. Both were ported and run, and **the new scheduler fails them**.

| Demand | Old test | The scheduler, by the old measure |
|---|---|---|
| Cores of 8 that 200 tenants' endless queries keep on a busy machine | Under 1 | 8.0 |
| Answers that waited under 50 ms, at 10, 5 and 2 times the capacity | At least 557, 430 and 270 | 2, 2 and 2 |
| Longest wait for a refusal, at those loads | 2.05, 3.3 and 13 s | 10.2, 20 and 20 s |

The first survives only for rules. The new test of the second calls a wait of a second prompt, and it has no upper bound for the third. The scheduler's other new tests were not all compared with the old ones line by line.
Its author has since mended the scheduler and restored both tests with their old numbers (a17715c), and [lists the other differences](scheduler.md#tests-that-were-replaced). [A second reader](#a-second-reader-of-the-rest) has judged the two tests.

**A bucket that comes back** (a694d8a, not listed before). The test of history wanted a complete answer at the first try once the bucket was sound. Reads now fail at once for up to 10 s after the bucket has failed one, so the test asks again, for up to three minutes.
It is as strict about marking and about the answer's points. It is looser in time, and that follows the design, but it would not notice a pause far longer than 10 s.

### Weaker, and restored

**A clean stop of a node that stays away** (e8abf3b). The scenario `roamers` had come to expect that silent series are passed after 25 s, where it had been 70. The guarantees allow that only for a node that comes straight back. The system was mended in 887c993, and the scenario now demands a longer wait than it first did.

**Relaying in the simulation of alerts** (5bb0462). A relayed message skipped the loss and delay of a lossy network, which the heartbeats' own detours had met. It meets them again. The real network relays too, so it is right that a single cut link has become harmless.

**`verify` judges by series** (e6ccb9e). An answer is held to its own watermark as before, and to the tenant's. But a failed reading of the tenant's was ignored, so that half of the check could have gone silent and every run passed.
The report now counts the answers that were judged by it, and each run of `test/faults` must have some. The new excuses, for a node hidden by a real load balancer and for a sender's own fault, apply only to the new scenarios.

**The end-to-end tests of the network** (25fa521, not listed before). Their agents used to stop measuring while they sent, which was the test's own mistake. But the mend also stretched the alert about silence from 12 s to 15, which hides a watermark that is 3 s early.
It is 12 s again, and all four runs passed. The longer breach does no harm.

### As strict about what is promised

- **"Intake misses some leaders"** (5bb0462). The line of four nodes keeps the demand that the controls page falsely, and the old script remains with a new bound.
- **Readiness** (5bb0462). The old scenario held that an intake which cannot write is not ready. It can now write through the relay, and the scenario shows both sides.
- **The load balancer's outages** (abc610a, 10d2aa1). The checks are the same, but the two old scenarios pass only because they were given `--external-url`. Two tenants without it still page falsely, and the README says so.
  The mixed runs of the simulation do not run the monitor at all, so they cannot show it holding alerts by mistake.
- **The simulation's table of true alerts, its short queries and its early pages** (780f237, 96a34d6, d42c1e0). The two old conditions are the same. An ordinary window is still judged against every agent's unsent points, and an early page only against the truth, which is what is promised of it.
- **Abandoned uploads in the simulation** (e8abf3b). They are easier in half the seeds, as they are for the real intake, and the other half keep the old case. The scenario `abandoned-uploads` has only the easy one, so trust `verify`'s delays over its.
- **The rest of `roamers`, `roll-call` and `troubles`** (e8abf3b, 8a44ea0, da2d979). A lost intake still freezes for the whole horizon. One series in twenty is below the tenth that is promised, although it used to be awaited in this case.
- **The ruler's test of faults** has more faults, rules and seeds. The two limits on size are no promise.
- **The slow rule's 100 s** (986f209) is stricter. It has since failed 8 runs of 39 on busy cores, for memory, as the scheduler's author measured. The floods keep the 50 s with which they were written (a75be66), and the other changes to them add load. Three floods replaced the one that ran by default (4d2f96e).
- **The truncated entry** (2d229f1) is the same entry, with the version that the node now expects.
- **The alert about the series limit** (89301fc) is excused only for tenants that can have a limit, and a forgery shows that it fails for others. It is not checked that such a tenant was over its limit at the time.
- **The damaged bucket** (1282289). This reader agrees with [the verdicts above](#a-second-reader-of-the-buckets-faults).
- **Real senders in `verify`** (73dd371, 323d3de, not listed before). Points that Prometheus itself drops never reach Tidemark. A relay that changed nodes with each host, and then retried only one, is a case that the guarantees already left out.
- **Hosts that write to two partitions** (5bdd934). The three expected values were worked out again, and agree.
- **The rare case of deletion** (6930f25) is now reached in every run, with the same check of answers.

**Names in the simulation of alerts** (f4ebd67). This reader renamed them. Seeds 1 to 4 tell the same story before and after, and the fault `widen`, now `reshard`, keeps its place in the sorted deck, so seeds draw the same plans.
[A second reader](#a-second-reader-of-the-rest) has judged the three tests that this reader tightened.

## A rule that was set aside is tried again on the second

Since 09f37dc windows start at fixed moments, so a pause of 5 minutes ends exactly as a window starts and no longer just after. In the ruler's scenario `set-aside` the two retries each
come one window sooner, and the alerts resolve at 990 and 1,004 s and not at 1,010 and 1,024. Nothing else in it changed. [A second reader](#a-second-reader-of-the-rest) has judged it.

## The scenarios of page delay, after their first runs

Three changes followed failed runs, in which the test's own senders had left the promise. No limit was changed. [A second reader](#a-second-reader-of-the-rest) has judged them.

- **Prometheus has a fixed number of shards** (73dd371). It had dropped points while changing that number, and the checker counts on every point arriving.
- **A relay without a load balancer writes to one node** (323d3de). The tap had picked the node by a host in each request, so the relay went from node to node and then stuck to a dead one, which is a stated limit. That gave 24 false pages in `pinned-down --varied`, seed 1612. The same seed now passes.
- **A tenant with surges gets no new pods.** In two varied mixes, seeds 1611 and 1613, a burst used up that tenant's `max_series`, and its new pods were refused for the rest of the run. `series-limit` covers that case on purpose. Seed 1613 then passed, and 1611 had broken nothing when it was stopped before its audit.

## A second reader of the rest

Its author had written none of these changes, but for the last, and judged them by reading.

- **More hosts in `fan-out` and `three-failures`** (5bdd934) is as strict. 170 hosts on two partitions each reach 512 × (1 − (510/512)^170), or 249, where 243 were reached. It is a floor, so larger loads are unchanged, as are the faults and checks.
- **The stall in the deletion of a tenant** (acaf2bf) is stricter. A second order replaces the first one's timer, so the stall really lasts through the three demands and the new one. What follows it is unchanged.
- **`set-aside`** (09f37dc) is as strict. It still expects exact times, the alert still fires throughout, and nothing is resolved by 950 s, so the pauses of 5 and 10 minutes still show. It never tested the pauses to the second.
- **The three tightenings of 4ae00a1** only add demands. A relayed message meets the same loss and delay as a direct one, and other messages make the same random draws. The window of 12 s is the old one.
  The count of answers that were judged by the tenant's watermark must only be above zero, so it notices a check that has gone silent, and not one that has become rare.
- **The scheduler's two restored tests** (a17715c) have the old loads and the old bounds, number for number. The other differences that its author lists were not judged, and two of those are tests without a successor.
- **Prometheus's fixed shards** (73dd371) and **the relay that knows one node** (323d3de) take away only what the guarantees leave out: points that a sender drops, and an agent that roams and then sticks to a lost node. No test now has a Prometheus that reshards.
- **No new pods in a tenant with surges** (dc15747) is right for odd seeds, where the surge uses up `max_series`. It is **wider than it needs to be**: even seeds set no limit, and lose that one tenant's churn as well. All other tenants behind the load balancer keep theirs.

**The bucket's excuse is narrower** (be084ca), which this reader wrote, and which [a later one](#a-second-reader-of-the-endless-queries-the-buckets-excuse-and-the-scheduler) has judged. A failing bucket now excuses only reads that look back over three block durations, and the report counts the others.
In seed 10, 3 of 970 such reads were marked or refused. All were of native histograms, for which a query may read five minutes before its range. The checker and [the storage page](../docs/storage.md#the-bucket) now allow for that.
**It adds little to CI.** With replicas made to keep no recent block, seed 10 still passed, with 1 recent read of 1,025 incomplete, probably because the cache held the blocks. A demand that under a tenth be incomplete was therefore dropped again.

## Queries that never end

`TestQueriesThatNeverEndHoldUpNoOtherTenantAndDieWithTheNode` failed in 15 of 39 runs on busy cores. It sends one tenant's endless queries, waits for two sandboxes, and demands that a neighbour is answered while none of those queries has ended.
Its query was said to take little memory, but it sorts 100,000 points at each step, and outgrows its first sandbox. A tenant's share of a 384 MiB node has no room for two such queries, so the node rightly refused the second with 422.
The test passed only when the neighbour's answer came before that refusal.

The twenty queries now sort 10,000 points, and one of them ran until its timeout of 60 s. The test also waits until both sandboxes have used 0.3 s of processor time, where it waited only for them to exist.
Its demands are unchanged, and the test of a slow rule keeps the larger query. It then passed 36 of 36 runs, six at a time on six cores.

Two other tests, which inject no fault, failed at about the same time:

- `TestMemoryAndDiskLevelOff` compared the second day's peak of disk use with the first day's. Since whole blocks expire at once, the daily peaks are now 1.20, 1.37, 1.36, 1.34 and 1.18 MB. It compares the higher of days 3 and 4 with the higher of days 1 and 2, with the same margin.
- `FuzzParseResources` allows 5 s of processor time for a group. One seed takes 0.7 s, and 7 to 8 s under the race detector, where the bound is now ten times as high.

## A second reader of the endless queries, the bucket's excuse and the scheduler

Its author had written none of these changes.

**As strict, by reading:**

- **The endless queries** (ee7e5c7). The old test could pass only by winning a race with a rightful refusal. The new one keeps its demands, and asks the neighbour later, when both sandboxes are really busy.
  The culprit no longer fills its share of memory meanwhile, which it did only by accident.
- **`TestMemoryAndDiskLevelOff`** (a9752a0) allows the same eighth over two days that it allowed over one, so it notices a steady leak of half the size. Memory is compared over three days, where it was one.
- **`FuzzParseResources`** (a9752a0) has a margin of about seven times for its slowest seed, with the race detector and without. CI runs it only with the detector, so a seed that the detector slows by less than ten times has more room there than it had. The bound on allocations is unchanged.
- **The bucket's excuse** (be084ca) is the old one with one more condition, so it excuses nothing new. It adds nothing to CI: three blocks of 2 s are less than the 10 s after which a read is suspected. It takes a `--block-duration` of about 10 s to bite.
- **Of the scheduler's tests,** those of pacing writes have their old loads and bounds. A tenant's 2,048 waiters are the documented limit, and the test still finds the exact bound. The 0.5 s for the reserve is stricter.
  The pool's test stands in for the two of growth and huge requests, since a request now takes its whole size from a pool that is never exceeded. The tests of taking turns, of a queue that has failed and of background work differ only in ways that nothing promises.

**Weaker, and restored.** The first two failed when they were ported, and the system was mended.

| Old test | What had happened | Now |
|---|---|---|
| `TestBackfillLeavesHalfToLiveData` | Only one tenant's backfill was tried. Twenty tenants' took 255 of the 256 MiB of the queue of writes, and the pools of memory had no bound on it either. | All backfill together gets half of each. `TestAllBackfillTogetherLeavesHalfToLiveData` is in both packages. |
| `TestAShortQueueRefusesOnlyTheHopeless` | Its 120 queries had become one. With the old load, the first timeout made the tenant count as overloaded, and others were then refused after as little as 3 s. | A query that times out behind its tenant's own is no sign of overload. The old load is back. |
| `TestReleaseNeverWaitsForTheLock` | It had no successor, though it guarded [a bug that stalled every tenant](limits.md#the-lock-that-stopped-the-log). | `TestTheLogNeverWaitsForTheLockOfAQueue`, which fails if the log's loop releases the permits itself. |
| `TestSmallRequestsAreNoSurge` | It had no successor, though it guarded agents that return after a restart. | `TestSmallRequestsThatTheNodeCanTakeAreNoSurge`: a new, saturated node admits 10,000 small writes a second within a second. The old demand, for 3,000 under way at once whatever the node finishes, is what made overloads collapse. |

**Weaker, and not restored.** `TestAHugeJobRestsFromItsStart` demanded that a job which announces its size is paced at once. A flood now has a burst first, of 100 ms for each core, which [the limits](../docs/sharing.md#the-scheduler) state. The tests of floods bound what follows it.

[A second reader](#a-second-reader-of-the-restored-tests-and-the-causes) has judged the restored tests and the two changes to the system.

## Deleted points in marked answers

The first runs of `verify --delete` failed: a node that was cut off showed deleted points, in answers that were marked incomplete. The documents had promised that no query does, "at any node, whatever fails".
That cannot be kept together with two other promises: that a marked answer has what the surviving replicas have, and that a deletion does not wait for a dead node.
**So the promise was narrowed, and the check with it.** An answer may show deleted points only if it is incomplete, its warning says that points may be out of date, and it was not asked for with `partial_response=false`.
The warning had said only that points may be missing. The check of complete answers is unchanged.

A second reader judged this much later, by reading. **The new check is not as strict, and the old one was not mistaken:** it checked what was promised then. The argument for the change holds, since a replica that is cut off cannot know of a deletion,
and could be sure to hide its points only by showing none, or by making every deletion wait for it. The excuse is as narrow as this entry says, and a made-up record with any other warning still fails. But it is a weaker promise and no fix, and only `partial_response=false` gives the old one.

## Causes that no longer name a node

A tenant is no longer shown the ids and addresses of nodes, and two tests had expected them. Only the expected text changed. [A second reader](#a-second-reader-of-the-restored-tests-and-the-causes) has judged both.

- `TestAWriteToANodeWithoutTheIntakeRoleHoldsItsTenant` looked for the node's URL in the tenant's `held_by`. It now looks for the cause there, and for the same URL at `/admin/tenants/{id}/watermark`.
- In the ruler's scenario `cut-off`, the delayed alert's cause says "this node" where it gave the node's id.

## A second reader of the restored tests and the causes

Its author had written none of these changes. It compared each of the tests of 96d16bf with the one from before e3b58b4, and broke the system in the way that the test is meant to notice. **All five then failed.**

| Test | Breakage | Verdict |
|---|---|---|
| `TestAllBackfillTogetherLeavesHalfToLiveData`, in `budget` and in `scheduler` | The bound on all backfill is taken out, in each package in turn | As strict. Backfill gets exactly half, a second tenant's gets no more, and live data gets half of the rest, as in the old test. |
| `TestAShortQueueRefusesOnlyTheHopeless` | A query that times out behind its tenant's own counts as overload again | As strict. It has the old 120 queries, and still demands that each refusal comes after exactly the longest wait. |
| `TestTheLogNeverWaitsForTheLockOfAQueue` | The log's callback releases its permits itself | As strict about the log's loop, which is what had stalled. It knows that loop by the name `(*node).Propose` in a stack trace, so renaming that method would silence it. |
| `TestSmallRequestsThatTheNodeCanTakeAreNoSurge` | The window of writes never grows beyond its floor | Weaker than the old test, as its entry says, and as strict as the limits promise. It has a node that can keep up. No test of the scheduler has agents return to one that can't. |

The two changes to the system are sound. A claim is cut to a quarter of the room, so the bound of a half cannot shut one out for good. A client that hangs up still counts as a sign of overload, even behind its tenant's own queries.

**The causes** (b478135) are as strict. The test of the intake role demands the same URL of the administrator's route, and the cause of the tenant's. In `cut-off` only the node's name is gone, and the times and the resolution are the same. The page on rules still said that the alert names the node, and has been corrected.

## The path across a resharding, and the share of many tenants' queries

`TestAReshardingThatThisNodeHasNotHeardOf` demanded the path `fused` for a window that spans a resharding. Single series travel to the coordinator there, so it is now called `gathered`, and the test demands that.
It still shows that Prometheus's engine was not needed, and its checks of the answer are unchanged.

A second reader found it as strict.

`TestManyModestTenantsTogetherAreAFlood` allows all large queries together less than one of eight saturated cores. [A change to pacing](dashboards-under-load.md#pacing) loosened that to a sixth of them.
The second reader found it weaker, and needlessly so. **The old bound is back**, and the scheduler was changed to keep it.

`TestOrdinaryDashboardsRecoverFromABurstOnANodeThatOtherWorkSaturates` came with that change, and its tenant had no series. When a share by series replaced the fixed one, it was given a tenth of them.
Its load and its demand are the same, but it now promises nothing to a tenant with a tiny part of a node. [A second reader](#a-second-reader-of-the-senders-troubles) has judged that.

## A stranger that never called

`TestAStrangerCannotDisplaceASingleNode` restarts a member of another cluster with the victim's address as its `--advertise`, and waits until the victim has been called and has ignored the call. On a machine with a load of 230, no call came.
The liar still listened at its former address. If it is slow to start, its peer reconnects there first, and has no reason to dial the new one. A build that sleeps for 2 s at that point failed three runs of three.
The liar now also listens elsewhere, and the same build passes three of three. What the victim must do is unchanged.

A second reader found it as strict. The test still waits until the victim has logged that it ignores the call, so it cannot pass without one, and then writes and reads there as before.

## A mill that raced with its queue

Without the race detector, `TestAnOverloadWaitsOutsideAndFallsOnThoseWhoBroughtIt` and `TestAllBackfillTogetherLeavesHalfToLiveData` each failed in 4 to 10 runs of 100, on 31c34a1 too. Their simulated cluster took its turn
at the same instant as the queue's own timer, in either order. It now waits for the timer first, and both passed 70 runs of 70. No load or limit has changed.

A second reader found it as strict. No simulated time passes in that wait, so it only settles the order of two events of one instant.

## A second reader of the senders' troubles

Its author had written none of these changes, which run from aa23af1 to f322aff, and judged them by reading.

**As strict about what is promised:**

- **Two holds in the heartbeats' scenarios** end 3 and 6 s sooner. They still last 91 and 92 s after the refusal, of a horizon of 90.
- **`roll-call`** has other words for its causes. Where a watermark differs, it is earlier than before.
- **The trouble of a quick restart** ends 2 s after the node is back, where it was 9. A sender that the restart turned away still has its first missing point inside it.
- **A series with too few points** now waits from where the trouble begins, a second later. No point of that second could have been turned away.
- **The two tests of a large tenant's share** in the scheduler were hours old, and changed with the design that they came with. They no longer promise a tenant without series more than a flood gets, and neither do the limits.

**Weaker.** All three concern how late a page may be. None lets a false or a missed page pass.

- **The simulation's `abandoning-sender`** had a target of 110 s also in the seeds where no body arrives and the load balancer gives no address. That case is now `unknown-sender`, which has no target.
- **The simulation counts a page as blocked** if it waits behind a blocked page of the same alert. That takes it out of the targets, and `verify` does not do it.
- **The first scenario of `troubles`** has its three lengths in falling order, where they rose. Unrelated uploads without a body, from one address and of rising length, are now taken for one stuck sender and hold for longer than a horizon.

The first two have been restored: `unknown-sender` has the target again, and such a page counts as doubtful. The long scenarios [miss it](measuring-page-delay.md#the-last-measurements). The third stands, and the guarantees say so.

## Who is to blame for a benchmark's false page

The benchmark blamed the cluster for a false page whenever a request of the sender had reached a node in time. It now blames the sender if, when the page came, its points were unacknowledged and no request had left it for a whole retry horizon,
which is where the promise ends. The page fails the run either way.

A second reader found it as strict, since only the explanation changes. The silence is measured when the page came and not when its window was judged, so a page that was slow to arrive may be blamed on its sender wrongly.

## More floods

`TestFloods` has seven more cases that run only on request. Its case `random` mixes the requests of all the others, so it now sends OTLP deltas, previews, exports and pages of `/admin` too. No limit changed. [A second reader](#a-second-reader-before-the-final-check) has judged it.

## A second reader before the final check

Its author had written no part of Tidemark, and judged by reading. It also went through the tests' history since 31c34a1 for changes that were not listed.

**As strict.** The first five had a second reader already, and this one agrees.

- **The benchmark's blame** (e609027). A false page fails the run whoever is blamed, and a test demands that. The new excuse needs points that were still unacknowledged and a silence of more than the whole horizon, and its test has both sides of that edge.
- **The mill** (bc31d4e) lets no simulated time pass. It now plays only one order of two simultaneous events, and the bounds are the old ones.
- **The stranger** (d4827ab). The victim must still be called, ignore the call, and then take a write.
- **`TestOrdinaryDashboardsRecover…`** (8b61f1b) has the same load and the same exact demand, of a tenant with a tenth of the series. That is less than its first version asked, and as much as [is promised](../docs/sharing.md#the-scheduler). No test says how a tenant with few series recovers from a burst of panels.
- **The series with too few points** (9a1697d) expects 101 s for 100, to the same millisecond. A new test holds the mark just before the trouble's start.
- **The simulation's two restored checks** (19c8e35). The excuse for a page behind a blocked one is gone. `unknown-sender` fails its target, and runs only on request.
- **The harness of the floods** (f11b39e, e414256) has the old limits on memory, answers and pages. Tenants get one more scope and private receivers, and a missed page logs more.

**As strict in its limits, with another workload: the flood `random`** (cb0710b). It draws evenly from the floods that have requests, so five more make each old one rarer, and a seed no longer sends what it did.
The old mix had failed 5 runs of 6, and was mended and passed *before* this change, so nothing was hidden. But that mix can no longer be replayed, and [the journal](third-attack.md#the-floods-that-were-left) has no run of the new one. CI runs neither.

**Not listed before:**

- **The flood of inhibitions** (d85c6bd) has 512 rules where 3,000 had killed a node. 512 is the new limit, so 3,000 would be refused and test nothing. It is as strict as the limit.
- **The floods' large dashboard** (d85c6bd) shrank from 480 KiB of noise to 360, in the commit that bounded dashboards. That is **a quarter lighter**, and we found no reason written down. The journal says that the heavier one had broken nothing. Two other floods doubled and tripled their tenants there.
  We then ran the heavier one. Both floods passed, but none of its dashboards was stored, since each is over a tenant's limit and gets 422. So the lighter one stays.
- **The scenario `upgrade`** (d4827ab) lost its last rolling restart nine minutes after it was written, and before it was in CI, while its world was lengthened to cover the others. That is **weaker**: it no longer restarts every node once the upgrade is finalized. Only the node that is refused the way back restarts then.
  **That restart has been put back,** and the world lengthened to cover it. Three runs at once passed.

**`stall-partition` is left out of clusters that are split from outside.** The test was wrong. The order to stall is sent once to each replica, and its seconds count from when it arrives, but the checker counts them from when it asked.
So an order that waits behind a split stalls a partition when no fault is on record. The code allows that, though the failure's cause was only inferred from its times. No check was loosened.
**But nothing as strict has replaced it.** The final check stalls a partition only in `three-failures`, with no split or power cut beside it. A stall together with cut links is left to the local mixes, where the checker makes both.
The cure is to give the order a time at which it ends, which [has been done](#an-order-to-stall-has-an-end).

## An order to stall has an end

The node that takes `stall_partition` now tells each replica when the stall is over at the latest: its seconds, and the 2 s for which that node waits for answers. A replica that is reached within those 2 s stalls for as long as before.
One that is reached later stalls for what is left, and by then the node has waited the 2 s, so the checker's record of the fault lasts at least as long. No check, limit or seed changed, and `stall-partition` may be mixed with splits again.

The end is read on the machines' own clocks, which the fault `clock_step_seconds` does not touch. A machine whose real clock is over 2 s ahead would stall for less. `TestALateOrderStallsOnlyUntilItsEnd` has the cases.

## The engine's batches

None of these failed. They changed because the engine's `View` no longer reads ahead, and `EvaluateBatch` does.

- **The alert simulation** had no reading ahead at all. Its engine now answers a batch by making the old queries one after another. A range query without an outlook is new. It must pass the check for an early window at its last step, and may be as slow as an instant query. A run must reach that case. No limit or seed was changed.
- **The ruler's scenarios** have such an engine too. It leaves out the costly and the slow queries, so that they are made one at a time as before. No expected output was changed.
- **`TestAViewPrefetchesForTheQueriesThatItCan`** is now `TestABatchAnswersTheQueriesThatItCan`, with the same queries, faults and answers.

## A lone node that is removed

**This one did fail.** Batches changed the simulation's random draws, and seed 26 of `mixed` became a new story that failed `alerts stalled`. The cluster is one node. A second joins, and within 30 s the first is drained and stopped,
while three pods end. Their series are 2 of the 13 that a partition last had through that node. The roll call waits ten minutes for them, and the test allowed two. Every group had done all that its watermark allowed.

**The test was wrong.** Those series had had no chance to show a second address, so their record is that of a sender which knows only that node, and [such a sender is promised ten minutes](../docs/guarantees.md). No system can keep both.

The wait is now excused if a pod ended before the cluster had had a second node for a minute, a node was removed, and it is the watermark that waits. That must end within the promised time, and the groups then have their usual 120 s. All of that is taken from the simulation's own record.
Clusters that begin with more nodes are judged as before. No seed, load or timing was changed. The delay is in [the known limits](../docs/known-limits.md).

## The second reading of those three

The reader wrote none of them, and read every change to the simulations, `test/faults`, `lab/verify` and the fault endpoint since 2e47e97.

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| An order to stall has an end | Yes: it made a fault that was not on its record | Yes. A replica that is reached in time stalls for all its seconds. The checker waits them out after the answer, and never sends 0, which a late order would no longer carry out |
| The engine's batches | None had failed | Yes. With the ruler made to read ahead of the watermark, `early window` failed in 6 of 61 seeds. A batch's real code does not run in the simulation, only in the tests of `query` and of clusters |
| A lone node that is removed | Yes. Replayed on the commit before, seed 26 waits for nothing but the roll calls of two removed nodes, and its three pods ended without stale markers. Live senders that knew one address would have left the same record | **Not as written.** It excused any wait of the watermark for 13 minutes, whatever its cause. A roll call must now be what holds it. Seed 26 passes that too |

Nothing was changed without being listed, apart from names. `lab/verify` and `test/faults` are untouched.

No simulated write is ever throttled. In one trial all were, and 600 seeds broke no check of watermarks or pages.

## The second reading of the tightened excuse

The reader of 462202d wrote neither the simulation nor the change. **It is stricter, and changes nothing else.** It adds one condition to when a wait is excused, and draws no random number, so every seed tells the story that it told before.

| Seed 26 of `mixed` | Result |
|---|---|
| As it is | Passes |
| Without the excuse | `alerts stalled` |
| With the watermark made to give another reason for the same wait | `alerts stalled` |
| The same, with the test as it was before 462202d | Passes |

Two things are still loose. The new condition is the watermark's own explanation, and not the simulation's record, so a wrong wait that called itself a roll call would be excused. And it may be any node's roll call, not only the removed one's.
Both matter only in a cluster that began alone, and for the 13 minutes that were excused before.

## A step forwards may be a suspension

Three cases in `internal/heartbeat` demanded that a step of the clock forwards delays nothing. A node cannot tell that from [a suspension](bugs/k4-suspended-machine.md), after which it must wait for its senders.

| Case | Before | Now |
|---|---|---|
| `TestFaults`, "all clocks 10 min ahead, 5 s" and "single node 10 min ahead, 100 s" | No watermark over 17 s behind | None over 107 s, which is one retry horizon more. The delay is 106.5 s |
| `TestScenarios/clocks`, the second case | The freeze begins when the step is believed | It begins at the step. The watermark at the end is the same |

Faults, timing and seeds are as they were, and so is the demand for no false page and no short window. The row for a step back still allows no delay.

The simulated nodes of `internal/heartbeat` and `test/sim/alerts` now have a `NodeTime`, as real ones do. That draws no random number.

A second reader agrees. At the moment of a step forwards, a node sees exactly what it sees after a suspension, so the old rows demanded K4. The new limit is the old one plus one retry horizon, with half a second to spare,
and the rows still demand no false page and no short window. The scenario's last watermark is unchanged. The simulated rulers now read the clock that real ones do, and no check was loosened for that.

## A leap is proven only with senders

`TestALeapIsProvenOnlyByHoursOfRunning` and `TestANodeThatWasDownForLongTakesTheWordOfThoseThatRan` demanded that a cluster without any sender destroy by a new date after six hours, which is bug [K13](bugs/k13-wrong-date-for-six-hours.md).
Each now has a sender that agrees with the date. Their times and checks are as they were, and they have moved to the slow tests. The simulated nodes of `internal/heartbeat` can now be suspended and can ask for the time, and those of the ruler have a proven time.

A second reader agrees. The old tests demanded K13 itself. Every wait and bound is the same, and the sender comes before the five hours in which nothing may be proven, so that check is no easier. The case without a sender is kept, with the opposite demand, in `TestALeapThatSendersDoNotShareIsNeverProven`.

## Storage, backups and imports

| Test | Change | Why |
|---|---|---|
| Three checks in `disaster_test.go` and `history_test.go` that restore a damaged backup, or one whose earlier backup is gone | They demand status 3, not 1, with the same message | A restore now loads the rest and names what it left out |
| `TestOfListsThatRecordNoGenerationsALaterTenantGetsOnlyTheNewest` | Replaced by `TestALaterTenantGetsNothingOfAListThatDoesNotSayWhoseItIs`, which keeps its four cases under `--trust-reused-names` | It demanded bug S17 |
| S5's `TestOneLostBlockDoesNotStopARuleGroupForGood` | The operator gives the block up after sending the points again | The cluster cannot know that those were all of the block's points. A rule that ran without that step would run on a short answer |
| S13's `TestABackupGivesALaterTenantNothingOfADeletedOne` | The tenant is replaced before the last reading of the catalog, not the first, and the later tenant must be restored | There are now two readings, and the test would have passed without meeting the case |
| D3's `TestALatePutDoesNotSetTheBucketsCopyBack` | The numbered names of one record count as one name, whose first PUT is held back | Otherwise every save would be held, and each would land with its own content |
| S9's `TestOneDamagedPageDoesNotStopSealing` | The shard is told that it is the only replica, and the test goes on to check that the loss stays marked | A shard cannot know that by itself |
| S9's `TestABackupDoesNotTakeDownAnOnlyReplica` | The backup must end with status 3 and restore the other tenant, where it was stopped after five seconds | Stricter |
| S14's test | It damages the block wherever it lies, and does not skip if a snapshot has just moved it | Tests never skip |
| The tests of S9 and S10 | They wait for a write or a complete answer for the usual three minutes, not one minute or 30 s | Tests do not assert how long real time took. Without the fixes those never come |
| The tests of D6 and Y7 | They demand success within three minutes, not an end within seven or three. Y7's tenant has `max_query_seconds` of 10 | Stricter, and short enough for CI |
| Y2's and D5's tests | They demand the message, and that the rest is loaded or the status is 3, where any failure would do | Stricter |
| S12's `TestARehearsalDoesNotBreakARestoreFromTheBucket`, and `TestACopyOfAClusterOnTheSameBucketIsNoticed` | The copy has another cluster secret, as the documents now ask | With the same secret it finds its original running, and refuses to start |
| `TestAStartFromAnOldDiskKeepsTheNewerDashboards` | The copy's log is longer than the saved index, and only its term began before that | Stricter: that is bug D9 |
| `TestSimulationWithBytesLeftInTheCache` in `test/sim/logs` | New, beside `TestSimulation`, with which it shares its faults. A failed sync leaves the machine running | The old one cuts the power with every failed sync, and so could not meet bug D1 |

A second reader checked the rows above the last three, and the simulation. The change of S5's rule group was less strict: the first case also demands an alert that needs nothing of the lost block, which is not wrong.
It is back as `TestOneLostBlockStopsNoAlertThatDoesNotNeedIt`, and marked as [D15](bugs/d15-lost-block-stops-a-group.md). The others are as strict about what is promised, and every other first case on
real processes that the table names also passes as it was written. The new mode of the simulation draws no random number unless it is switched on, so the old seeds are as they were.
The first two of the last three rows are the reader's own changes.

Another reader checked those two, and ran them. The copy's other secret changes no check, and both tests still demand that the bucket notice the copy. A copy with the same secret does not get that far, by the fix of [L7](bugs/l7-a-copy-of-a-cluster-takes-writes.md).
The test of the old disk is stricter: it keeps its demand with a log that has passed the saved index, and adds that a true successor keeps nothing. The first case of D9 has since become a helper that it shares with D19, with the same steps.

## Waits that end on evidence

These demanded that a wait end while its sign lasted, which is bug [F2](bugs/f2-waits-ended-on-a-timer.md). None had its timing, load or seeds changed.

| Test | It demanded | It now demands |
|---|---|---|
| `TestFaults`, "no balancer, cut off 900 s" | False pages | None, no short window, and false pages from each weaker policy |
| `TestSignsOfAnOutage`, "tenants that never return" and "probes fail, and nothing is heard" | That the sign end after 10 or 60 minutes | That it begin at the same second, and last |
| The same, "probes pass, and all tenants die" | No sign, which is bug F3 | The sign that it gives without probes. Its helper now also tells the observer of its own probes |
| The watermark's scenarios: two blocks of `freeze`, and four of `roll-call` | That a wait end on a timer, or not begin | The opposite at cluster version 3. All six stay as they were in `before-version-3`. In one, the series now stop 310 s before the loss, and not 70 |
| `TestEverythingIsForgottenInTheEnd` | That a lost intake be forgotten after an hour | That it be forgotten once it is removed |
| The simulation's early passes | Nothing: they looked for lagging series among fewer than `scan` does | They select what `scan` selects, and also pass on the series that vouch |

A second reader compared each diff, and agrees. Every old demand was for giving up while a sign lasted, and the cases that show a wrong fix are unchanged, such as "probes fail, but one tenant writes".
The simulation's early passes now call the function that `scan` calls, and its checks of false, missed and early pages are as they were.

## Tests of floods and of memory, as they moved in

The tests that first showed [X1](bugs/x1-labels-counted-too-low.md), [X4](bugs/x4-compressing-for-strangers.md), [X5](bugs/x5-decoding-without-a-bound.md), [X9](bugs/x9-stalled-upload-buffer.md), [Q2](bugs/q2-planning-at-every-level.md) and [C1](bugs/c1-rush-of-handshakes.md) ran alone, and some asserted real time.
None was changed because it failed. Each form below fails on the old program, and those of X4 and X5 also passed in their first form.

| Test | Was | Is |
|---|---|---|
| `TestAFloodOfBadLinesHoldsNoOtherTenant`, `TestAStrangerWhoLoadsTheUIHoldsNoTenant` | In a flood of 30 s the watermark is never 10 s behind, and no write fails or takes 10 s | The flood goes on until the watermark has passed its twentieth second, for a minute at most, and no write fails. The stranger's clients pause for half a second after each answer |
| `TestAStalledUploadHoldsOnlyWhatItIsChargedFor`, `TestSeriesWithManyNewLabelsCannotTakeAllReplicasOverTheirMemory` | Another tenant's one write succeeds | It is repeated if it ran out of time, and still must never be refused for memory |
| `TestAFewQueriesThatAreSlowToPlanStopNoOtherTenant` | It passed on the old program on a fast machine | It also checks that no query is still being planned |
| `TestARushOfHandshakesIsWorkedOff` | 1,000 of 2,500 senders are served in 40 s | All are served in three minutes. Three in four signatures must still be of use |

A second reader compared these with their first forms, and ran the first forms of X4, X5, X9, X1, Q2 and C1 on the fixed program. The new forms are looser about real time, which no test may assert here, and otherwise as strict.
Three cases are kept only as shorter tests: [N3](bugs/n3-error-that-is-not-text.md)'s takes seven minutes, [K9](bugs/k9-costly-key-exchange.md)'s has 8,000 clients, and [Q11](bugs/q11-sorting-cannot-pause.md)'s asserts real time. The shorter tests check each cause, and not its effect on a cluster.

`TestSlowHandshakesHoldOnlyTheFewTenantsOfAWastefulAddress` demanded what caused [X16](bugs/x16-unseen-tenant-behind-a-flood.md). It is now `TestSlowHandshakesHoldEveryTenant`, with the same three cases, and `TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress` is marked as an open bug's. A second reader agrees. A hold of only the tenants seen at an address pages falsely for one that was not seen. All three cases now demand the hold of every tenant, and the marked test keeps its load and limits.

## A change of half adds one point

Four tests stop the halves of a pair in turn, and required what the old merge did: as many points as one server has, and gaps of up to one and a half intervals. That is [bug Q6](bugs/q6-pair-has-no-rate.md), whose page shows that no merge can keep both the count and the gaps of one server.
Their histories and seeds are as they were.

| Test | Required | Requires now |
|---|---|---|
| `TestAPairCountsOnceWhileEachHalfDiesInTurn` | Exactly 151 points | Exactly 152, and a `rate` over two intervals at every second |
| `TestAPairLooksLikeOneSenderThatNeverFailed` | N points, give or take one. Gaps between 0.4 and 1.5 intervals | N+1, give or take one. No gap of over an interval, and only two shorter ones away from the ends |
| `TestPairsAndDeltasAreReadWholeFromBlocksAndAreDeleted` | Exactly 1,440 points | Exactly 1,441 |
| `TestMerge` | In six cases, that the first point of a gap is left out | That it is there |
| `TestMerge` | That of one point from each half, only the preferred one's is shown | Both, which is [bug Q5](bugs/q5-pair-hides-points.md) |

The least gap of 0.4 intervals was there to prevent false resets. `TestAPairIsNoWorseThanOneHealthyServer` now checks for those directly, with skewed clocks.
The second test also reads the wider margin, and `TestAnAnswerAboutAPairDependsNeitherOnTheRangeNorOnAResharding` checks the narrow one through the real reader.

The first case of [Q10](bugs/q10-one-sender-taken-for-a-pair.md) passed on any of three outcomes, one of which was a 400. It now requires that 400, and that all the points can be read.

A second reader agrees, by reading. N points in the time of N scrapes, with no gap of over an interval, must all lie on one schedule, so the old figures ruled out a `rate` over two intervals. The new counts are as exact as the old, the limit on gaps is tighter, and the new first test requires that `rate` at every second. What the least gap guarded against did not show in their own histories with skewed clocks. The test of Q10 is stricter than its first case.
But the old counts did state something that users rely on, and it is lost. It now has a marked test, as [Q17](bugs/q17-flaky-half-counts-extra.md).

## Short runs of the preferred half are left out

`FuzzMergedPointsAreInOrderAndAreTheHalvesOwn` required that the merge show every point of the preferred half. That was never promised, and it rules out any fix of [Q17](bugs/q17-flaky-half-counts-extra.md). It now requires that each is shown, or has shown points within `Far` on both sides. The tests that bound each gap by one interval are unchanged, and `TestMerge` has a run that must be left out and one that must not.

A second reader agrees that the old assertion was wrong, but the new one let the merge leave a hole of half an hour. They made it stricter. A preferred point may be missing only if another half has points on both sides of it, no more than a third of `Far` apart, and the merge's gap there is at most twice that half's. It passed 47,000 runs of the fuzzer.

## Estimates were made only on request, for a while

`TestAnEstimateSaysSoToWhoeverReadsIt`, `TestAnEstimateDoesNotInventAReset` and `TestAnEstimateSaysSoOnThePages` were changed to ask for an estimate with `resolution=auto`, when that ceased to be the default.

A second reader disagreed. The old tests were not wrong: they stated what a client gets that sends no parameter, and the change [refused such a client's long dashboards](bugs/q18-long-dashboards-were-refused.md). It was undone, and the three tests are as they were.

## A point from the future after a restart

`TestARestartedNodeRejectsAPointAsTooNewOnlyOnceASenderAgreesWithItsClock` and one line of `TestAClockThatStoodStillWhileEveryNodeWasOffRejectsNoPoint` demanded 503 for a point from the future on a restarted node with a right clock. Senders are promised 400 for it, so that is bug [K30](bugs/k30-future-point-after-a-restart.md). The line now demands the rejection. The rest of that test, in which a backlog outruns a clock that stood still, is unchanged. The first test has become two on real processes: one demands the 400, and the other the 503 for such a backlog. They no longer demand 503 where the clock stood still and no backlog shows it, which [K10](bugs/k10-slow-clock-alone.md) lists as open.

A second reader agrees that the old tests were wrong. Senders are promised the 400, and a restart with a right clock is no exception to it. The new ones had lost one check, though: that a request with a good point beside the one from the future gets 400. It is back, for 15 requests in a row, and passes. The 503 that is no longer demanded protected good points under a clock that stood still. K10's page shows that a node cannot tell the two cases apart.

## Old copies of the catalog, and late calls

| Test | Change | Why |
|---|---|---|
| `TestASenderWithinItsLatenessPagesNobody` (Z6) | It keeps sending until the change of lateness gets 200, and heals the split if that has not come in 20 s. Then the sender pauses, as before | It demanded a 200 during the split, which no node can honour. It still fails with the old binary |
| `TestAReceiverThatWasSetBeforeAnAlertHearsOfIt` (Z5) | During the split it posts only the configuration, and not the tenant's settings again. It also demands that the old receiver is paged | Those settings now wait for the split to heal, so the test had ceased to show anything |
| `TestANodeThatComesBackGivesNoShortAnswer`, `TestAnAnswerThatLacksHistoryIsNotKept` (S2) | The same twelve rounds are played in three clusters at once | One after another they take up to four minutes |
| `TestALeaderWithAnOldCatalogExpiresNothingThatIsRetained` (S2) | It starts another cluster if the placement does not suit, where it skipped | Stricter |
| `TestARevokedTokenReachesNoLaterTenant` (L6) | Both tenants also have rules, dashboards, a pager and silences, which the old token must not read or change | Stricter |
| W15's test | Its stand-in for the catalog counts the deletion. A new test in `catalog` demands that the real one does | The fix is in the catalog |
| `TestAWriteIsRefusedWhileOnlyItsPartitionsKnowThatTheTenantIsDeleted` | The later tenant gets its generation, and a write without that must still be refused | The test let the deleted tenant's write into the later one, which is L6 |

A second reader agrees with each. Z6's original, run against the fixed program, gets 503 for its change and sends nothing while it repeats that, so its page is a true one. The new test pauses for as long, and only after the 200. The intake's test and Z5's each demand more than before. Three clusters at once give S2's races as many rounds, but they remain races. The other three changes were judged from their descriptions.

These were changed with the fixes of Z12 to Z14:

| Test | Change | Why |
|---|---|---|
| `TestADeletedRulePagesNobody`, now `TestADeletedOrEditedRulePagesNobody` (Z12) | It also edits the rule. It repeats a request that gets 503, keeps sending meanwhile, and heals the split after two refusals. Its lateness is 5 s, where it was 2 s | It ended at the first 503, so with the fix it would have shown nothing. The sender now runs for 16 s longer, and must not be late on a busy machine. It still fails without the fix |
| `TestALeaderThatMissedALongerLatenessPagesNobody` (Z14) | It also waits until that node leads again | Stricter |
| `TestARevokedTokenSeesNoFiguresOfALaterTenant` (Z13) | It also reads the watermark's causes, waits six seconds before the cut, and checks that the node has stayed behind | Without the wait it sometimes passed without the fix |
| `TestADeletionReachesPartitionsThatTheCatalogHasForgotten` | Its steps have moved, as they were, into a helper | Z18's test shares them |

A second reader compared each with its old form, and agrees. None has lost a check. Z12's longer lateness delays the page by three seconds, in a minute of watching. Z13's wait comes before the fault, and its last check makes sure that the fault held. Against the program from before these fixes, Z12's deletion, both checks of Z13 and Z14's test each failed with the bug's own message.

## Recovery with reports

`tidemark recover` now [needs every survivor's report](bugs/l4-recover-splits-a-partition.md) when there are several. `TestAClusterIsRecoveredFromAMinority` and `TestRecoverNamesALostNodeThatWasAlreadyReplaced` pass those, and assert what they did before. The first also requires a refusal without them.
`TestForceRevivesAGroupThatLostItsMajority` no longer asks the log which groups have lost their majority. That question, with "two of three are a majority", has moved to `internal/cluster/recovery`.

The tests that first showed L4, L9, L10, L11 and L16 pass the reports too. Those of L10 also put the healthy survivor's copy of the catalog back, or nothing would be lost. That of L11 is now two, for tenants and for series. The test of L14 injects its read errors in the process, and no longer with strace.

A second reader judged these to be right, and as strict. The first forms of the tests of L4, L9, L10 and L11 pass with nothing but the reports added. That of L16 asked only for status 0 from one node, where the new one also requires an empty, working partition. The tests of L14 no longer show that a process comes back, only that the log calls the error damage, which other tests take from there.
`TestADamagedOnlyCopyIsReset` makes the same reset through its new name. The chart's test counts five objects because there is one more, and still requires that growing restarts no pod. `TestACopyOfAClusterOnTheSameBucketIsNoticed` asserts what it did, and passes.

## A stuck sender holds wide alerts

These demanded a page that could be false: see bugs [H8](bugs/h8-new-series-behind-a-waiting-sender.md) and [F11](bugs/f11-hosts-of-a-stuck-relay.md). No check of false or missed pages was touched.

| Test | It demanded | It now demands |
|---|---|---|
| The classes of page delay, in `TestFleets` and `tidemark-lab verify` | An aggregate over hosts within 110 s, while another sender of its tenant fails | That page counts as blocked, which has no target. Every other page keeps its class |
| `TestAlertsThatDoNotReadAStuckSenderPage` | That a service's sum page while a sender is stuck | That it wait, and page once the sender is mended. The sum of one healthy host is new, and must page during the hold |
| `TestAHostThatDiesAsAnotherGetsStuckIsPagedAlone`, without addresses | That the dead host page while the other is stuck | No page until that is mended, and then only the dead host's |
| `TestAStuckSenderHoldsOnlySeriesThatCouldBeItsOwn`, another target that reports for itself | That it not wait, though it stopped at the same moment | That it wait. Three new cases must not: it stopped earlier, or later, or has another address |
| Six outlooks in the watermark's scenarios | | The same, "with strangers" |
| The test of [W14](bugs/w14-new-series-of-a-known-host.md), as it was first written | No false page, for series that had only `host`, though its story is of a Prometheus | The same, but for series that also have `job` and `instance`. The ruler's tests now tag each series' sender as an intake would |

A second reader found the first row weaker than it had to be: those pages no longer had any target, even once the sender was mended. They are doubtful again in both checkers, with their 110 s counted from when that sender has delivered the window, and one lateness more.
Seed 1 misses that target in the simulation, with 327 to 1,020 s, and it missed the old one before these fixes too. In the run that was traced, aggregates took some five minutes to catch up after a hold of twenty. The change to `tidemark-lab verify` was not played at true speed.
The last row is narrower than the first form of that test, which still fails: its host reports for itself, and that case stays open, with a marked test, as part of [F15](bugs/f15-series-not-tied-to-their-sender.md).
The other rows demanded a page that a relay or a new pod makes false, and each new test still demands that page once the sender is mended, or beside a case that must not wait. They were judged from their diffs.
Playing the scenarios of the first row, which CI does not, found [H14](bugs/h14-a-late-voucher-skipped-a-transition.md).

A third reader read both checkers as they now are (ec7579f and fcc4a02), against those of 18c2b0d, and did not play the scenarios to their end. The old demand was wrong, since a page within 110 s of the window is the one that H8 makes false.
**The new one is looser in time for exactly those pages**, by as long as the failing sender took to deliver. That time comes from the checker's own record of acknowledgements, and never from Tidemark's word, and a point that is never acknowledged adds nothing.
Alerts about one host, other tenants' alerts, the limits and the checks of false and missed pages are as they were. Only five scenarios have such a sender, and the simulations of CI play none of them.
The allowance is given to every aggregate over several hosts, even one that Tidemark could have decided sooner, and no unit test covers it.

## A tenant that comes late after a start

`TestATenantThatComesLateAfterAStartCanWrite` first showed [N9](bugs/n9-returning-tenant-paced.md). Its large tenant begins 30 s after a small one, and must not be paced. In `TestOneTenantsSurgeIsSlowedOnlyForOthersSake` a flood begins in the same way, and must be. The scheduler was told nothing else about either.
The test now also gives the tenants' shares of the series, as a node does. Its load and its limits are as they were.

A second reader ran the first form, which still fails, and agrees that it was wrong: a node gives its scheduler those shares, and without them the two tests ask for opposite answers to the same input. What the change leaves out, a node that holds none of the tenant's series, is on N9's page.

## The second checker's stories

The [second checker](../test/promises/README.md) came into the project as it was at 18c2b0d, with its fixed stories spread over five files. The next commit has these changes. The judge and the clients are the same.

| Stories | Change | Why |
|---|---|---|
| `recover-five`, `recover-behind`, `recover-stale`, `recover-choice`, `recover-reset` | Each survivor writes a report, and `recover` is given them all. Every `recover` must now exit with 0, which three of them did not ask | The command [requires the reports](bugs/l4-recover-splits-a-partition.md) |
| `recover-reset` | `--reset` is given on both survivors, and not on one. An empty node that could not join is no survivor | With reports, every survivor takes the same flags. `recover` refuses an empty folder, which the story used to pass over |
| `grow`, `grow-wipe`, `alone` | The single node is restarted with a `--join` as soon as the newcomers have started. The wait before the kill or the wipe counts from then | It [refuses newcomers](bugs/l12-a-node-that-began-alone.md) until it has one |
| `alone` | That `--join` is taken away again before the node loses its disk. The new `alone-joined` keeps it | The story is about a node without one |
| All | The receiver answers 400 to a request with the word "poison", and also stands in for Slack | For the new `pager-trouble`. No other story sends either |

The other new stories are `downsampled`, `expiry`, `transfer`, `purge`, `shared-bucket`, `failing-rule`, `crowded`, `greedy`, `commands` and `grow-pause`. Four of them were wrong at first:

| Story | Change | Why |
|---|---|---|
| `failing-rule` | It waits until the group has been evaluated past the failure, and then judges both the pages and the error | It looked while the tenant was held. The rule had then been evaluated only early, and had not failed yet |
| `commands` | Its rule files name their namespace | It took the namespace to be the file's name, where it is the file's path |
| `grow-pause` | A partition must be led by one of the other two nodes, and each answer is recorded | The first node sometimes answered once more before it stopped, and its own leadership passed |
| `transfer` | The nodes are restarted by the story's own thread, and the command runs in the other | A node is killed when the thread that started it ends |

A second reader compared the files with those of 18c2b0d, and read each change. The judge, the forgeries and the clients differ only in comments. The old steps of `recover` and of growth are ones that the program now refuses, and no claim was dropped or loosened.
One change is not in the table: `grow-wipe` names only the first node in its fault, where it named the newcomers too, which excuses no more than before. `failing-rule` judges its pages later than it did, so a wrong page has more time to show.

Another reader read the changes to `grow-pause`, the last of which came after that reading, and the four mended stories. `grow-pause` is stricter: the paused node no longer passes for a leader, and the ten seconds are the same.
`transfer` still kills a majority while the command runs. One more change is not in the tables: `expiry` now records by how much a point is overdue, and its bound of one second is the same. These were judged by reading.

## Edits that take effect at their own time

These came with the fix of [W19](bugs/w19-an-edit-reaches-back-into-a-hold.md), in `internal/ruler`. Their stand-in for the catalog now keeps superseded revisions, unless `revisions` is out of order.

| Test | Change | Why |
|---|---|---|
| The scenario `changes` | Its points go on to the time of each edit. Its pages are the same. The old file is `changes-at-once`, which keeps no revisions and expects what it did | An edit no longer applies to the 15 s before it |
| `TestAnEditDuringAHoldTakesEffectAfterWhatWasRecordedAhead` | It keeps no revisions, and expects what it did | It is about the definition in the rule state |
| The other tests of W2, W11, W12 and W17, and the second of W3 | They run with revisions and without | Both ways are in use |
| `TestAHoldChangesOnlyWhenAPageIsSent` | It also renames after a change of labels, compares the edited metric's points, and counts its series in each window. The alert that compares its sum with the raw one may fire if a rename fell between the two groups' windows, but must do so alike with holds and without | That window was recorded only by breaking promise R5 |
| `TestGroupsThatWaitForAnotherStopNoOthers` | It stops once the page has come. Its deadline is the same | It ran on for 14 simulated minutes, and checked nothing more |
| The alert simulation | Its catalog has three more methods, and keeps no revisions | The ruler's interface has them |

A second reader found two of these less strict than they could be, and tightened both. One such rename excused the comparing alert for its whole history. It may now start only in the window that was missed, and must end in the next, which 24 histories bear out.
The old check could not stay, since no group may record that window without breaking R5. And W2's test was the only one of two edits in a hold and then a new leader, with exact points. It now runs with revisions too, where it expects each edit at its own time.
The scenario's new points are what its edits' times call for. The last two rows were judged from their descriptions.

A third reader compared both tightenings with what they replaced, and ran them. W2's test keeps its old expectation for the run without revisions. The comparing alert is still forbidden in a history without a missed window, and is now bounded in the others.
That reader also found that `TestACopyThatIsSecondsOldOverwritesNoNewerDashboard` has the same steps and assertions since they moved into a helper, which the test of D19 shares.

## A retry that met a silence

`TestReceiversAndSilencesAreSetUpInTheBrowser` has a webhook that always fails, silences its alert for a moment, and then waits for the page to say "failing since". It hung in 3 runs of 33.
A retry had fallen within the silence. That flush rightly sends nothing and clears the failure, and the next is due after `group_interval`, whose default of five minutes is also the test's patience.

The test's route now has a `group_interval` of one second, and it asserts what it did before. With the silence held for nine seconds, the old test hung in both of two runs, and the new one passed in both.

A second reader agrees, and ran it three times. No assertion changed, and the flush that it waits for is one that the default of five minutes rightly puts off.

## A node that waits instead of exiting

`TestReadsThatFailForAMomentOnTwoNodesLeaveTheClusterWhole` keeps its fault on until the node has decided what to do with its disk. It knew two decisions, to exit and to put the disk aside, so it demanded the exit that is [L32](bugs/l32-an-unreadable-disk-stops-a-node-that-starts-first.md).
It now also goes on once the node logs that it keeps its disk. The fault and the assertion that every point comes back are unchanged.

A second reader agrees, and ran the test once. The old wait could end only with an exit or a discarded disk, so a node that rightly keeps its disk and stays up would have failed it. The new log line is written at the very decision where the node used to exit,
so the fault is still on when the node decides. The test would still accept an exit, which `TestANodeWhoseReadsKeepFailingWaitsForPeersThatStartLater` forbids.

## A leader of the catalog that cannot read its own replica

`TestARevokedTokenSeesNoFiguresOfALaterTenant` failed in CI on d7d59a5, and then in 14 of 30 runs, before it reached any of its checks: the tenant's deletion got 503 for as long as the fault lasted.

The fault `cut_catalog` keeps a node's copy of the catalog from all the catalog's replicas, its own included, and leaves their log alone. When it hit the catalog's leader, that node went on leading, but never read the deletion that it alone was to finish.
No failure of a network does that, since a node reads its own replica without one, and a leader that is really cut off is replaced. So the test's setup was wrong.

It now cuts off a node that is not the catalog's preferred leader. The fault, its length and every assertion are unchanged.

It then passed 30 runs of 30, all at once.

A second reader agrees, and ran the test once. `cut_catalog` fails even a node's calls to itself, which otherwise run within the process. So, judging by the code, a cut of the network can delay the leader's copy but not keep it from its own replica.
The last assertion still requires that the node accepts the old token, so the test is as strict. If the node happens to lead when it is cut off, the deletion waits until the preferred leader has taken over.

## Fixtures for a second call about blocks, and for the ranks of saves

The fixes of [D13](bugs/d13-a-copy-of-the-bucket.md), [D18](bugs/d18-blocks-from-before-going-back.md) and [D20](bugs/d20-put-from-before-a-recovery.md) changed four fixtures. No seed, fault or demand has changed.

- The network of `TestReplicasKeepEveryPointThroughSealingAndFaults` sent every call to the one handler that was registered last. It now goes by the method.
- `TestABlockThatIsMissingFromTheBucketIsPutBackFromAnyReplica` sealed before the follower's node existed. That node now runs from the start, and still opens its replica afterwards.
- `goBack` made the bucket lose a block with `DeleteGarbage`, which now spares a listed block. It deletes the object directly.
- The two tests of late PUTs in `backup` give the log's life with its position. D20's wrote the late object under a fixed number, and now lets the former leader's own code name it. D12's runs at cluster versions 3 and 4.

A second reader agrees. The first two changes only let the new call be answered, and the third loses the same block. D20's test has the old case with the same positions, and failed when saves were ranked by position alone.

## A failed restore is tried at cluster version 1

Since the fix of [D14](bugs/d14-killed-restore.md), a restore lifts no limit in a new cluster, so `TestARestoreThatFailsPutsTheLimitsBack` could no longer fail there. It now runs on the data folder of release 0.1.0, where the limits are still lifted. Its steps and its demand are the same.

A second reader agrees, and saw it fail when the limits were not put back. In a new cluster, the test of a killed restore demands the same.

## The bucket at the end of the shard's simulation

The simulation of three replicas demanded that the bucket have exactly the listed blocks, but looked only under the list's present ID. It now looks at every object, which found [D24](bugs/d24-blocks-of-a-first-list-that-failed.md). Only the new test that loses blocks, and so changes IDs, left out the other IDs' unlisted objects. No seed, fault or load has changed.

A second reader agrees that the old check was too weak, and that the new one demands all that it did. The exception was not right, since it hid [D29](bugs/d29-uploads-under-an-unknown-id.md). It is gone: in every test the bucket may end with only the listed blocks, the present list's saved copy and the pointer to that.

## A stuck sender's address, and an observer's past

The first two rows demanded a page that is false if the stuck sender has just got a new address, which is [F15](bugs/f15-series-not-tied-to-their-sender.md).

| Test | It demanded | It now demands |
|---|---|---|
| `TestAStuckSenderHoldsOnlySeriesThatCouldBeItsOwn`, three cases with another address | That a series which stopped at the same moment not wait | That it wait. Three new cases, which stopped earlier or later, must not |
| `TestAHostThatDiesAsAnotherGetsStuckIsPagedAlone`, with addresses | That the dead host page while the other is stuck | What it demands without addresses: no page until that is mended, and then only the dead host's. The new `TestAHostThatDiesWhileAnotherIsStuckIsPagedAlone` demands the page of a host that dies later, while the other is still stuck |
| One outlook in the watermark's scenarios | | The same, with a backlog that is "stuck" |
| `TestEverySeriesThatAFailingSenderMayHoldIsAwaited` | Four cases, marked as failing | Two of them, and four new ones. The other two are unchanged and still marked, in `TestASeriesThatLooksWholeAwaitsARequestThatNamesNobody` |
| `TestOneDirectWriterDoesNotHideAnOutageAfterAStart`, of [F16](bugs/f16-direct-writer-after-a-start.md) | Some sign, from an observer without a past | A sign for the whole outage, from one whose probes succeeded before the restart. Without a past, its input is that of a wrong address, whose sign `TestASignEndsIfNoTenantStoppedWithIt` demands to end |

A second reader agrees, from the diffs. A sender that moves just as it gets stuck gives the old rows' input, and their page is then false. Each still demands that page after the mend, or beside a case that must not wait.
An observer without a past has the input of a wrong address, and the new test demands more of one that has a past.

## Handshakes that are turned away

`TestAnAddressThatWastesHandshakesIsTurnedAwayUnlessTenantsUseIt` and the marked `TestAConnectionThatIsTurnedAwayIsReportedAsMissed` wasted one handshake after another at an idle listener, and expected to be turned away. That is the cause of [X17](bugs/x17-throttled-with-a-stranger.md): a node that had time for a handshake refused what may have been a sender.

Both now have the line count as long, and assert what they did before. The second no longer calls `CatchUp` first, so the report must come before the connection is closed. `TestWastedHandshakesThatTheNodeHasTimeForHoldNobody` has the idle listener, and a slow test has the flood on a real node.

A second reader agrees. The old tests demanded that an idle node refuse a connection, which was never promised and is the bug's cause. The new ones keep every assertion, the report is due sooner, and they saw it fail without that report.
Counting an empty line as long hid one thing, that a line may be long for only a moment. That is [X27](bugs/x27-a-burst-holds-every-tenant.md).

## A throttle begins with slow handshakes

The same two tests expected to be turned away as soon as the line was long, which is the cause of [X27](bugs/x27-a-burst-holds-every-tenant.md). They now first let a handshake wait until `CatchUp` reports it, forget that report, and assert what they did before.
`TestABurstOfWastedHandshakesThatTheNodeSoonSignsHoldsNobody` has their old setting.

A second reader agrees that the old tests were wrong, since they demanded the very refusal that holds every tenant. But the new ones were less strict: they stretched the flood by hand, and still passed with a throttle that ends at once, or after hours.
They now check when it is to end before they stretch it, and fail for both. They also fail if no flood is noted, or if a refusal is not reported.

## Late pages and lost blocks

- `TestALatePageOutlastsALongGroupIntervalOfAnOutsideAlertmanager` gave the plan no way to know the Alertmanager's `group_interval`. It is now given it, and `TestALatePageIsShownForAsLongAsItsAlertmanagersRoutesNeed` checks that the dispatcher finds it out.
- The Alertmanagers of the alert simulation and of the ruler's world answer 404 to a `GET`, which they never got before.
- `TestADamagedReplicaCostsOnlyItsPartitionAndNoTime` compares a whole `Coverage`, and now also expects its new field `Lost`.

A second reader agrees with all three. The first could have passed only by assuming a long interval for everyone. Alone it is now weaker, but its neighbour demands the exact time through a dispatcher, and they saw that fail when the routes are ignored.
The 404 keeps the default bound, which is the shortest, so no check on missed pages is eased. The third demands all that it did, and one thing more.

## Series that stop with a lost node

The fixes of [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md), [F13](bugs/f13-short-absence-short-wait.md) and [F14](bugs/f14-failure-at-every-try.md) wait where these checks demanded giving up. No check on false pages, missed pages or early watermarks has changed, nor any seed or load, but for the one script that is named.

| Check | It demanded | It then demanded |
|---|---|---|
| `TestFaults`: both rolling restarts, and the clean stop of 8 s | A delay of 47 s or 65 s at most, which is less than a horizon | 140 s, as for a crash, and 115 s |
| `TestFaults`: a crash "as hosts die" | That hosts which die with a node are given up within 140 s | That of hosts which die 65 s before it. A second script has them die with it, brings the node back after 300 s, and allows one horizon more |
| The target of `quick-restart` and `short-pause` | A median of 30 s for doubtful pages | 60 s. The slowest is still 110 s |
| The target of `crash-loop` and `fault-storm` | 120 s at the 99th percentile, and 360 s at most | Those at the median, and that the slowest comes 110 s after the faults end. In the simulation, a pod in its first horizon is doubtful there |
| `node-and-hosts-lost`, in the simulation and in `verify` | 150 s for the dead hosts' alerts too | The same limits. Those hosts' alerts, and aggregates, count as blocked until a horizon after the node is back |
| The simulation's "alerts stalled" | That no pod which ends without a stale marker holds its tenant after a node's removal, unless the cluster had one node | Such a tenant may be held by a roll call for ten minutes after the last fault |
| `disturbed`, in `verify` | That a rolling restart delays no window by more than one evaluation | A horizon and one evaluation |

The simulation now orders a call that times out after a like one that begins at the same moment. They had been in no order, so a seed with a cut link and a watched load balancer did not replay.

The watermark's scenarios that show the earlier rules are unchanged, and now run at cluster version 3. The others only changed their wording, or list one more cause or trouble.

A second reader checked each row. Several had been loosened to fit a fix that lost pages, which is [F18](bugs/f18-a-host-that-died-with-a-node-never-paged.md).

| Check | Verdict |
|---|---|
| `TestFaults`: a crash "as hosts die" | **Restored.** No sign lasts after a process has ended. Its two stand-ins are gone, and a new row has a clean stop for good, with the same limit |
| The target of `crash-loop` | **Restored,** at 120 s for the 99th percentile. A pod in its first horizon stays doubtful there, by F13 |
| `node-and-hosts-lost`, in `verify` | **Restored** |
| The same, in the simulation | **Restored,** for a node that is killed, as in `verify`. Its node had lost power, which looks like a split of one node, so that fault keeps the later check, as `rack-lost` |
| "alerts stalled" | **Restored** |
| Both rolling restarts, the clean stop of 8 s, `quick-restart`, `short-pause` and `disturbed` | The change stands. They demanded giving up within a sender's retry horizon, which is a false page. The new limits allow that horizon and no more than a crash does |
| The target of `fault-storm` | The change stands, and is a real cost. Its faults meet different nodes every 30 s, so 360 s demands giving up on a sender that has met one at every try, which is F14's false page. The slowest doubtful page takes 603 s |

To tell the two faults apart, a call to a process that was killed is now refused in the simulation, as it is on a real machine. It used to fail as one to a machine without power does.
That reader wrote these restorations. A third agrees with them, from the diffs. Each takes an excuse away or brings an earlier limit back, and no seed or load changed.
The simulation's `node-and-hosts-lost` now has another fault than at first, so it is not quite the old check: hosts that lose power with a node have no target, in `rack-lost`. That is right, since the same silence comes from senders that keep to a node which is cut off, but it is a cost. CI's list of fleets does not have `rack-lost`.
The simulation takes the network's word for whether a process has ended, so it could not show [F19](bugs/f19-no-lifeline-to-an-intake.md) or [F21](bugs/f21-a-firewall-that-rejects-by-icmp.md).

## A lifeline that times out

`TestAFirewallThatRejectsIsToldFromAProcessThatHasEnded` demanded that a peer count as ended if it refuses connections after its lifeline has timed out. A real firewall does just that to a node that runs, which is [F21](bugs/f21-a-firewall-that-rejects-by-icmp.md).
It now demands the opposite. Its other three cases are unchanged.

A second reader agrees. The old case demanded that a running node be given up, which ends in a false page. The test still demands that an orderly close counts as an end. They saw it fail when a timeout counts as one, and when nothing does.
What is given up is a quick page after a machine has lost power and come back without its node, as F21's page says.

## Nodes that lose their machines

A node now keeps its peers and its progress outside its data folder, for [L12](bugs/l12-a-node-that-began-alone.md), [L20](bugs/l20-founders-return-empty.md) and [L19](bugs/l19-volume-saved-as-a-node-left.md). With those files, a wiped node waits where some tests in `test/cluster` need it to run alone, and other tests would pass without the protection that they are about.

So the tests in `displaced_test.go`, `began_alone_test.go` and `founding_test.go` that take a grown node's or a founder's disk away now delete those files too, with `loseMachines`. The two earlier tests of a rolled-back volume in `old_disk_test.go` do so with `snapshotMachine`. That gives each the fault that it had before. Their timing and assertions are unchanged.

The marked tests of L12, L20 and K8 pass with their faults as they were, and the first two assert more. Each has a new, marked neighbour for what is left. The test of S6 has one more assertion. That of L28 became a helper that takes the number of rounds, and is the same with one.

A second reader compared each with its earlier form, and agrees. They only delete files that did not exist before, so the faults are the same, and each narrowed mark has a neighbour with the whole of the old assertion.
None of them started a node as an outsider would, which hid [L35](bugs/l35-a-nodes-command-misses-its-state.md). `TestALocalClusterStartsAfreshOnceAllItsFoldersAreDeleted` has since become stricter, for [L37](bugs/l37-a-fresh-start-waits-for-ever.md).

## A sender that is always late

These demanded that the watermark pass the points of a sender whose lateness is steady and known, which is [H17](bugs/h17-a-sender-that-is-always-late.md).

| Test | It demanded | It now demands |
|---|---|---|
| `TestFaults`, half of the agents 20 s or 60 s behind | A delay of at most 20 s after the fault, and excused the newest points of slow clocks | At most 20 s more than the clocks are slow, in the tenants that have such agents. No point is excused in any window from a minute after the clocks went slow, and 90 s of good health come before the same fault |
| Two scenarios in `late-requests` | With a horizon of 40 s, that a steady age of 40 s hold nothing, and that other series of that age do | The same, with a horizon of 39 s. A new one has an age within the horizon |

The rows with clocks that are 3 minutes slow are unchanged.

A second reader agrees, from the diffs. The old rows excused points that the brief does not. The new ones allow only the clocks' own lag more, and only in those tenants, and check more points.
The fault no longer strikes a tenant whose clocks have only just gone slow, in these two rows. The horizon of 39 s keeps both scenarios on the side of the bound that they were written for.

## Health checks that stop with one tenant

The row "checks and one of two tenants stop" of `TestSignsOfAnOutage` demanded a sign that holds every tenant, which is [H19](bugs/h19-a-tenant-that-feigns-an-outage.md). It now demands none, and a new row demands it for three tenants of six.
That the one tenant is still held is demanded by `TestADirectWriterDoesNotHideAnOutageOfTheBalancer`, which is unchanged.

A second reader agrees that the old row was wrong: it demanded a sign by which one tenant could hold all. The new row alone is less strict, since it would pass with no wait at all. The simulation makes up for that, as it judges the stopped tenant's watermark against every point that its senders hold.
What is really given up is a tenant that writes both ways, as H19's page says. No test had restarts during that wait, which hid [H24](bugs/h24-restarts-forgot-a-wait.md).

## A release is not forgotten

`TestEverythingIsForgottenInTheEnd` demanded that a partition forget a release after an hour, which is [H25](bugs/h25-a-released-wait-came-back.md). It is now `TestEverythingButATenantsLastReleaseIsForgottenInTheEnd`. It demands that exactly one release is left, and that the rest of the snapshot is as small as a new one.

A second reader agrees that the old demand was wrong at cluster version 4, since a wait may be reported for longer than an hour. But the new test was less strict: nothing in it demanded that a release is still forgotten at version 3, where replicas of an older program must agree.
It now runs at both versions. They saw it fail when a release is always kept, and when it never is.

## A snapshot cannot come faster than its limit

Seed 2206 of the log's simulation failed with "no healing", with and without the fixes of [L18](bugs/l18-the-smallest-messages-never-catch-up.md). A new node needed four snapshots of about 80 KB each, and might receive 64 KiB a second. Each was out of date when it arrived, as a log of 48 KiB turned over about once a second.

No system can heal within those limits at that pace. The test holds its clients to an estimate of what the limits carry, and that estimate left out the limit on snapshots. It now counts it, where it is the slower of the two ways in which a fetch takes time. The least pace, the time to heal and all checks are unchanged.

Of the 2,000 calms of the first 500 seeds, 524 are now held below their full pace, where 516 were. Those seeds and seed 2206 pass.

A second reader disagreed in part. It is not true that no system can heal there: the same history healed once the node fetched one snapshot at a time. That was a bug, [L38](bugs/l38-snapshots-that-share-the-limit-all-come-late.md), which is fixed and has a story at the full pace.
The estimate did need the limit, since in that seed's last calm a single snapshot takes about 1.4 s and the log lasts about one. But it had divided the limit among all the groups, and now leaves each at least half, which is nowhere looser. With the whole limit for each, that calm still did not heal.
With the first change in place, the story of L18 still failed at seed 41 without its fix.

A third reader agrees that the limit belongs in the estimate, but found half of it more than is needed. With the whole limit and nothing else, only seed 2206 failed of 40 seeds that were given its limits and pace.
That estimate left out the steps before and after a transfer, which take an eighth of a second there. With those added, all 40 heal. So each group now gets the whole limit, less those steps and never less than half, which is nowhere looser again.
The first 500 seeds and seed 2206 pass, and 513 of those 2,000 calms are held below their full pace.

A fourth reader agrees with this last change. The time allowed for a transfer is the same with one group, and with several it is at most the doubled time that it was, so no calm's pace is lower than before. No check or time to heal changed. Seed 2206 and seeds 7001 to 7020 pass.

## The second checker at version 4

[The check at version 4](promise-check-at-version-4.md) changed two things in it. No story's timing, load or faults changed.

**A delta that is sent again with another value.** Its senders repeat 3% of their requests with other values, to see that the first stay. Since the fix of [Y9](bugs/y9-deltas-of-one-series.md), such a request gets 400 if it has an OTLP delta, and the judge took that for a good write that was refused.
The judge now works out from the record whether another delta of that series and millisecond had been acknowledged before the request was sent. If so, it demands the 400 with `conflicting_deltas`, or a 503 or no answer, and a 2xx fails. The request's other points are then owed, as beside any bad point. Every other 400 fails as before, and the first value must still stay.

**What a node keeps outside its folder.** All nodes would have shared the user's folder for state, and each now has its own. A wiped disk leaves that folder alone, so the stories with a wipe now test the peers file and the progress file too.
With `--new-machines` a wipe deletes it as well, which leaves a node as little as it had before those files existed. `alone` fails in that way, as it did before, which is what is left of [L12](bugs/l12-a-node-that-began-alone.md).

A second reader agrees with both. The old judge was wrong to demand a 2xx for a delta that does not count. Given made-up records, the new one fails such a delta's 2xx, its 400 for another reason, and a `conflicting_deltas` for a first delta or a true retry.
It has one flaw, which no sender meets: it takes the refused value for an acknowledged one, so it would misjudge the first value if that were sent again after the refusal. A sender repeats a request at most once, after its last retry.
Keeping the state through a wipe is what a lost disk really does, but it leaves a node more evidence. The stories are as hard as they were before those files existed only with `--new-machines`, so play them both ways. This reader played no story.

## A restore of points that expire on purpose

With `--items` and a backup, `verify` demanded that a restore leave nothing out, though one tenant's points expire meanwhile. That is [P31](bugs/p31-verify-restored-points-that-expire.md). It now raises that tenant's retention in the new cluster first, and demands the same. No run in CI has both.

A second reader agrees, by reading. The restore was right to say that it had left points out, so the old demand was wrong. Only that tenant's retention is raised, and any other point that is left out still fails the run.
A restore that wrongly took a point for expired would not show in that tenant, but the old check could not tell that from a right one either.

## Accepting the loss after a recovery

Since [L55](bugs/l55-a-recovery-leaves-short-answers.md), answers are marked after `recover` until the operator accepts the loss. The tests of `test/cluster` that demand a complete answer after a recovery, and the second checker's stories of recoveries,
now take that step of the procedure once the nodes are up, and again after a restore, and then demand all that they did. Their faults, limits and loads are the same. The step is one more change of the catalog. The tests that read no points do not take it.

A second reader agrees, but for one story. The step is part of the documented procedure, and it ends no mark but that of a recovery. The records of `recover-behind` and `recover-stale` have only complete answers after it.
`recover-reset` did not take the step again after its restore, so its last answers were marked and the judge asked nothing of them. That was [C16](bugs/c16-a-story-that-read-only-marked-answers.md), and it now does.

## The voters that a leader lists

`TestAReplacementThatTheLeaderListsCanStandInForThatLeader` took all of the leader's voters for listed, as the admin API did. Since [L49](bugs/l49-a-replacement-is-listed-too-early.md) the API leaves out the unannounced ones, and so does the test. Its moments and faults are the same. It now also demands that the replacement is listed at some of them.

A second reader agrees. The promise is about what is listed, and no protocol can make the followers know of a commit at the moment that the leader does. The test fails if the leader reports nobody as unannounced, and its new demand rules out a fix that never lists the replacement.
It repeats the admin API's rule and does not call it, so `TestOnlyVotersThatCanStandInForTheLeaderAreListed` now tests that side.

## A stall that is aimed

`lagging-partition` demands that its fault would have fooled a fixed delay. In one cluster of 27 the stalled partition had none of the series that the rules read, which is [C8](bugs/c8-a-stall-that-missed-the-rules.md).
The stall now passes over a partition that has less than its even share of those. Its seed, load, timing and demands are the same. It is always a partition of the same tenant, and never one with fewer watched series than before, but no longer always that tenant's first.
`partition-down`, `slow-replay` and `three-failures` still stall the first.

A second reader agrees. The fault is the same, and can only fall on more of what the rules read. If no partition qualifies, the run fails. A stall that no rule notices is left to the scenarios that are not aimed. Two runs passed, with 5 and 7 false pages of the control.

## Items go by the run's time

With `--items`, silences, alerts and points were dated by the machine's wall clock, and judged by the run's time, which is monotonic. After a step of that clock, the checker demanded that an alert be gone whose end it had put in the nodes' future. See [C9](bugs/c9-a-silence-after-a-step-of-all-clocks.md).
They are now dated by the run's time, as the senders' points always were. Without a step the two are the same, and no check changed. With a step of 95 s, `--items --faults none --seed 25` failed before and passes now.
It passes without the fix of C9 too, so that has a test of its own. The mix of seed 25 in CI also passed across such a step.

A second reader agrees. Only the source of the dates changed, no use of the wall clock is left among the items, and the run's time is not scaled by `--speed`. A run of 30 s with `--items --faults none --seed 25` passed.
What `verify` no longer meets by chance, a client that shares a step, is met on purpose by the test of C9, which fails without its fix.

## A direct writer and the load balancer's address

Since the second step of [F22](bugs/f22-a-direct-writer-hides-a-lost-intake.md), the simulation's checks and writes have addresses. The direct writer of `TestADirectWriterDoesNotHideThatRequestsHangOnTheirWayToANode` was given the load balancer's, so that it still needs the first step.
The marked `TestADirectWriterDoesNotHideThatTwoTenantsHaveLostAnIntake` asked a part that knows no addresses. Its story is now played in the simulation twice: with another address, where it passes, and with the same, where it is marked.
`TestANodeThatTheBalancerCannotReachHoldsItsTenants` shares its body with a new test, and so sends one more write each round to a node that is not cut off. No limit, timing or seed changed.

A second reader agrees that each is as strict as before. With the load balancer's address, the first test still fails once the first step is undone. The marked story now asks that no watermark is early, which is the promise itself, where the old one asked only for a sign. The extra write goes to a node that already got one each round.
The section leaves out that a later commit had the whole last tenant write directly, in the new tests and the marked one. That hides the loss no less, and the row of F24 then failed on a real bug, [F26](bugs/f26-a-quiet-route-was-missed-too-late.md), which was fixed with the test as it stood.

## A builder that restarts on its own disk

`TestABuilderThatRestartsBeforeItsSnapshotKeepsADisputedBlock` reopened the replica on a copy of its disk, and left its block cache on the old one. No node has its folders on two file systems, and with the fix of [D32](bugs/d32-a-restart-loses-a-disputed-copy.md) the snapshot failed for that reason alone.
The test now reopens the replica on the same disk, from the same snapshot, and asserts that the block is then gone. Its other demands are the same, and without the fix it fails as it did before.

A second reader agrees. With the download taken out, it fails with the marked symptom, "the refilled replica lacks the point", so what the builder left on its disk does not rescue it. It no longer drops what was not synced, but the old copy was made straight after the snapshot, and the story is about a restart.

## A late exemplar whose sender has hung up

`TestALateExemplarStaysDeleted` waited for the 204 that came after a second without the exemplar, and then deleted the series. Since [D34](bugs/d34-acknowledged-exemplars-were-dropped.md) the answer comes only once the link has healed, so the test would have passed without any late call.
Its senders now hang up after that second. The cut is the same 2 s, and the deletion came 0.95 s before it healed. It deletes all sixteen series, and not one, and demands that none has an exemplar. It fails with a program in which exemplars do not follow the order of deletions, which was the cause of [Z8](bugs/z8-late-exemplar.md).

A second reader agrees. The acknowledgement that the old test waited for was itself the bug. With a program that proposes exemplars without that order, the new one failed three times of three, each with a deleted exemplar in the answer. Like the old one, it only logs that the deletion came before the link healed, so on a very slow machine it can pass without a late call.

## A delta just before a loss

The second checker's judge demanded a 2xx for a delta that conflicts with an acknowledged one, if that one came within a second of the loss that `recover` follows. That is [P33](bugs/p33-a-delta-just-before-a-loss.md). It now demands the 400 with `conflicting_deltas` there, or a 503 or no answer, as it does everywhere else. No story's timing, load or faults changed.

A second reader agrees. The old demand was wrong, and the new one allows no more answers than it did. Both writes must lie around the loss, and the nodes are stopped before `recover`, so the first delta cannot have been lost yet. The record fails again if that 400 is changed to a 200.

## What displaces a node that is alone

`TestWhatDisplacesANodeThatIsAlone` demanded that a disk is discarded if its note of lone writes is from before its cluster grew. Since [L59](bugs/l59-a-clock-set-back-discards-writes.md) it demands that of the notes that the cluster's catalog has, and that the disk is kept for any other.

A second reader found the old test wrong, since a clock that is set back gives such a note to writes that the cluster lacks. The new one is stricter about loss: it tries forty notes where there were two, and keeps the disk wherever the old one did. It no longer demands a rejoin without the operator for a disk from before cluster version 5, which is a recorded cost of the fix.
It failed with each of six wrong rules: the old one, keeping every disk that has a note, keeping one that has none, comparing with the latest note, forgetting an only voter, and believing another cluster's notes.

## The operator chooses the bucket's deletions

Since [L80](bugs/l80-a-copy-at-the-same-addresses.md), `recover` refuses to guess whose deletions the bucket has. So `TestRecoverRepeatsTheDeletionsThatOnlyTheBucketKnowsOf` gives it `--repeat-deletions=all`. `TestRecoverRepeatsNoDeletionOfACopyOfTheCluster` requires the refusal, and then gives `none`. Both look for the new wording of the signs of a copy. Their faults, and the points that they demand, are the same.

A second reader agrees. The faults and the counts of points are unchanged, and the old demand that `recover` decide by itself was wrong, since L80 shows that it cannot. With `none`, the second test no longer shows that `recover` tells a copy's deletions apart. But it demands the sign of a copy on each of them and the refusal without a choice, so a `recover` that repeated them unasked would still fail it.

## An isolated node and one that is being removed

The second checker's `isolate`, `restart-isolated` and `shatter` left open the link to a node that was being removed, which then relayed. That is [P35](bugs/p35-an-isolated-node-had-a-relay.md). They now cut that link too. No claim, timing, load or draw from the seed changed.
`grow` no longer meets by chance a node whose only relay is removed.

A second reader agrees, from the diff and the journal, and did not play the story again. G9 is about a node that can't reach a majority, and one with a relay can (O8), so the old fault did not set up what its claim assumed. The new one cuts every link that the old one did, and the claim is untouched.

## A deleted series of a tenant that is full

`verify --delete` demanded that a tenant's alerts catch up by themselves while its own deletion had got a sender stuck on `max_series`, which was never promised. That is [P37](bugs/p37-verify-deleted-a-series-of-a-full-tenant.md).
After the faults it now lifts that limit, if the holds name no series but those that it has deleted. The load, the faults, the waits and the checks are the same, and every point and page is still owed. A sender that is stuck on any other series, and is named by a hold, keeps the limit in place.

A second reader agrees, from the code and the documents, and did not run `verify` again. The brief asks only that a write at a limit be refused with a retryable error, and lets alerts be delayed. G16 is for a tenant within its limits, and D3 frees a deleted series' room without keeping it for that series. R16 says that a hold ends by itself, but this sender is alive and its points are only late, so to end its hold would risk a false page. The old demand could therefore fail a correct server.
A hold that outlasts the lifting still fails `alerts-stalled`, and so does a sender that a hold names with any other series. [Two things go unseen](bugs/p37-verify-deleted-a-series-of-a-full-tenant.md#how-it-was-attacked), which the old check could not tell from correct behaviour either.

## A restore brings the mark of a reset

Since [L75](bugs/l75-a-backup-drops-the-mark.md), a cluster that is restored from one with an unaccepted loss marks its answers too. `TestARestoreFromTheBucketGivesALaterTenantNothingOfADeletedOne` resets a partition, restores the bucket into a new cluster, and demands a complete answer there.
It now accepts the loss in the new cluster first. Its faults, and the points that it demands and forbids, are the same.
A second reader found it as strict. Accepting a loss only ends a mark, and can neither add a point nor hide one. The test still demands a complete answer with the later tenant's points, and the count that the restore prints.

## A sole survivor's retention

With the fix of [L81](bugs/l81-a-sole-survivor-confirms-no-retention.md), `TestASoleSurvivorConfirmsItsRetention` first waits until the catalog shows the lost nodes as removed, which the survivor proposes as it starts. A 503 before that is right, since
they may only be silent. It still makes one request, and demands 200.
A second reader found it as strict. The wait is for evidence that does not depend on the fix, and with the fix taken out the test still fails with the bug's 503.

## Two tests that failed by chance

`TestARestoreBringsBackThePointsOfBothHalves` writes its points two minutes earlier ([C24](bugs/c24-a-count-that-depended-on-the-tests-speed.md)), and the tests of the throttle on handshakes wait until the connections of their setup have closed
([C25](bugs/c25-a-leftover-handshake-in-the-line.md)). No fault, limit or demand changed.

## A simulated process that has had no lifeline

In the simulation of alerts, a process that started after a node had ended, or after a firewall had come up, was told which of the two it was. A real one cannot know. For [P14](bugs/p14-sender-keeps-to-a-cut-off-node.md) it now gets the error that a real one gets. No check, timing, load or draw from the seed changed.

A second reader agrees that it is as strict. The simulation now tells a restarted node less than it did, and no more than `rpc` would. The new fields decide only that error, and no check reads them or `refuses`. Both stories that set a firewall also set when it came up.
It is still kinder than a real network in one way: a process that started before the fault always has a lifeline, even if it has never reached the node. The `mixed` runs of `make test-sim` pass with all the seeds of CI.

## Slow tests that failed by chance

After [D45](bugs/d45-a-lagging-listing-stops-sealing.md) we ran the slow tests many times on crowded cores. The test behind D45 was right, and is unchanged. These were wrong. None has lost a fault or an assertion.

| Test | Before | Now |
|---|---|---|
| `TestAnAnswerThatARecoveryLeftShortSaysSo`, `TestAClusterIsRecoveredFromAMinority` | Killed the recovered node once the partitions had their replicas | Also wait until all nodes are `up`, as the guide says ([C20](bugs/c20-a-test-that-killed-the-catalogs-only-replica.md)) |
| `TestRecoverKeepsTheSurvivorThatHasMost` | Took a saved catalog for granted after 2 s | Waits for it ([C21](bugs/c21-a-test-that-slept-for-a-saved-catalog.md)) |
| `TestARestoreGivesWhatTheSourceAnswered` | Gave sealing 25 s | First lets a backlog of periods drain ([C22](bugs/c22-a-test-that-restored-before-sealing-caught-up.md)) |
| Those that lose a machine | Deleted the nodes' state folder file by file | Move it away ([C23](bugs/c23-a-test-emptied-a-folder-that-nodes-wrote-to.md)) |
| `TestACopiedFolderDoesNotTakeAnEmptyNodeForTheOneItAwaits` | Failed once on the 503 of the node that was joining again, which is the right answer until it has | Asks each node until it has a complete answer. A short one fails the test as before, and a 503 or no connection does not |
| `TestARecoveryFromAReplicaThatMissedAMergeKeepsWhatThatReplicaHad`, `TestARehearsalDoesNotBreakARestoreFromTheBucket` | One wait of three minutes, for a merge and then for the deletion of its inputs | One such wait for each |
| `TestARehearsalDoesNotBreakARestoreFromTheBucket` | Took a block for sealed after 4 s | Also waits for that block |

The last two rows come from reading, and not from a failure. By the compactor's schedule, the merge is up to 45 s away and the deletion up to two minutes more, which left a correct server some ten seconds to spare. And had the block been sealed late, the test would have waited for the deletion of a block that is never replaced.

## Three causes of chance failures in `test/e2e`

The hosts of the tests of stuck senders go on measuring during an upload of over half a second ([C26](bugs/c26-a-slow-upload-left-a-true-gap.md)). The Prometheus that is stuck on the series limit has a flush deadline of an hour, so that it stays stuck
([C27](bugs/c27-prometheus-freed-itself.md)). `putRules` tries again after a 503 ([C28](bugs/c28-a-test-did-not-retry-its-rules.md)). The faults, the waits and the pages that the tests demand are the same.

## A second reader's verdicts on C20 to C29

They read each change beside its test. They also ran the tests of C21 and C24, the first of C20, the two with a merge and that of the copied folder, on crowded cores. They did not run the others.

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| C20 | Yes. It killed a node before the guide allows that. | Yes, and it now also demands that all nodes come up. |
| C21 | Yes. The saved copy is its setup, and nothing promises one within 2 s. | Yes. The same assertion holds before the kill. |
| C22 | Yes. Only what is sealed can be restored from the bucket. | The comparison is the same. It no longer shows by the way that sealing keeps up within 25 s, which is no promise. |
| C23 | Yes. It raced with the nodes. | Yes. The same files are gone. |
| C24 | Yes. It is about restores, and its count depended on its own speed. | Yes. Both counts are exact. |
| C25 | Yes. Its setup had not ended. | Yes. It only adds a wait. |
| C26 | Yes, since a host that measures nothing is rightly paged for. That this caused the failure is inferred. | Yes. A dead host makes up no points, and quick uploads send what they did. |
| C27 | Yes. Prometheus could end the fault itself. | More so. Only the tenant's command can free it now. |
| C28 | Yes. A 503 asks for another try. | Yes. It sets up rules, and any other refusal fails. |
| C29 | Yes. It had a data race. | Yes. No step or assertion changed. |
| Two waits for a merge and a deletion | Yes. The compactor's schedule allows nearly all of the three minutes. | The assertions are the same. The setup may take six minutes in all, so a slower collection would show later here. |
| The copied folder | Yes. A node that joins again may answer 503. | It was not: it had come to accept every error, also a 500. It now fails on any status but 503, and asks every 100 ms as it first did. |
| The mark of [D47](bugs/d47-no-page-after-a-hold-on-a-crowded-machine.md) | Nobody has shown that, and its page does not claim it. | No. Its steps are the same and a wrong page fails it, but it let a missing page pass. The mark [has since been taken off](#a-hold-that-was-no-refusal). |

A third reader, who wrote neither change, compared the copied folder's loop with the `check` that it replaces. **It is as strict about what is promised.** Both give each node the same time, ask as often, and judge every answer of 200 alike,
so one that is short and calls itself complete fails at once. Any status but 200 and 503 fails too. What is new is that a 503, or a request that gets no answer, is asked again, and only while the process runs and until the old deadline.
Neither is a wrong answer, and a node that is catching up may give both. It is looser than its comment says in one respect: no answer also covers a connection that breaks, and a request that hangs for a minute. This verdict is from reading.

## An alert beside the recorder of a series that is left out

In the scenario `short-inputs`, the rule `Unrecorded` now goes on with the value that was left out, by [W22's fix](bugs/w22-a-total-with-left-out-series-misses-a-breach.md). So the text of its error has changed in what the scenario expects.
It must still show an error and send no page, and nothing else has changed.
A second reader agrees: the scenario still compares every page and every error exactly, and `load unless each` would page if the value were not used. The suspension that the line used to show is still demanded of `High`.

## A hold that was no refusal

The two tests in `test/cluster/edits_in_a_hold_slow_test.go` meant to hold their tenant by refusing its sender. But they had it answered with 400, so the hold ended by itself after 25 s ([D47](bugs/d47-no-page-after-a-hold-on-a-crowded-machine.md)).
Their tenant now has `over_series_limit` at `retry` in place of `reject`. That makes Tidemark send `TidemarkSeriesLimit`, which is the one alert that they leave out of what they compare. The pages that they demand, the sender, the lateness and the horizon are the same.

Both now also demand that the watermark is before the breach when they are about to lift the limit. `TestEditsThatFillTheCatalogInAHoldLoseNoPageAndTheCommandWaitsForRoom` waits until 28 s for that, so its hold is longer, and it has lost its mark.

A second reader agrees that **the tests were wrong.** A 400 says that a request will never be accepted as it is, and a tenant chooses `reject` so that its senders and alerts carry on. The points of the breach were in no request that had reached a node,
and their sender was later than the horizon without having been asked to try again. [The third promise](../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed) ended there before these tests were written, as X2 and X26 in [the list of promises](../test/promises/PROMISES.md) show.
A wait for such a sender would have no end, since its request never succeeds while the limit stands. So the line in [On call](../docs/on-call.md#where-the-promise-ends) is an example of that limit, and takes no promise back.
It did suggest that a horizon's wait is owed after a 400, which happens only if the request also has a late point that is stored. It no longer does.

**The new tests are as strict,** and the demand on the watermark is new. The one alert that they leave out is true, and no rule of theirs has its name. They passed five times of five, all at once on crowded cores. Each of three faults in the program still fails its test:

| The program is made to | The test fails with |
|---|---|
| Ask for no namesakes, which is [W27](bugs/w27-a-renamed-group-resolves-its-successor.md) | Three resolutions in place of one |
| Give up a revision when there is no room, which is [W25](bugs/w25-an-edit-without-a-kept-revision.md) | An edit that is never refused |
| End `rules apply` at the first refusal, which is [W34](bugs/w34-a-large-apply-stops-halfway.md) | The command's exit code |

## A total that waits for a lost block

Three tests of a lost block were given `@ end()` in a total, to keep it from being evaluated early. A second reader found them as strict as before, since it changes no result of an instant query.
The change that needed it [has been taken out](bugs/d15-lost-block-stops-a-group.md#what-failed-first), so they are as they were.

## The simulated witness

The simulated Alertmanager that keeps silences now also says when it started, as a real one does ([W71](bugs/w71-a-testimony-for-a-receiver-of-alerts.md)). No fault, time or assertion has changed.
A second reader agrees. It serves its status only in the tests that turn its silences on, and their demands for a page and against one are as they were.

## The marked tests of gaps

The marked tests of [W45](bugs/w45-a-second-gap-replaces-the-first.md) and [W49](bugs/w49-a-gap-between-groups-that-read-each-other.md) were rewritten with their fixes. A second reader found that each keeps its first case and demands more.

That of [W57](bugs/w57-a-revived-catalog-forgets-a-gap.md) now revives the catalog by the code that `recover` uses, where it had imitated that. Its first case has the same times and demand, and there are three more.
`TestARevisionIsKeptUntilItIsFinished` and the test that is now `TestARecoveredCatalogKeepsItsRevisions` demanded that a revived catalog has no revisions of a deleted group, which was the bug.
They now demand that those are kept and dated.
A second reader agrees with all three. W57's first case has the same rules, hole and times, and now also demands that every revision is finished. The three cases that are not marked fail if a recovery drops the revisions.
The catalog's two tests lost no other assertion. Dropping the revisions served to keep their windows from being evaluated again, and both tests fail if they are kept without being dated.

## A bucket that is swapped

Six places in the tests of `shard` give a replica another bucket by `Replace`, where they assigned a field ([C29](bugs/c29-a-bucket-swapped-under-a-call.md)). Nothing else about them changed.

## A ready node that is not yet up

`TestANodeWithANewDiskIsNotReadyWhileItIsBeingFilled` demanded that a node is listed as `up` as soon as it is ready, which since L49 comes a round trip later ([C47](bugs/c47-ready-a-round-trip-before-up.md)).
At that moment it now demands that the node has been promoted in both groups, and is `syncing` or `up`. It still stops the next node at once and demands that a write succeeds, and then it demands `up`. Its load, faults and timing are the same.
With the fix of L2 taken out, it fails on the promotions and on the write.
A second reader agrees. It no longer demands `up` at the moment of readiness, which is not promised, and is as strict about what is: the write still follows the stop with no wait.
The count cannot fall short by chance, unless `/metrics` itself fails. A leader counts a promotion as it proposes it, only the two nodes that are asked can lead until then, and neither restarts. A promotion that is proposed twice could make the count too high, and the write still guards that case.
It passed four more times of four, all at once on three crowded cores.

## A node that is told the tenants' shares

`TestATenantThatComesLateToANodeWithoutItsSeriesCanWrite` lost its mark with the fix of [N9](bugs/n9-returning-tenant-paced.md). Its node still holds none of the tenant's series, and is now told the cluster's shares, as a real one is. Its load and what it demands are the same.
A second reader agrees. The old test gave the scheduler nothing by which to tell that tenant from a flood, and the two new lines are those by which a real node is told.

## Replicas that fall silent together

[An attempt at C5](bugs/c5-slow-replicas-taken-for-a-cut.md#what-failed) let three tests wait 4 s for the first marked answer, where they allowed one: `TestACutIsStillMarkedWithinASecond`, `TestAMajorityLostInTheMiddleOfAReadIsMarkedWithinASecond` and `TestWithoutAMajorityTheAnswerIsMarkedWithinASecond`. It also had `TestAWideProbeAsksMajoritiesFirst` wait four times as long before it counts the calls. Its author argued that promise Q2 allows the 4 s.

A second reader disagreed. The replacements had the same faults and a looser limit, so they were not as strict. All four tests are back as they were, and the attempt is undone.

## The marks of a recovery

The second checker has a new story, [`recover-marks`](promise-check-at-version-6.md#a-new-story). No other story has changed, and nor has the judge.
A second reader agrees. Its commit only adds the story and an import. A failed read cannot pass for a marked one, since the warning must name `loss_accepted_until`, and each mark must also end once the loss is accepted.
One claim is weak: any failure of a query with `partial_response=false` satisfies it, and not only a 503 for the loss. The story held in a run of their own.

## Rescued points from different lists

`TestARescuedPointStandsThoughTheFollowersHaveDifferentLists` lost its mark with the fix of [D26](bugs/d26-rescued-points-come-last.md), and now shares its steps with the marked test of what is left.
For one commit it demanded only some garbage, where it had demanded exactly the merge's two inputs. Commit 4cfbd8c9 put that back.
A second reader agrees with it as it is now. It has the same points, adoptions and lost block, and still demands two points. It compares them with what was read before the second value was sent, where it compared them with each other, which is as strict.
It fails without the fix, on the value after the rescue.

## Fake replicas that name their voters

With the fix of [P61](bugs/p61-newcomers-confirm-a-list.md), the fake replicas of the tests of `ruler` name all three nodes as voters, where they named none. No fault, time or assertion has changed.
A second reader agrees. A real replica names its voters, and one that names none would now say that it has no vote. With three holders that all vote, both ways to confirm a list need two answers, as the old count did, so a deposed leader alone still confirms nothing.
These fakes have no newcomers, so only the tests of P60 and P61 cover those.

## Three cores for each fault run

`make test-faults` runs one cluster for every three cores, where it ran one for each, after nearly every run failed on a busy host ([C48](bugs/c48-fault-runs-starved-on-a-busy-host.md)). No run's limits, timing, workload or seed has changed, and nor has the checker.
A second reader agrees. Each of the 29 windows with a false page had a scrape that was still in the test when the lateness ran out, which the promise does not cover. In one, that scrape waited behind a request whose delay the record cannot place.
Each run is judged as strictly as before. But the stage as a whole puts less load on the machine, so it is less likely to find a bug that needs starved nodes. The missed pages and stalled writes of the failed stage were not traced.

## A successor that asks for resolutions

`TestAResolutionThatIsOnItsWaySparesTheSuccessorsPage` lost its mark with the fix of [W27](bugs/w27-a-renamed-group-resolves-its-successor.md). Its successor's dispatcher is now given the new question, as a scheduler gives it.
Its times and assertions are the same, and it fails if the dispatcher does not ask. It shares its steps with the marked test of what is left.
A second reader agrees. They saw it fail without the question, and the marked test fail for the ended page.

## Merged gaps

`TestEveryGapOfALargeGroupIsRemembered`, a marked test of [W44](bugs/w44-a-gap-is-forgotten.md), demanded 700 entries in the catalog for 700 gaps. The fix merges some, so it now demands for each of the 700 an entry that covers its metric, its span and its cause, after a save and a load.
It has two larger cases, and demands that a metric without a hole is spared while there is room for the hashes. `TestAHoleIsRememberedByANodeWhoseCatalogLacksTwoChanges` lost its mark, and now also demands that its reader does not wait.
A second reader agrees. The count of 700 demanded a way of storing them, and the cover of each is what a reader needs. The second test only gained a demand. Both fail without their fixes.
For [W83](bugs/w83-a-merged-gap-takes-the-longest-interval.md), that reader changed the cover: it compares the end and the cause each with the interval added, as readers do, where it compared the intervals alone. Another reader agrees. The old demand for the longest interval was that bug itself. Each place that uses a dropped gap's interval adds it to the end or the cause, and the helper still demands both of those by themselves too.
`TestNoReaderGoesByTheShortLastPointsOfARecorderWhoseSuccessorFails` and `TestAGroupThatNeverRanPagesThoughItIsDeletedAndTheCatalogIsRevived` only lost their marks, with fixes of [W81](bugs/w81-a-failing-recorder-moves.md) and [W25](bugs/w25-an-edit-without-a-kept-revision.md).
So did `TestAReaderThatOutlastsARecoveryWaitsForTheGapOfARecorderThatDidNot`, with one of [W57](bugs/w57-a-revived-catalog-forgets-a-gap.md). For that, the helper `reviveCatalog` now gives its copy a cluster version and a number of partitions. A second reader agrees: a real copy has both, the helper still goes through `Restarted`, and no assertion changed. The test pages falsely without the waiting.

## Exemplars in one entry

`TestManyExemplarsAreStoredWhereCommitsAreSlow` was the marked test of [D37](bugs/d37-exemplars-behind-slow-commits.md). `Store` has a new argument, the memory that its caller has set aside, and the test passes `MemoryToStore` as an intake with room does. Its sizes, times and assertions are as they were.

A second reader found it as strict as before. But the fix was taken back for [Z35](bugs/z35-one-entry-of-exemplars-blocked-a-link.md), so the test has its old form and its mark again, and the two tests of the single entry are gone.

## An edit of which no revision is kept

`TestAnEditDuringAHoldLosesNoPageEvenIfNoRevisionIsKept` lost its mark with a fix of [W25](bugs/w25-an-edit-without-a-kept-revision.md), and shares its steps with the marked test of what is left. Its times and its demand are the same.
It has a second host, which stays below both of its thresholds. A second reader agrees: only the first host can make its page, and it fails without the fix.

## Former voters and a list

The marked test of [P62](bugs/p62-former-voters-confirm-a-list.md) had two of three voters miss every change of membership, with no restart. The log cannot reach that state, since it begins no change before a majority knows of the last, and queries rest on the same rule.
`TestADeposedLeaderAndAFormerVoterConfirmNoList` keeps its holders, its deposed leader and its demand. The follower now either knows of the first change, or has forgotten it in a restart. Two more cases add a present voter. All five fail without the fix.
Its fake replicas, which the tests of P60 and P61 share, now say that they have caught up.

A second reader agrees. `reconcileMembers` proposes no change until a majority has committed the last, so one of any two of the three voters has heard of the first. The new test has both ways in which that one can answer, and demands no less.

## A restored process that is killed at once

The marked test of [L12](bugs/l12-a-node-that-began-alone.md) kept the peers file hidden until the node had been killed, and put the old note back after the only write. That stood for a process that had not yet read the file, but it also undid whatever a node could do before a write.
`TestARestoredProcessThatIsKilledAtOnceKeepsItsWrites` has the same steps and the same demand. It shows the file, as a restored process has it from its first moment, and then writes once more and kills the node at once.
Without the fix it fails unless the periodic read falls between those steps, so a test in `internal/server` has the same case without that read.
`TestALoneNodeStopsThoughItsPeersFileHangs` only shares its pipe with a new test.

A second reader agrees only in part. The new test is sound, and failed four times of four without the read. But the old one was not wrong: a process that never sees the file keeps its note, just as that test has it, and its acknowledged write is still discarded.
So the old test is back, unchanged and with its mark, as `TestARestoredProcessThatNeverSeesItsPeersFileKeepsItsWrites`.

## A restored process and the mark of its folder

`TestARestoredProcessThatNeverSeesItsPeersFileKeepsItsWrites` lost its mark with a fix of [L12](bugs/l12-a-node-that-began-alone.md#a-restored-process-that-never-sees-its-peers-file). A lone node now writes to its folder for state, so the real folder could no longer be renamed into that place. It is now put there by a link, as a mount would cover what is below it.
The first case has the old steps and the old demand. In a second, the process sees its folder until it is restored. Both fail if marks are not compared.
The two tests that share its helper now start the process with the folder for state from before the growth, where it had none. With none, the fix would let them pass whatever the process did. Two tests in `internal/server` set the mark that their node would have.

A second reader agrees. The first case has the old steps, and all keep the old demand. The two other tests are no weaker: with the same old folder and without their last steps, the disk is discarded, as the marked `TestAProcessThatWasRestoredWithAnOldFolderForStateKeepsItsWrites` now shows.

## A disk without a mark

`TestAFirstNodeRejoinsFromARunningCopyOfABuildThatLeftNoMark` demanded that a disk without a mark be discarded, though its log ends where no run did. A restored process of such a build leaves the same disk with acknowledged writes on it, which promise O5 says are kept ([L97](bugs/l97-an-earlier-builds-copy-had-no-mark.md)).
`TestARestoredProcessOfABuildThatLeftNoMarkKeepsItsWrites` takes its place, with the opposite demand. The end of `requireRestoredProcessKeepsWrites` became `requireDiskKept`, with the same steps.

A second reader agrees that the new test is right, and that both cannot pass. But the old one was not wrong, since promise G18 demands what it did. So it is back with its steps and its demand, marked for L97. It first reads the node's verdict in its log, so that it fails at once.
Another reader agrees. It has the steps and the last demand that it had at 755861b2, and its symptom can come only from the node's verdict. In two runs it showed that, and the opposite test passed.

## A copy and the records of deletions

`TestACopyOfTheClusterLeavesTheOriginalsDeletionsInTheBucket` lost its mark with the fix of [L70](bugs/l70-a-recovery-repeats-a-copys-deletions.md). It has the same deletion, addresses and demands. Each leader now renews a real claim and takes turns for two minutes, where it took one turn, since the fix goes by that claim.
The leader of `TestTheBucketComesToHaveTheDeletionsOfTheCatalog` is told that it may delete.

A second reader agrees. One turn would pass only because a new claim allows nothing for 40 s, so two minutes are stricter. The test fails if the leader ignores its claim.

## A recorder that a revived catalog never had

`TestAHoleIsRememberedThoughTheRevivedCatalogNeverHadItsRecorder` lost its mark with a fix of [W57](bugs/w57-a-revived-catalog-forgets-a-gap.md). It gained a restart and a second case, in which the group is deleted first, so its recovery comes 400 s later. A second reader agrees. The hole is still within the reader's range, and it fails without either the former gaps or their handover.

## A total that still cannot be evaluated early

Since [D15](bugs/d15-lost-block-stops-a-group.md) was narrowed, `sum(each) > 5` fires while its group waits for a block. Two tests of `internal/ruler/lost_block_test.go` used it to show whether the group waits, so theirs is now `sum(each @ end()) > 5`, which has the same values and is never evaluated early.
The marked test keeps the plain sum, and has lost its mark. No time or assertion has changed.
A second reader agrees. With the plain sum, an early pass could page where those tests mean to show that the group goes on. In a group's own window, `@ end()` is that window.

The early totals were then taken out, for [W95](bugs/w95-a-late-write-hides-a-deletion.md). So those two tests have their plain sum again, and the marked test its mark, just as before.
Four tests that had come with the early totals, and demanded an early total, went with them: `TestTotalsBesideALostBlockPageOnlyForWhatIsTrue`, `TestTotalsBesideALostBlockPageAsTheyWouldWithoutTheLoss`,
`TestATotalBesideALostBlockDoesNotPageForADeletionWithinAPass` and, on real nodes, `TestATotalPagesWhileAnotherAlertOfItsGroupWaitsForALostBlock`.

A second reader agrees for the last two, which need an early total. None of the four was in 5b0c127d, and every test of lost blocks in the two files that was is unchanged.
But the first two also demanded that no page is false, and that every true one comes once the block is back. That still holds, so they are back, without their demands for a page while the block is lost. The first demands both of its pages by the end, and the second that there are pages to compare.

## A change of bucket outlasts a restart

`TestANodeKnowsThatItLastRanWithAnotherBucket` demanded that a node's second run with a new `--bucket` know of no change. That was a gap of [D27](bugs/d27-majority-with-a-copy-of-the-bucket.md). As `TestANodeKnowsThatItHasRunWithAnotherBucket` it now demands the opposite, and that the nodes which have followed are remembered until the next change. Its other assertions are the same.

A second reader agrees. The old assertion demanded the gap itself, since a node that forgets the change drops its copies while a replica is silent. What it guarded, that the waiting ends, is still checked by `TestAfterAChangeOfBucketASilentReplicaKeepsCopiesOnlyUntilItHasAnswered`. The new one failed with the change forgotten at a restart.

## An objection that ends

`TestAReplicaThatHasSeenEveryBlockSinceItsDisputeHasNoSayWhileItIsSilent` could not fail, and passed with objections never ending. Its last write set the partition's present back to the time of its point, so that the block was recent and no copy was to be dropped. That point is now written at the present, and the test also demands that the copy is gone. It fails with objections never ending.

A second reader agrees. It keeps every step and demand, adds two, and failed for them too with objections never ending.

## A pointer that can never be read

Two tests of [P63](bugs/p63-an-unreadable-pointer-stops-sealing.md) became the helpers `goBackWithoutThePointer` and `salvageWithoutThePointer`, which the marked tests of D59 and D60 share.
A second reader agrees. The first only names the cluster version. The second gains a bucket that can lag, which passes everything through until it is frozen, and the old test never freezes it. No step or demand is gone.

With the first fix of [D59](bugs/d59-a-block-in-doubt.md), `TestANewLeaderMendsAPointerThatCanNeverBeReadAndCollectsDeletedPoints` demanded the doubt at cluster version 6 too, where it had demanded that there be none.
A second reader disagreed. The old demand was right: it kept a new format from the last release, which misread it ([D62](bugs/d62-a-doubt-that-an-older-release-misread.md)). The test is as it was before.

With that, `goBackWithoutThePointer` gained a follower, which collects in two new tests. The two older tests keep every step and demand.
A second reader agrees. The same replica collects in those two, and each still fails without its fix: one if the leader does not remember its doubt, and the other if the list does not record it.
`TestAReleaseThatKnowsOfNoDoubtKeepsTheNextVersionsBlockAndTheDoubt` went with the form that it tested. Tests in `internal/shard` fail if either new field is not encoded.

## Milestones

The fix of [D61](bugs/d61-a-stale-leader-sets-the-pointer-back.md) adds objects to the bucket. Two checks in `internal/shard` that nothing else is left there now allow for the last list's own milestones, and for no other: the end of the simulation in `history_test.go`, and `TestAnUploadThatTheLogNeverAcceptedIsCollectedThoughThePointerCanNeverBeRead`, which also lost its mark.

With milestones an unreadable `latest` leaves no doubt. So the tests of a doubt in `unreadable_pointer_test.go` now set the cluster version for every replica, where they set it for one or for none. Those that use `missAMergeInDoubt` run at version 7. Those that use `goBackWithoutThePointer`, `salvageWithoutThePointer` or `saveAsAStaleLeader`, and were not marked, run at versions 7 and 8. No demand has changed.

A second reader agrees. Both checks leave out only the names that the last list must keep, so a milestone or a block that is left behind still fails them. Each test that was moved to version 7 needs a doubt, and those of `missAMergeInDoubt` also pass at version 8, except the one that demands that a deletion waits. `TestAWholeRescueStandsAgainstABlockThatBeganBeforeAnUpgrade` only shares a helper now.
With the fix of [D69](bugs/d69-an-unread-milestone-counts-as-absent.md), the restore's test of milestones moved into a helper and gained a second bucket. It demands the same. Another second reader agrees: the objects, the empty listing and both demands are unchanged, and the first bucket answers as the old one did.

## A restart beside a dead node, and a list

`TestARestartMarksNoList` demanded that a list be confirmed by one replica and one that is starting, while the third is silent. That is [P69](bugs/p69-a-starting-replica-confirms-a-list.md) itself: the silent and the starting one may have committed a window that neither answer has. Promise Q1 covers one failed node, and this has two.
The test now demands that a restart of any one of three marks no list, and that none is marked beside a dead node once the replica has caught up. The old case is in `TestAReplicaThatHasNotCaughtUpSinceItsStartConfirmsNoList`, with the opposite demand.
The fake replicas of the package's other tests now say that they have caught up, which they never did.

A second reader agrees. The old case had a dead node and one whose position does not count yet, so no answer need have the last window. On real nodes, queries were marked in that case too. The new test has each case of one restart, and `TestEveryListThatMostVotersAnswerIsConfirmed` now has the others in which most voters have caught up.

## More places for routes, and horizons of over an hour

The tests of `heartbeat/ingress` that go by `maxRoutes` now play 4,096 places, in place of 256 ([H30](bugs/h30-a-tenant-with-many-routes-is-late.md)). They demand the same. The simulation's test with 256 hosts is as it was, and has a twin with 4,096.
`TestASenderWithAHorizonOfOverAnHourIsAwaitedForAllOfIt` lost its mark, and now also demands that the wait ends. `TestASenderWithALongHorizonIsAwaitedThroughFailuresAsFarApart` has a third horizon, of 4,000 s.

A second reader agrees. No demand is gone, and both tests of horizons fail without the fix. The twin with 4,096 hosts fails if a tenant without a place is not held. They also read the marked test of [Z34](bugs/z34-a-stream-of-deletions-shuts-out-a-slow-write.md), whose loop became `postUntilTaken` with the same limit and the same pause.

## Notes of delivered pages, and removed groups

`TestAPartitionThatIsResetRepeatsNoOldPage` lost its mark with the fix of [W91](bugs/w91-a-reset-partition-repeats-old-pages.md), and its steps for the reset moved into a helper. Its times and its demand are the same.
A second reader agrees with that, but undid the fix, so the test has its mark again. The tests of the notes went with them, as did the marked test of the last minutes, which this one covers. Those that demand an owed page are now in `reset_test.go`, without their demand that no old page is repeated.
Another reader agrees with the undoing, since a lost page is worse than a repeated one. The two tests that moved keep their times, seeds and demands for owed pages, and the marked test keeps the other demand. Of those that went, `TestAPartitionThatIsResetTakesUpTheAlertsThatWereUnderWay` also demanded an owed page and a resolution, which need no notes. It is back with those demands, and passes.
A further reader compared it with the test that went, and agrees. Its cases, points and times are the same. It lacks only the demands that no other page comes, which are the bug that the marked test shows.

With a fix of [W25](bugs/w25-an-edit-without-a-kept-revision.md), the nodes of the ruler's simulated world restart from a snapshot that lists the removed groups. A second reader agrees: that world plays the newest cluster version, whose real nodes write that snapshot, and no test's times or demands changed.
The old format is left to `TestNoRemovedGroupPassesForOneThatNeverRan`, and to a marked test of W25.

## A late page whose routes are asked for ahead

`TestAPageThatBeganLateDoesNotOutlastItsSilenceWhileItsRoutesAreAskedFor` lost its mark with the fix of [W23](bugs/w23-a-long-group-interval-outside.md). Its group used to evaluate one window at the start of the breach and the next at its end, an hour later.
It now evaluates one every ten seconds, as a group that has caught up does, because the dispatcher tells a late page by its group's last window. The silence now ends after 10 s, where it was 30 s, and there are two more cases.

A second reader does not agree that the old test was wrong. Its history is that of a group with an interval of an hour, and it still failed with the fix, which is [W106](bugs/w106-a-long-interval-hides-a-late-page.md).
The new test is stricter for short intervals, but did not cover that. So the old one is back beside it, unchanged but for its name, as `TestALatePageOfAGroupWithALongIntervalDoesNotOutlastItsSilence`.
Another reader compared it with the test at 755861b2, and agrees. Only the name and the mark differ, and it passes.

## Askers without an age

With the fix of [W117](bugs/w117-a-jump-of-time-forgets-the-askers.md), no date ends an asker. So `TestASnapshotKeepsTheLatestAskersAndTheCheckedTurns` no longer demands that one is gone after a minute. It demands that a much later date removes no other asker, and that `over` removes only the one that it names.
That askers do go is now shown by `TestAnAskerIsForgottenOnceItsLastResolutionCanNoLongerBeOnItsWay`. `TestAClockThatIsAheadMakesNoLeaderForgetWhoHasAskedForNamesakes` reads them by the new method, and
the body of `TestASuccessorsPageDoesNotOvertakeAResolutionThatItsNewLeaderHasNotHeardOf` has become a helper. Both assert what they did.

A second reader agrees with all three. The old demand, that a date ends an asker, was the bug itself. The snapshot test fails if a later date removes another asker, and if `over` removes a later question. The test of forgetting fails if the leader removes none.
The test of the clock that is ahead no longer passes a date, but neither does the code that reads the askers. The helper's body is unchanged when the jump is zero.

## A page with a later start

The second checker's judge counted a page as missed in [one run of `recover`](failures-without-a-cause.md#a-page-with-the-start-of-a-later-spell). A split kept the pager from flushing an alert's first spell, the second spell replaced it, and the receiver was paged once, with the later start.

We hold that the judge was wrong. G11 and P2 promise that the breach pages, and that the next leader sends the notification that was due. It did, for the same labels, and at once, without a new `group_wait`. No promise says that each spell gets a notification of its own, or which start one for two spells has.
P8 promises Alertmanager's grouping, which keeps one alert for each set of labels and gives the later start too. The judge already took two spells for one incident if the receiver had the earlier start.

It now also takes a page with the start of the very next spell, but only if all of these hold:

- The page came during a fault that took the majority away.
- That fault had by then lasted at least as long as the time between the two starts.
- The receiver was told of that spell's resolution too.

To compare the two judges, we took each spell's firing notifications, its resolutions, and both out of that run's record in turn. They agreed on all 93 forgeries, and found a new failure in the same 73.
A second reader got the same numbers, and agrees that the old judge asked more of that run than is promised. But those forgeries never meet the new exception, and it let through pages that were really lost.
They made records in which the first spell's page was lost in a calm cluster before the outage, was lost though a later window had paged before the outage, or came only as a resolution. The old judge caught all three, and the new one none.
So the exception now also needs a fault around the first spell's start, no word of that window or a later one before the outage, and no resolution of the first spell. All three are caught again, and the real record still holds.
A page that is lost in one fault, with no other page before an outage that holds back its alert's next spell, looks the same to the receiver as one that was held back, and still passes.
Another reader agrees with these conditions. Each is joined to the old ones by "and", and in 200,000 random histories the new form excused nothing that the old one did not, and 6,440 of its 21,869. The real record holds.

## Losses that are remembered, late witnesses, and a table of checkers

The two marked tests of long horizons in `watermark` ([F14](bugs/f14-failure-at-every-try.md)) now play cluster version 8, which the fix needs, and also demand that the wait ends. `TestAWitnessThatAnswersLateIsStillHeard` only lost its mark.
The tests of `heartbeat/ingress` ([F25](bugs/f25-strangers-kept-a-load-balancer-from-being-followed.md)) went by the bounds of two lists that are gone, and now name the same 4,096 themselves. One checked the length of the list of writers, and checks the number of routes in its place.

A second reader agrees with all of these. The two tests of long horizons keep their stories and their demands, and version 7 cannot meet those without replicas drifting apart. The bound on routes is the only one left for the test of writers to check.

That reader made two changes. `TestASenderIsAwaitedThroughShortOutagesInARow` demanded a wait of 150 minutes with the default horizon, and now demands 70. The rest is still demanded by the marked `TestASenderIsAwaitedThroughHoursOfShortOutages`, since to meet it lost a page ([F36](bugs/f36-short-outages-held-every-tenant-for-good.md)).
And three stories of the simulation had dropped some tenants' rules so that their seeds would replay. The cause is [mended](bugs/p14-sender-keeps-to-a-cut-off-node.md#how-it-was-attacked), and they keep all rules now.

A further reader agrees with both. The old demand of 150 minutes and the dead host's page have the same log, so no program can meet both. The marked test keeps its story and its demand for the watermark, which never goes back. The shorter one still goes past version 7's hour, and the case with a long horizon is unchanged. The three stories only gained rules to check, and passed and replayed in two runs each.
That reader changed one call in `TestLeavingOutLikeLossesChangesNoResult`, for a method that moved. It demands the same.
Another reader agrees. The test still compares each loss with every later one, and works out by itself the one field of the likeness that the method reads. It failed for each of three faults that were put into `extenders.with`: keeping the latest of like losses, ignoring sticky rolls, and going by the kind alone.

## Earlier builds and a list

With the fix of [P72](bugs/p72-an-earlier-builds-answer-confirms-a-list.md), no answer to a list is counted without its membership.

- `TestAnEarlierBuildsLeaderAndAFormerVoterConfirmNoList` and `TestAnEarlierBuildsLeaderAndTwoFormerVotersConfirmNoList` handed such answers straight to the count. Their cases, on both sides, are now among those of `TestAMinorityWithAnEarlierBuildConfirmsNoList` and `TestAMajorityWithAnEarlierBuildConfirmsAList`, which ask over a network and do not choose the order of the answers.
- The model in `list_model_test.go` still tries two orders. An earlier build now differs there only while it is starting, and both of its tests have lost their exceptions for one.
- Four fake answers in `internal/api/rulesapi` have gained a membership in which all three holders vote. What their tests assert is the same.

A second reader agrees with all three. The two tests that are gone fed the count answers which can no longer reach it, and each of their cases is among the new ones, with the same verdict.
The model demands more than it did, and the four answers are now those that a node of this build gives.

## A pair's wrong clocks

The bound of P32 was [taken out again](bugs/q52-a-bound-on-rates-put-ratios-off.md). `TestAPairsRateIsEvenThoughItsClocksDiffer` has its mark back, and `TestAPairsRateIsEvenWhereverItsHalvesOverlap`, which came with the bound, went with it. `TestAPairWhoseHalvesBothMissAScrapeIsNoWorseThanOneServerThatDoes` now has true clocks. Its histories with wrong ones are unchanged in a marked test of their own.

A second reader agrees. The bound turned an error of a few percent into false pages, so the old bug was not the worse. The first test is as it was before the bound. The split one draws the same random numbers in both halves, and the marked half has the old clocks and demands.
The test that went demanded what the marked one does, for more offsets and more exactly. The tests of pairs pass.

## A write on its way to a later tenant

`TestBeforeFinalizingAWriteOnItsWayDoesNotReachALaterTenant` lost its mark with the leader's question of [P11](bugs/p11-request-outlives-tenant.md). It has the same times and demand, and also demands the 503. A marked twin plays an intake of 0.1.0.
A second reader agrees: the steps only moved into helpers, the twin keeps the old demand for what is left, and the test fails without the question.

## Deleting a held group before an upgrade is finalized

With a fix of [W25](bugs/w25-an-edit-without-a-kept-revision.md), `TestAHeldGroupCannotBeEditedUntilTheUpgradeIsFinalized` lost the case which demanded 202 for such a deletion, since that lost the group's waiting pages. `TestAHeldGroupIsDeletedOnlyByForceUntilTheUpgradeIsFinalized` demands 503 there, and 202 with `force=true`, so a group must still be removable.

A second reader agrees. The old case demanded the very answer that lost the pages. The new test has the same held group, for the group and for its namespace, and also checks that a refused deletion leaves the group and that a taken one removes it. The eight other cases are unchanged.

## A host that is silent through a run of restarts

`disturbed` demanded that no window be more than a horizon and one evaluation late in a rolling restart, however long that went on. For a tenant with a host that stopped with a restart, that demands the false page of [F14](bugs/f14-failure-at-every-try.md) ([C57](bugs/c57-late-pages-in-a-long-upgrade.md)).
For such a tenant alone, the same time now counts from the last restart in a row that found the host silent. Every other window has the old limit, and the old forgeries are unchanged. So are the seeds, the load and the timing.

A second reader finds that **the old limit was wrong, and that the new one was too loose.** They tightened it.

- The log of such a host is that of a live sender whose every try meets a restart. The brief lets an alert be delayed, and never lets it fire on late data, so no limit that ignores the later restarts can be kept.
- No frozen promise is broken. G17 is about writes. R16 gives a dead host one horizon, or ten minutes after a node is lost, and these windows took 197 s at most. At 18c2b0d the guides said that a new failure prolongs earlier troubles, and that with one fault after another pages are later than their targets.
- But at 18c2b0d the guide to operating also said "about 25 seconds for each node", and `disturbed` allowed one evaluation. Those went with the fix of F14, and this is more of the same cost.
- The excuse covers all of the tenant's racks. That is needed, since a silent sender may hold a new series of any aggregate.
- It also covered a host that had stopped with an earlier run of restarts, and had long been given up. It no longer does. The forgery "the host stopped with an earlier run of restarts" got past the check before, and is caught now.
- No run of CI is judged differently. This limit applies only at true speed, and CI plays its rolling restarts five times as fast.

The tightened check finds nothing in one of the failed records, whose slowest window was 192 s late. The same command was played once more with it, and kept every promise.

Another reader agrees with the tightening. The new forgery gets past the earlier check and is caught by this one, and the other forgeries are judged as before. By reading, a host that is excused now had stopped with a restart of the same run, as the guide says. The run is now joined by all restarts, and no longer only by those that find a host silent. But a host that is silent at a later one has been so at those between, so that excuses nothing which Tidemark does not owe. They played no real run.

## Slow dashboards that end the search

`TestDashboardsStayFastWhileANodeOnTheSameCoresCatchesUp`, the marked test of [C53](bugs/c53-dashboards-as-a-node-catches-up.md), stops asking after a query of 5 s, so that a busy machine cannot make it time out.

A second reader agrees, by reading. The limit is still 200 ms, so a round that stops early has already failed, and every round that passes still has its twenty queries. The round before the node wakes only gives a figure for the message. The load is unchanged.

## A missing milestone that cannot be looked up

`TestARestoreFindsTheLatestListThoughAMissingMilestoneCannotBeLookedUp` was the marked test of [D79](bugs/d79-a-missing-milestone-is-taken-to-be-there.md). It failed the lookup of milestone 16, and accepted an error or the latest list. With the fix it fails each of 32 milestones in turn, and demands the latest list, no other, and no error.

A second reader agrees that it is stricter. Milestone 16 is among the 32, with the same bucket and the same error, and whatever passes now would have passed before. It fails without the fix.
