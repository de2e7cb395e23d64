# G101: a node that wakes from a pause names series, and drops exemplars, by settings that have been changed

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page, wrong answer, lost data (exemplars)
- **Takes:** an ordinary fault: one node of three is paused or cut off for a few seconds while a setting is changed, and gets a write afterwards
- **Promise:** "a sender's next sample ends its former series, so no sum doubles" (docs/sending.md; S25); an acknowledged exemplar is served (S10, G4); a pause may cost time, never a right answer (B15); an acknowledged change is in force (O10)
- **Shown:** 2 of 2 runs, with all three effects, and many times by chance under pauses and cuts of 1 to 14 s (seeds 710301, 710402). The control, where the node has woken first: 0 of 2

A node is paused. `influx_bucket_label` is turned on, with 200. The sender's next sample goes to a healthy node, which begins the new series and ends the old one. The one after that goes to the paused node, which wakes and stores it, with 204, under the **old** name.

Both series are now live until the sender's next sample. `sum(x_v)` is 2 for that span, for good, in complete answers, and `sum(x_v) > 1` pages.

Likewise `exemplar_bytes` is raised from 0, with 200. A later write to the woken node gets 204, and its exemplar is dropped.

The same node also refuses queries by a `blocked_queries` or `max_query_series` that has been lifted, with 400 and 422. That was seen in the record, and is not in the script.

## The cause

From reading. `boundBy` (`internal/api/adminapi/tenants.go`) binds only the lateness, the horizon, `ha_replica_label` and `exemplar_bytes`. The other settings that name series are not bound, and no leader checks by which revision an intake has named them. With `ha_replica_label` the woken node's write was rightly not acknowledged.
`exemplar_bytes` is bound to the partition's leader, but the intake's own copy decides what is sent (`internal/partition/exemplars/service.go:66`), and with 0 that is nothing.

## The same mistake elsewhere

`otlp_*` and `datadog_normalize_names`. `confirm_seconds` and `patience_seconds` are not bound either, though a leader that is split from the catalog would page falsely by their old values, as by an old lateness. A node that stays split from the catalog misnames series for as long as that lasts.

## What has been fixed

From cluster version 12, a batch's stamp has a hash of every setting that names series, and of `exemplar_bytes`, where it had one of `ha_replica_label`. A change of any of them is done only once the tenant's partitions have it, and their leaders then answer 503 to an intake that has not. `TestAnIntakeThatHasMissedAChangeOfNamingStoresNothingByTheOldOne` in `internal/intake` shows it.

A request with exemplars and no samples reaches no leader that could check it, so it now sends one an empty batch first. That costs it a commit. Having the intake confirm its settings instead would stop such a tenant's writes whenever the catalog is down. The test is `TestExemplarsAloneAreNotDroppedByALimitThatHasBeenRaised`.

A query that meets a limit or a block asks the catalog once, and runs again if its tenant has changed. Without a catalog the refusal stands. The tests are `TestNoQueryIsRefusedByALimitThatHasBeenLifted` in `internal/query` and `TestNoQueryMeetsABlockThatHasBeenLifted` in `internal/api/insight`.

`confirm_seconds` and `patience_seconds` are bound as the lateness is.
