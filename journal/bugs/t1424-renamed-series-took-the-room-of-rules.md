# T1424: a host's renamed series took the room of rules

Area: Tenants, strangers and overload

An outside test of the fixes to the intake found it.

## How it showed

Two changes of a Datadog host's tags took a tenant to twice `max_series`. A recording rule then owed its window, and a breach had not paged after 100 s. No release had it.

## The cause

A fix of [T1184](t1184-a-change-of-host-tags-doubled-sums.md) let renamed series into the room that is kept for rules.

## The fix

That part of fcf45d82 is undone, so a change of tags needs room for both sets of series again.

## The tests

`TestChangesOfTagsStayWithinMaxSeriesAndDoubleNoPartOfAMetric` in `test/cluster`.
