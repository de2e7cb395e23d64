# T143: the history says that it is complete, and lacks alerts that fired

Area: Rules and the pager

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes, for both cases; the control without the trigger passed 3 of 3.

1. **A large incident.** A tenant has about 900 series, and a `max_series` of 1,000. `ready == 0` fires for all 900 pods, as `/api/v1/alerts` shows. The history has a `firing` event for **none** of them.
2. **After an import.** A real Prometheus is stopped while `DiskFull{host="db"}` fires, as in any restart, and its folder is imported. The same alert later fires in Tidemark. The history has no `firing` event for that.

Expected: the events, or a warning. Got: `"complete": true` in both cases.

docs/rules.md says that series of `ALERTS` may be left out. Neither docs/teams.md nor the answer says that the history then loses them.

## The cause

The history derives states from `ALERTS`, and took that to be whole. It was not told of the series that the ruler left out. And it ended a spell only at a stale marker, which Prometheus does not write when it stops.

The rule that was broken: the history is whole, or says that it is not.

## The fix

A window that leaves out a series of an alert notes a `gap` event, at the window's time. An answer warns if its range touches the half hour of such an event. One for each window would soon push the tenant's other events out, and one at the start alone would not be found by a range in the middle of a long incident.

Spells are told apart by `ALERTS_FOR_STATE`, whose value is when the spell began. A gap between points would not do, since a group's interval may be of any length, and is not stored. The same value shows that a spell began before the read, so a group with a long interval gets no false `firing`.

## What it cost

A second read for each answer. An imported spell that never ended still has no `resolved`, since nothing says when that was.

## The tests

`TestTheHistoryHasAFiringThatFollowsAnImportedOne` and `TestTheHistoryWarnsOfAlertsForWhichMaxSeriesLeftNoRoom` in `test/cluster`, and `TestChangesOfStateInAGroupWithALongInterval` in `api/historyapi`.
