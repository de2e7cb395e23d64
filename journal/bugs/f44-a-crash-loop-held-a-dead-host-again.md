# F44: one node in a crash loop held a dead host's page again

Area: Late data

The fix of [F43](f43-a-second-restart-ended-a-run.md) brought back a part of [F18](f18-a-host-that-died-with-a-node-never-paged.md). It was never in a release.

## How it showed

A second reader played crash loops on a fake clock. One node failed every 30 s, no other node failed, and a host died as that began. At every third failure the leader did not learn at once that the process had ended, because the node hung first or was back too soon.
The host was still awaited after half an hour. Without the fix of F43 it was given up.

## The cause

A node's second end in a row stops a run only if the leader has seen both ends. That used to be final. The fix of F43 let any later loss go on with the run, though it was meant for the loss of another node. So each end that went unseen undid the stop.

## The fix

Only the loss of another address goes on with such a run (`State.lastSilentSince`). One node's failures alone are judged as at version 7.

## The tests

`TestACrashLoopHoldsNoDeadHostThoughSomeOfItsEndsGoUnseen` fails without the fix, in both of its cases. The tests of F43 pass unchanged. The simulation of alerts passed with 120 seeds, and so did its `crash-loop`. No real crash loop was played.

## What it cost

A part of [F43](f43-a-second-restart-ended-a-run.md#what-is-left) is open again, as it is at version 7: a node that restarts twice and is then cut off ends a run.

## What failed first

Nothing.

## How it was attacked

A second reader played the same histories on a fake clock under three rules: that from before F43, its first fix, and this one. They found the cost above. The fix is kept, because that false page is rare and no new one, while F44 was new.
In 200 random histories of stops, kills, hangs and cuts, this rule never gave a sender up sooner than the one from before F43. In the 50 with only one failing node, the two gave the same watermark at every second.
A loop in which every end goes unseen holds a dead host under all three rules, which is [F45](f45-a-crash-loop-whose-ends-go-unseen.md).
