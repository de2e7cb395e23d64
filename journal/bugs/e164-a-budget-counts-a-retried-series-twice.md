# E164: a series budget that is not full rejects series that were told to try again

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Guesses at intake

**This bug is open.**

## Known issue

A series budget that is not full rejects series that were told to try again. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** plain use: a budget, and a 503 from `max_new_series_per_second`
- **Promise:** "Once a value is full, its new series get 400" (docs/teams.md). "A refused write can be retried. Under overload, at a tenant's limit ... a write gets 503" (docs/guarantees.md).
- **Shown:** 3 of 3 runs. The control, in which no request is throttled, passed 1 of 1.

A job has two hosts of 500 series, and a budget of 1,200. Another job has just used up the tenant's burst of new series, whose rate is 100 a second. The first host gets 503 and backs off. The second is stored. The first one's retry, after 13 s, gets 400: the budget "has no room for more". The job has 702 series of its 1,200, and 298 samples are lost.

It needs no backing off. With 30 hosts of 100 series that start within 9 s and retry every 2 s, as `Retry-After` says, a budget of 3,300 rejected at 2,950 series, and one of 3,100 at 2,896 (2 of 10 trials).

By the code, the error can reach ten seconds of the rate.

## The cause

`newSeries` in internal/intake/limits/rejected.go takes room in the pools before the rate and `max_series` are asked, and never gives it back. `rotate` in containment/cap.go forgets the series after two periods. `correct` keeps it in the estimate all the same, since it counts other recent series twice. The retry then takes room again. Sure.

## The same mistake elsewhere

`max_series_per_metric` shares the code, and a 503 for `max_series` or memory leaves the same remainder. Answer 400 only if the count itself is at the limit, and 503 if only the estimate is.
