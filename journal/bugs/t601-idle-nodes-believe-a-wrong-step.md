# T601: nodes without senders believe a wrong step of the clocks, outvote the node that has senders, and page

Area: Clocks

## How it showed

An outside test of the core under faults found it. Shown: 3 of 3 runs on real processes; the control, with a sender at each node, passed 2 of 2. It takes 15 minutes. The tester's harness gives each unchanged process a clock of its own, and needs gcc.

1. Three senders with the true time write to one of three nodes, once a minute.
2. All three nodes' clocks jump an hour ahead. Every request contradicts that, and for ten minutes nothing moves.
3. Then the whole cluster takes the wrong time. From about 614 s, `up` is empty and `"complete": true`.
4. At 741 s, `absent_over_time(up[5m])` pages. No scrape was missed or refused.

A sender that wrote each second got the empty answers, but no page in 800 s, since it passed for a backlog. With a step *back* of an hour (one run), writes got 503 from ten minutes on until the run ended, and all nodes stayed ready.

The fine print says that a node without senders "follows one that has some, or else waits for 10 minutes". Here one has some, and it ends up following the others. A33 is about nodes that *start* with a wrong clock.

## The cause

`steadyClock.follow` in internal/heartbeat/clock.go believes a step after `stepTrialAlone`, and only the node's own senders restart that wait. `isSeconded` (K6) passes on other intakes' senders when they confirm a step, but never when they contradict it. `agreement.decide` then counts two voices against one, whatever their `senders` say. And `believed := outvoted` makes the busy node adopt the step that it had evidence against.

## The fix

The rule that was broken: [no vote of clocks leaps against the senders](../who-votes-on-the-date.md).

An intake that is half way to believing a step asks the other intakes. If one keeps the same time, and its senders have contradicted the step or agree with its unstepped clock, the ten minutes begin again. The answer of `heartbeat.time` already said both, so nodes of 1a1dfa2e can be asked too.
Should most nodes take the step all the same, as when an agent on their machine shares it, the cluster follows them. A defence against that [was undone](t1220-one-slow-node-shuts-out-two-right-ones.md).

## The tests

`TestNoClocksOutvoteTheSenders` plays random roles, clocks and senders against the true time. `TestACorrectionOfMostClocksIsFollowed` is the other side. The tester's script passes.

## What it cost

An idle intake whose clock has been stepped makes a call to each intake every five minutes, or every 5 s in the last five minutes before it believes the step. It now stays ready, on the old time, where it used to believe the step and be outvoted.
