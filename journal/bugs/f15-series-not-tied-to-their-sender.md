# F15: series were not tied to the failing sender that held them

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

An alert can be evaluated without the samples of a failed request, if they were an extra sample between two regular ones or a host's new series, or if the host's sender has several queues.

## Two histories

1. An upload breaks off before it names anybody. It had an extra point of a series that looks whole, whose alert must wait.
2. It had only other hosts' points. The alert has all its own, and must page on time.

The request was never read. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestAnExtraPointInARequestThatNamesNobodyIsAwaited` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed only for an upload that was never read and whose address and source are unknown or shared with the host; otherwise its headers tell the two apart. The pair does not cover a failed request that was read (several targets, or refused by Tidemark), nor the "several queues" of the known issue.

## As it was closed

**This bug is settled** as a limit in [the guarantees](../../docs/guarantees.md). A request that broke off before it named anybody could have had a point of any series. To await that, one broken sender would have to stop every page of its tenant. `TestASeriesThatLooksWholeAwaitsNoRequestThatNamesNobody` asserts the limit. The rest of this page is about version 8 and before.

**It stayed open in part:** see "What is left".

## How it showed

A sender was failing, and Tidemark knew it. Yet these counted as complete, and could page:

1. its series, if `X-Forwarded-For` gave it a new address just as it got stuck;
2. the series of another of its queues, if that filled over a horizon later;
3. a series that had seemed regular, if the failed request had a point out of its rhythm;
4. a new series of a host that reports for itself, in that host's aggregate, if it was sent apart and the failure did not name the host.

The [promise check](../promise-check-after-the-fixes.md) met the third. A host had sent at gaps of 15 to 18 s, and then after 8 s, just as the load balancer went down.

## The cause

`Outlook.Series` ruled a series out by its address, by when it stopped, and by its rhythm. Each of those was a guess.

## The fix

1. An address no longer rules out a series that fell silent as the sender got stuck. It still rules out one that went on, since that would have come from the new address.
2. A stuck sender explains any later silence of a scraped series that could be its own, or of a host at its address. So does a backlog that is over a horizon behind, or the other queues would be given up the moment that the first began to move.
3. A request that names a target holds all of that target's series until it is stored. And in a silence that a trouble explains, only the rhythm of a timer is trusted, whose intervals agree within a fiftieth.
4. A host's aggregate also waits for a request from its address, unless that names another host.

Only readers have changed, so there is no new format.

## The tests

`TestEverySeriesThatAFailingSenderMayHoldIsAwaited`, `TestOnlyATimersRhythmIsTrustedInASilence` and `TestAQueueThatStoppedLaterIsAwaitedWhileTheFirstCatchesUp` fail without the fix. The first has cases 1 and 2 as they first showed.
`TestASeriesThatHasArrivedDoesNotWaitForAStuckSender` guards the other side. [Two tests that demanded the guess](../changed-fault-tests.md#a-stuck-senders-address-and-an-observers-past) were replaced.

The run that met the third case, `tidemark-lab verify --scenario balancer-down-no-url --seed 270209`, was played once more at true speed, and kept every promise. A seed does not repeat the timing, so that is weaker evidence than the tests.

## What it cost

These pages now wait until a stuck sender is mended:

- that of a host which dies as the sender gets stuck, even with addresses;
- without addresses, that of any scraped series which falls silent meanwhile without a stale marker;
- those of the target that the request named, even if a second agent on it delivers, unless that has [another address](h22-another-agent-on-the-same-host.md). Behind one shared address, a request that was never read holds every host's own aggregates and absences.

A series whose intervals wander waits for its next point during a fault. The scenarios of `make test-sim` still meet their targets.

## What is left

`TestASeriesThatLooksWholeAwaitsARequestThatNamesNobody` has cases 3 and 4 for a request of which nothing is known, as when a node died with it. A timer's series has had all its points, and a host has sent all its known series.

In one history that request has only other hosts' points. In the other it has an extra point of this series, or a new series of this host. Tidemark never read it, and all that it did store is the same, so it acts alike in both.
The first demands the page on time, because that alert's own series have arrived. The second demands that it wait. Waiting is the safe side, but it applies to every series of the tenant, and at a node's loss to every tenant.
That was tried for case 4 in [W14](w14-new-series-of-a-known-host.md): pages whose points had arrived took 102 s. With a stuck sender they would not come at all.

Three narrower cases have a weak sign that is not used, for the same cost. A request of several targets is known only as that, and a refusal by Tidemark keeps no identity, so both count as naming nobody.
And a host that has always come alone is taken to have one queue unless the request has its name or address, or every host that died would wait for any unknown sender.

We tried three rules that use such signs, against a sender that has been stuck for ten minutes. None was kept, since each holds a series that has all its points for as long as any sender is stuck, which may be for ever.

| Trial | The marked test | `TestASeriesThatHasArrivedDoesNotWaitForAStuckSender` |
|---|---|---|
| A request of several targets holds every series that could be its sender's | Fails as before | One series is ten minutes behind |
| Any request does, even one that names nobody | Passes | Two are |
| A host's aggregate waits for any request that could be its sender's | Fails as before | One is |

## How it was attacked

A second reader tried two agents on one host, and found [H22](h22-another-agent-on-the-same-host.md). The rest was read, and not played: many hosts behind one address wait as stated above, and the proof holds.
The three weak signs stay unused. Each fits every scraped series or every dead host of the tenant, so alerts whose series have arrived would wait for as long as any sender is stuck.

Second reading: agreed. The two cases have the record of a healthy series beside a stranger's broken upload, whose page must not wait. The test has the same cases as before, and asserts the exact watermark. They paged on 8159ec6b too.
