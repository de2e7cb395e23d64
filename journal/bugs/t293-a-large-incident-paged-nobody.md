# T293: when 15,000 pods breached a rule together, it sent no page and no notice

Area: Rules and the pager

An outside test under stress found it, on a real process.

## How it showed

A rule had one alert for each pod, with a summary, a description and two links. When 7,500 pods failed, Alertmanager got 7,500 alerts. When 15,000 did, it got nothing. The only trace was the rule's `lastError`.

## The cause

At 8 MiB of labels and annotations the rule failed, and dropped every alert that it had made. The limit on a group's changes in one window, `max_query_series` and `max_query_points` failed a rule as silently, and a recording rule left a hole.

The rule that was broken: **no limit of ours drops an alert in silence.**

## The fix

`internal/ruler/rules/overlimit.go` says what happens at any such limit.

- An alerting rule keeps its existing alerts, and starts as many new ones as fit. Annotations are expanded only while there is room.
- A change that is too large for its window's entry is cut down, and the rest is still news in the next window. New values give way first. Each rule leaves some room for those after it.
- A recording rule owes its window, as one that costs too much does.
- `TidemarkRuleOverLimit` names the rule, the limit and the number of alerts. A rule that has used its share of `max_alert_state_bytes` raises it too.

A notice that went only by the rule's present error would miss the windows that a group passes in a moment after a hold. So the leader keeps it up for six minutes.

Raising the limit would only have moved the cliff.

## The tests

The three in `internal/ruler/overlimit_test.go` fail without the fix.

## What it cost

A recording rule that is over a query limit now holds its readers until the limit is raised, the rule is corrected or its windows are skipped. Before, they went on and saw a hole.
A leader that dies within five seconds of such a window may not send the notice, if the next window fits. During a hold, a rule whose result is too large waits for its group.
