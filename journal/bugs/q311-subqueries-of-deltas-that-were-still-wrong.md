# Q311: some subqueries of deltas were still wrong in silence

Area: Checking the fixes

## How it showed

`increase(last_over_time(d[1m])[5m:1m])` gave 0 for a true 66. `increase(label_replace(d, "m", "$1", "__name__", "(.*)")[5m:1m])` gave 66, but without the label `m`.

## The cause

The [search for deltas](../subqueries-of-deltas.md) stopped at every range function, though some only pick one point. And a function that is moved inside the subquery drops the metric's name before the rest can read it.

## The fix

Both now fail with the message that says what to write instead. That covers `first_`, `last_`, `min_` and `max_over_time`, and `__name__` in `by`, `on`, `label_replace` and `label_join`. `TestASubqueryOfDeltasIsAddedUp` has six such cases, which failed without the fix.
