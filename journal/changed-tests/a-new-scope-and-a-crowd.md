# A new scope, and the first runs of `team` and the crowd

Three runs of [the promise check](../promise-check-with-sweeps.md) failed by mistakes of the second checker.

| Run | What was wrong | Now |
|---|---|---|
| `guards` 1100045 | It stopped at the first route with the scope `manage`, which it did not know | It tries those routes too. Each token that must be refused, for want of another scope or as a stranger's, now has `manage` as well |
| `team` 1100010 | The new story left its team's writes out of the record, so the judge found 240 points of usage where none seemed to have been sent | They are recorded, and judged like all others. The series that the team drops is left out, so it may not count |
| `real-rolling --crowd` 1100006 | No request was swept. With 365 of its 500 connections in use, HAProxy opened a new one to a node for every request | With `--crowd` it may have 4,000. Other runs keep 500. The demand for sweeps stays |

The last run also had late pages. Those were [Tidemark's fault](../bugs/f1080-a-short-pause-holds-a-tenant-for-a-horizon.md), and their limit stays. No assertion was removed or loosened.

Second reading: none yet.
