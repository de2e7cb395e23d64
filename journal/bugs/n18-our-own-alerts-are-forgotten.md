# N18: Tidemark's own alerts resolved early, outlived their cause, and paged twice

Area: Rules and the pager

## How it showed

After an outage of an hour, `TidemarkRuleSetAside` resolved. If the cause ended while all nodes restarted, it and `TidemarkAlertsDelayed` fired for another hour. The latter paged again when its pager's partition lost its majority.

## The cause

These alerts were only in the nodes' memory, so each had a short life. The pager that runs without a log knew nothing of what the usual one had sent.

## The fix

Whenever the log works, a partition's leader notes such an alert in the rule state, and forgets it once the resolution is taken. A leader that finds one there checks it, and resolves it if it is over. An alert that is in a log lives for six hours, as a rule's does. We did not make them pages, because they must be sent when no log works, and by any node.

The pager without a log starts from what the local replica's records say of the alert.

## The tests

`TestOurOwnAlertOutlastsAnOutageAsARulesDoes` and `TestOurOwnAlertIsResolvedAfterARestart`, in `internal/ruler`, are two of the cases that showed the bug. Both failed on the code from before the fix. `TestAPagerWithoutALogDoesNotPageAgainForWhatTheUsualOneHas`, in `internal/pager`, covers the third part. Its case on three real nodes takes eight minutes, so it is not among the tests. It paged twice before the fix, and once after.

## What it cost

A new operation and a new list in the rule state, at cluster version 3. An alert that is raised while no log works still has its short life, and can still page twice if the node that routes it has no replica of the pager's partition.

## What failed first

A restarted node went by its partitions' clocks, which had stood still, found no delay, and resolved an alert that still held. It now uses its own clock while theirs stand still.

## How it was attacked

`TestOurOwnAlertsGoOnAfterARestartIfTheirCauseDoes` found that.

A second reader ran the two cases in the process again, and the one on three real nodes, and all passed. The test that stands for the last covers the pager alone, and not the loss of a real majority. No other restarts were tried.
