# C57: `verify` took a rightful wait in a long run of restarts for a broken promise

Area: Tenants, strangers and overload

The fault was in the test. Tracing it also showed a bug in Tidemark, [F43](f43-a-second-restart-ended-a-run.md), which had made these pages come too soon.

## How it showed

`tidemark-lab verify --scenario upgrade --speed 1 --bucket --block-duration 2s --delete --seed 6811`, from a build of version 7, broke promise 5 in four runs of four. Six or seven windows were up to 196 s late, where the check `disturbed` allows 137 s. One of the runs was on 755861b2.
CI plays that scenario five times as fast, and there this check is not made.

## The cause

The scenario restarts a node nine times between 109 s and 239 s. Meanwhile some of its hosts die for a while, without stale markers. In the run that was played to its end, the late windows were those of four tenants:

| Tenant | A host was silent | The slowest window was late by |
|---|---|---|
| 4 | From 158 s to 278 s | 150 s |
| 8 | From 92 s to 227 s | 170 s |
| 10 | From 97 s to 262 s | 196 s |
| 11 | From 63 s to 243 s | 171 s |

Each of these hosts stopped in the minute before a restart, and was silent through the later ones. No window of the other eight tenants was over 126 s late. The rule that is measured counts the points of a whole rack, so it needs that host. Pages about one host whose points had arrived took 16 s throughout.

To the cluster, such a host is the same as a live one whose every try meets a node that is restarting. No node is there to note those tries. To give up after a fixed time would page for the live one, which is [F14](f14-failure-at-every-try.md), and which the brief forbids.
So the wait goes on until no node has restarted for a horizon, as [the documents say](../../docs/operating.md#rolling-restarts). Promise G17 is about writes, and none failed. The one horizon of R16 is for one failure, and the wait did end by itself.

The check allowed a horizon and one evaluation, however long the restarts went on.

## The fix

If a host of the tenant stopped with a restart that began before the window was due, that time counts from the last restart in a row that found the host silent (`lab/verify/check/restarts.go`). The checker knows from its own world when a host is dead, and does not take Tidemark's word.
All other windows have the old limit. The change is [on the list](../changed-fault-tests.md#a-host-that-is-silent-through-a-run-of-restarts) for a second reader.

## The tests

`longRestarts` has seven forged records. One is just within the new limit. The others must still fail: one is 2 s later, and in the rest the host is back, had stopped long before, stopped only afterwards or with an earlier run, or a horizon has passed between two restarts.

Two of the failed records were judged again, and the new check finds nothing in them. One is that of a whole run, which kept every other promise.
The same command was then played once more with the new check, and kept every promise. Its slowest window was 197 s late.

## What it cost

Nothing in Tidemark. An operator who wants quicker aggregates during an upgrade leaves a pause of two minutes after every few nodes.

## What failed first

At first a host that had stopped with any earlier restart, however long ago, excused its tenant in every later run of restarts. Now it must have stopped with a restart of the same run.

## How it was attacked

A second reader found that, and tightened the check. [Their verdict](../changed-fault-tests.md#a-host-that-is-silent-through-a-run-of-restarts) is that the old limit was wrong for these windows. Another reader agrees with the tightening, and played no real run.
