# What is paged when points are missing through Tidemark's fault?

Date: 2027-01-08. Status: current.

**Problem.** Two things leave a *hole* that no wait can fill. `tidemark recover` loses points, and an OpenTelemetry SDK drops those that it cannot send during Tidemark's outage.
Each had a mechanism of its own, and each paged falsely.

| Mechanism | What it left |
|---|---|
| [Holding a lane's pages](one-report-after-a-recovery.md) for two windows after a recovery | A longer range or an offset paged ([L374](bugs/l374-a-long-range-over-lost-points.md)). The report had no team's labels |
| [Excusing an alert](notices-for-withheld-alerts.md#an-sdks-gap) in the windows of a gap, with the list in the leader's memory | A range that counts, a low rate and a recording rule paged. A gap ended firing alerts and restarted `for`. A new leader paged, or lost the notice |

**Invariant.** An alert that may fire because it reads a hole has its page held in the log. The page is sent in the first window that is in breach and reads no hole, or is beyond [the hold's bound](#the-second-reading).
If the alert ends first, or the hold lasts for more than a few seconds, a report with the alert's labels names it, and fires for as long as the page is held. So no spell goes untold.

## The options

Only the last was built. The first is in d4e525f4.

| Option | Why not |
|---|---|
| Take the alert out of the rule's result | The only record of the spell is then outside the log. Covering a whole range would restart every `for` |
| Fill the hole by interpolation, and page if the alert still fires | The exact question, but every kernel and every recorded series would need a second version. A recovery does not say where its holes are |
| Send each held page under another name | Every route and silence by a series' label would work. But 101 false pages would be 101 notices |
| **Let the alert fire, and hold its page** | The rule state, `ALERTS` and the delivery stay as they are. The doubt is one field of the alert, which windows and early passes set and clear alike |

## Which alerts a hole can change

Holding every alert that reads a hole would hold a six-hour error ratio for six hours. So `rules/lack.go` walks down the expression with the effects that would start the alert, or end it: present, absent, low, high.
It goes on through recording rules and `ALERTS`, and ends with the selectors whose missing points have that effect. What is missing on both sides of a ratio has none, and [on one side](bugs/w551-a-ratio-with-a-gap-on-one-side.md) it has. Every function of the parser [has a stated effect](bugs/t623-an-sdks-gap-ends-latency-alerts.md).

For an outage there must also be evidence: an SDK's series, in the alert's group of labels, with a gap that lies within the outage. That takes one query for each selector, and only when such an alert starts or ends while it reads an outage.
A recovery leaves no evidence, so every time before it counts as a hole.

An alert that a gap would end is kept for twice the gap. If a pending one comes to fire that way, it is held too. One that has paged is then kept [while the gap's share of the range explains its shortfall](bugs/t624-an-sdks-gap-resolves-a-long-range.md). After a recovery nothing is kept, since its hole has no start.

## What we guessed wrong

- **That the outages belong in each lane's state.** The simulation takes any change of a lane for a window, and failed four seeds of six. They are the tenant's, which also gives them to a new group.
- **That the query for gaps costs nothing that matters.** An early pass rests for twenty times as long as it took. In the scenario `catching-up` one such query of 2 s made a true page 40 s late. It is now made once for a transition, and earns no rest.
- **That a failing oracle was too strict.** Seed 86 held `changes(g[30s]) < 2`, which its values proved. We twice gave the oracle more ways to fill the gap before we printed the window. It was the one before the gap: a bound was off by a millisecond.

Reading the old design for ordinary cases found two more. A group whose interval is longer than the hold never saw the outage, even under one leader, since outlooks were fetched only for windows that were due.
And a series' interval was its shortest step, so one export out of turn, as after a retry, hid all its gaps. It is now the median.

## With the real SDK

The Go SDK exported twice a second to real nodes, under an absence, a count over a range, an absence of a recorded series, and one alert that fired throughout. In one run each, the first three were reported, and none paged.

| Fault | Nodes |
|---|---|
| Killed or stopped for 10 s, or paused for 45 s | One |
| The SDK's node killed for 10 s. The two others killed for 45 s | Three |
| Two killed for 45 s, with series on all partitions | Five |
| Refused by `max_points_per_second` for 45 s | One |

The last was at first no outage, since one refusal had once been enough to lose a true page. Refusals now count if they go on for five seconds.
Our first version ended that outage at the last refusal, and both absences paged. We took the SDK's backoff to be why, and gave the outage the retry horizon that follows. That run also had a horizon of 35 s in place of 8, so it did not show which change was needed. A second reader ran both versions with horizons of 8, 35 and 90 s: the first paged both absences in all three, and the second in none.

The oracle held for 195 seeds. It fails if recording rules are not followed, if outages are not logged, or if a page is never let go.

## What it costs

- A true alert of the kind that a hole can start reaches its team as the report, until its range has passed the hole or the hold has reached its bound. The report has the labels that all its alerts share. An outside Alertmanager's route by `alertname` does not take it, nor does a pager's if it lists several names.
- Each partition sends its own report, where the old notice was one for the tenant. A route that groups by `alertname` makes one notification of them.

## What no design can mend

These are limits in [the guarantees](../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed).
Second reading: agreed, both. In the first the stored points and the requests that came are the same, so whatever pages one pages the other. The outage includes the horizon after the last refusal, and the spell is still reported.
In the second one missing value can put a mean on either side, so only holding every alert would do. It does not cover a ratio with a gap on one side, which evidence can tell, and which is now fixed.

| Limit | The two histories that look alike | Test |
|---|---|---|
| An SDK's process that is down for just the outage is reported, and not paged | It dropped its points, or it had none. A restart may reset its counters, but a pause or a gauge shows nothing | `TestOnlyAnSDKsGapWithinAnOutageIsListedInsteadOfPaged` |
| An alert that the stored values prove pages, though the missing ones might have undone it. One that only they would have proved does not | The missing values were like the others, or unlike. Holding for that doubt would keep back every alert whose range has a hole, and so the true pages of an incident | `TestOnlyAnAlertThatFiresForLackOfPointsIsHeld`, by `avg_over_time` |

## The second reading

The hold had no bound ([W550](bugs/w550-a-hole-holds-a-page-without-bound.md)). Ten dropped seconds held a range of six hours for six hours, and a tenant that was refused every ten minutes was held for good.

| Bound | Why |
|---|---|
| After a gap, twenty times its length | A longer range has 95% of its points, so only a rule with less slack than that can page for the gap |
| But at least ten minutes, if the range is as long | Short ranges, and slow recorders, pass the gap as before. A report stands for the page meanwhile |
| Two hours after the later of the spell's start and its first hole's end | Holes may never cease, and a recovery's has no start. It is the default patience, after which a silent source is believed too |

Ignoring every gap under a share of the range would not delay the page at all, but `time() - max_over_time(last_success[1d]) > 60` would then page in the gap itself.

**This is a third limit.** An alert that is still in breach at the bound pages, though the hole may be the reason. It looks like a true breach, so the choice is between that page and a true one that is a week late, or never comes.
Its team has had the report by then. `TestAShortGapHoldsALongRangeOnlyBriefly` and `TestNoPageIsHeldForMuchOverTwoHours` assert it.
Second reading: agreed, from the argument. The two histories have the same points, and each choice breaks one half of the promise, as at the end of a source's patience. The routes that miss a report are part of the first limit: one notice for many alerts cannot have each one's name, and it always reaches the default receiver.

| Tried, once each | Result |
|---|---|
| A real node was down for 50 s. One service died in that time, another began to fail as it ended, and a third exported once a minute | The two true alerts paged 92 s after the start, and the third was reported. An SDK's count over a retrying sender's [paged falsely](bugs/w551-a-ratio-with-a-gap-on-one-side.md), and is now reported |
| The same, where d4e525f4 had written the folder | It opened, and a firing alert went on |
| `storm`, `recover` and `recover-marks` with seed 550, and the upgrade from 8159ec6b | All held. The stories ran before the fix of the ratio |
| The entries that log outages, with 1,000 tenants and 5,000 rules on six nodes | One killed node: about 50, for 39 tenants. A minute without the load balancer: 4,400 in 100 s. A lane logs at most one for each step, so 30,000 tenants should make 1,500 and 130,000. That was not run |

An SDK whose interval or backoff exceeds the retry horizon pages. That is [the first assumption](../docs/watermark.md#what-the-promise-assumes), and the default interval of a minute is within it.
Each partition's report has its own label `report`. A route that groups by `alertname` makes one notification of those that come within its `group_wait`, as the pager's scenario `report-routes` shows. One that groups by all labels does not.

## The tests

`TestAHoleAddsNoPageAndLosesNone` plays 13 ordinary rules with a random hole, breach, hold and change of leader. Its oracle is the same story without the hole.
`TestWhateverTheStoredValuesProvePagesDespiteAGap` does so for random expressions against Prometheus. `TestTheGapOfARealSDKPagesNobodyAndItsDeathDoes` uses the Go SDK and a real node.
