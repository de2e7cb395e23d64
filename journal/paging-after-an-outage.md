# Paging for a breach that is already over

Date: 2027-01-01. Status: current, but the fixed five minutes for which a late page stays firing [have been replaced](a-committed-turn.md), and so has [the answer to a request that arrives late](mending-a-late-resolution.md).

**Problem.** After [waiting for late data](late-data.md), a rule group makes up its windows in a few seconds. A breach of a minute in the middle of the outage
then fires and resolves within the same second. "Never miss a real page" says that someone must hear of it.

## What Alertmanager does with it

Alertmanager keeps only the latest word on each alert, and looks at a group of alerts every `group_interval`
(5 minutes by default), or after `group_wait` if the group is new. An alert that is already resolved by then is never
reported as firing. So sending "firing" and then "resolved" in the right order is not enough.

## Options

1. **Send the current state**, as Prometheus does. The breach is never sent at all. Not built.
2. **An ordered outbox.** Both notices arrive, and Alertmanager swallows them unless its turn falls between them.
3. **Hold every resolution for a fixed time.** It would have to be 5 minutes to be sure, and would make every ordinary
   resolution of a short alert late. Not built.
4. **Replay.** Leave the alert firing at each Alertmanager for as long as it really fired, up to just over 5 minutes.
   It then has the chance of reaching a person that it would have had without the outage. When nothing was late, the
   time has already passed and the resolution goes at once.

Replay won. `TestAnOutagePagesOnlyForARealBreach` tells 2 from 4 with a real Alertmanager: it keeps the group open with
another alert, and puts a 30 s breach inside a 90 s outage. With replay the breach paged in all four runs, 104 to 105 s after the outage, which is
the retry horizon plus the lateness. With the hold taken out, Alertmanager never paged, in either of two runs.

The price is that a late alert's resolution is late by the same amount. A spell is passed over only if the same alert's later spells
fill the 5 minutes, or a flapping alert would take as long to replay as the outage lasted. At first only the newest spell was held, and [that could miss a page](fault-testing.md#the-four-that-failed).

## A bug in the hold

The hold was first timed by the wall clock, as the distance from the receipt in either direction, so that a clock stepped back could not prolong it. That
guarded against the harmless mistake and allowed the harmful one. `tidemark verify` twice found a late page taken back after a few seconds, in runs that also
stepped a node's clock. Now the time shown is the larger of two lower bounds: the monotonic time since this leader first saw the receipt, and the partitions' clock less
the receipt's time. The `clocks` scenario fails without that.

## Why pages and not a queue

The first sketch was a queue of notices with one cursor for each Alertmanager. A held resolution would have blocked every later
page behind it. So the *ledger*, which is the rules' state in the partition's log, keeps one *page* for each spell of firing, with a receipt from each destination. Order matters only
between pages with the same labels, one dead Alertmanager holds up no other, and a new leader does not replay to an Alertmanager what
it has already taken, which would page twice.

## The deposed leader

Compare-and-set protects the ledger, but not Alertmanager. A leader that has been cut off still holds an alert as firing and repeats
it every minute. If its successor has resolved the alert, the repeat pages again and, with `endsAt` six hours ahead, stays.
So every request follows a commit, if need be of an empty entry. Taking that out fails the `failover` scenario. It costs one commit
before each page, and it means that nothing is repeated while a partition has no leader; the six hours cover that.

## A page that arrives after its resolution

A request that is already on the wire when its node freezes can still arrive after the resolution, and make the alert fire again.

- **Leave it**, and state the race in the documents. That is what we did at first.
- **Repeat every resolution** for 15 minutes, as Prometheus does. But Tidemark also resolves the alerts of a deleted group. If the rule has only moved to another group, each repeat would end the same alert there.
- **Repeat only those in doubt** (e39e569): the resolutions of pages from before a change of leader, and of pages whose request timed out.

The last is what runs. It leaves a request that is over ten minutes late, and a rule that is moved within those minutes; [the rules page](../docs/rules.md) states both.
