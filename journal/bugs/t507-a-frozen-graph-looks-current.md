# T507: a graph from a paused node looks current

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI paused Explore's node for a minute. The graph kept its green "Complete".

## The cause

A value was shown as old only once a call had failed, and a query has five minutes.

## The rule, and the fix

`useLive` marks a value as old once its refresh is overdue: after twice the last call's time, but 10 seconds at least and 30 at most. A shorter timeout would have ended heavy queries.

## The cost

A query that always takes over 30 seconds is marked during each refresh.

## The test

`TestAGraphSaysThatItIsOldWhileItsNodeIsPaused`.
