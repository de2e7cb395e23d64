# G145: after an outage, a backlog's ended pods fill a series budget, and both the backlog and the running pods are rejected

Area: Tenants, strangers and overload

## How it showed

A test of the unchanged programs of f5a61808 found it. A job replaced its 150 pods every ten minutes, under a budget of 1,000. After an outage of 90 minutes, the last 30 minutes of its backlog got 400, and so did its running pods.

## The cause

A series is active for 20 minutes after it was last written to. A backlog brings hours of series within seconds, so pods that never ran together filled the limit together.

## The fix

A new series is judged without those that came late, and had ended 15 to 20 minutes before its own samples. That holds for admitting it and for confirming a 400, under all three limits. A backlog has accounts of its own for each five minutes.

| Option | Outcome |
|---|---|
| Take late series for history, as backfill's | It changes what applying an entry does, and which senders are awaited. Lost on paper |
| Answer 503 while ended series fill the limit | Nothing is lost, but the sender is stuck for 20 minutes for each limit's worth |
| Judge by the present, and not by the samples' time | A sender that has long been stuck behind its burst would have only ended series. `tenant reject` could then not free it |
| Judge by the samples' time | Chosen |

Ended series take memory all the same, so `max_series` lets off at most as many again, and answers 503 beyond that. Finding them takes a pass over the partition's series, which is repeated only once a minute while their number stays the same.

## The tests

`TestABacklogIsJudgedByTheSeriesOfItsOwnTime` in `internal/intake`. It also checks that a late burst is still rejected.
