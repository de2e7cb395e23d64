# G145: after an outage, a backlog's ended pods fill a series budget, and both the backlog and the running pods are rejected

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Guesses at intake

**This bug is open.**

## Known issue

After an outage, a backlog's ended pods fill a series budget, and both the backlog and the running pods are rejected. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost data
- **Takes:** an ordinary fault: an outage of an hour or so, in a tenant with churn that has a series budget or has run `tenant reject`
- **Promise:** A fault "may cost time, but never a right answer" (B15); good samples never get 4xx (S2). "A series is active from its first sample until 20 to 25 minutes after its last" (docs/limits.md); only a full budget refuses (T7). The samples would all have fitted on time. The manual does not say that it means their arrival.
- **Shown:** 4 of 4 runs, and once with pauses of 25 s. Control (the same requests marked as backfill): 0 of 1. The on-time history takes 90 minutes, and was not run.

A job has 150 pods, which are replaced every ten minutes, so 600 series at most are active under a budget of 1,000. After a 90 minute outage its agent sends the backlog in order. The last 30 minutes get 400, and 3,500 of 13,500 samples are lost. A current sample of a running pod then gets 400 too, and `tidemark budgets` shows 100%. By reading that lasts 20 minutes, in which no alert can fire for those pods.

The same happens with `max_series` and `tenant reject`. Without `reject`, by reading, the sender is stuck for those 20 minutes.

## The cause

Fairly sure. A series falls idle by the time at which it was last written to, and only backfill makes *history* (`WritesHistory` in `internal/shard/backfill.go` needs `model.HistoryTag`). A real agent cannot mark its backlog so.

Fix: take a live series whose newest point is over `HistoryAge` old for history too, or answer 503 while ended series fill the limit.
