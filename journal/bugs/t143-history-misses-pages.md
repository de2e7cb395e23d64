# T143: the history says that it is complete, and lacks alerts that fired

Area: Rules and the pager

Harm: Wrong answers

**This bug is open.**

## Known issue

The history says that it is complete, and lacks alerts that fired. It takes plain use.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes, for both cases; the control without the trigger passed 3 of 3.

1. **A large incident.** A tenant has about 900 series, and a `max_series` of 1,000. `ready == 0` fires for all 900 pods, as `/api/v1/alerts` shows. The history has a `firing` event for **none** of them.
2. **After an import.** A real Prometheus is stopped while `DiskFull{host="db"}` fires, as in any restart, and its folder is imported. The same alert later fires in Tidemark. The history has no `firing` event for that.

Expected: the events, or a warning. Got: `"complete": true` in both cases.

docs/rules.md says that series of `ALERTS` may be left out. Neither docs/teams.md nor the answer says that the history then loses them.

## The cause, as the tester gave it

`transitionsOf` in internal/api/historyapi derives states from `ALERTS`, and takes that to be whole. It is not told of the series that the ruler left out (`leftOut` in internal/ruler/rules/output.go).

It also ends a spell only at a stale marker. Prometheus writes none when it stops, so the imported spell never ends, and swallows the next real one. That happens whenever both are in the range, or the old one is within the hour before it. Both causes are by reading, and the controls agree.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, a `retention_rules` entry such as `{env="dev"}` deletes `ALERTS` too, and the history passes on only the expiry by `retention_days`. A group whose interval is over 61 minutes can get a false `firing` at the start of a range.

Have the ruler note a `Gap` event whenever it leaves out `ALERTS`. Tell spells apart by the value of `ALERTS_FOR_STATE`, and pass on all warnings of the read.

## What has been tried

No fix has been tried yet.

## The test

`TestTheHistoryHasAFiringThatFollowsAnImportedOne` in `test/cluster` shows it. It has the imported spell, and not the alerts over `max_series`.
