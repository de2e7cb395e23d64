# N18: Tidemark's own alerts resolve early, outlive their cause, and page twice

**This bug is open.**

## How it shows

After an outage of an hour, `TidemarkRuleSetAside` resolves. If the cause ends while all nodes restart, it and `TidemarkAlertsDelayed` fire for another hour. The latter pages again when the pager's partition loses its majority.

## The cause

These alerts are kept only in the memory of the nodes, so each has a lifetime of an hour. The pager that runs without a log knows nothing of what the usual one has sent.

## The tests

`TestOurOwnAlertOutlastsAnOutageAsARulesDoes` and `TestOurOwnAlertIsResolvedAfterARestart`, in `internal/ruler`.

## What is planned

Keep them in the rule state whenever the log works, and start the pager without a log from the local replica's records.
