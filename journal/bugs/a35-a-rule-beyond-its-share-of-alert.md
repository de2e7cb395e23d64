# A35: alerts for which there is no room page nobody on their own route

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open** for a full pager. A rule beyond its share of alert state now sends a summary.

## Known issue

A full pager takes no new alerts, and sends only `TidemarkPagerFull`. Other tenants, or expired silences after a long stop, can leave a pager room for some 35.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Seven tenants that take all the alert state that they can leave the eighth about half of an equal share.
Its rule then started no new alerts. `TidemarkRuleOverLimit` said so, but has neither the rule's name nor its labels, and so does not reach the rule's receiver.

## The options

- **Reserve a share for each tenant.** An alert that fires is never ended for lack of room, so a share cannot be taken back. Reserving would shrink the room of every large tenant in a cluster with many idle ones, and a rule can outgrow any share.
- **One more alert in the rule's state, outside the quota.** It would get `for` and delivery for nothing. But no result has it, so early passes, confirmation, `ALERTS` and a resumed rule would each take it for an alert that has ended. And its `for` would be met by different alerts in turn, which is a false page.
- **A notice with the rule's name and labels.** This was built.

## The fix for rules

The invariant: a summary begins only if one alert without room has been in breach for its whole `for`, and has passed the same checks for gaps as any other.

The leader follows 4 KiB of those alerts in memory, in `rules.Unstarted`. The oldest stay, and each window draws the newcomers by another lot, so flapping alerts do not keep a steady one out.
A new leader, a new lane or a failed window starts that `for` again, which delays the summary and cannot make a false one.

The verdict goes into the rule's error, which the log keeps already. So there is no new format, every replica knows of the summary, and a new leader neither resolves nor repeats it.
It stays for as long as any alert lacks room, and six minutes more, so that a group which is catching up still gives Alertmanager its turn.

`summaries_test.go` in `internal/ruler` has both sides: one page through a change of leader and a restart, none before `for`, none for 40 hosts that flap in turn, and none for late data.

## What it costs

A summary has no labels of a series, so a silence for one host does not mute it, and a route by a series' label does not match it. It waits for the tenant's watermark, with no early pass.

## What is left

A pager refuses alerts only as its log applies them, and answers with their number, so their sender does not know which rules to sum up. A summary itself finds no room in a full pager either.
The answer would have to name the refused alerts, and the leader would store one summary for each name as it stores `TidemarkPagerFull`, with a bound on their number. The pager's room was only read, not run.

## The marked test

`TestAFullPagerStillTellsTheRouteOfAnAlertThatItHasNoRoomFor`, in `test/cluster`.
