# T1423: a change of a host's tags that met a limit doubled part of a sum

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it.

## How it showed

60 of a metric's 70 renamed series were let in, and its sum was 130.

## The cause

If a limit kept out any new series of a metric, all of its former ones went on.

## The fix

A former series goes on only if its own successor was kept out.

## The tests

`TestChangesOfTagsStayWithinMaxSeriesAndDoubleNoPartOfAMetric` in `test/cluster`.
