# How does a team find what costs it?

Date: 2027-01-08. Status: current.

**Decision.** Each node remembers in memory the queries that it coordinates, and an endpoint asks all nodes. `retention_rules` are ordinary deletions, made for the team.

## The problem

A query that ran for 15 s to its timeout left no log line, and no list or metric that its tenant could see. Nobody could say which metrics were unused. Keeping one for less time took a cron job with `delete --end`, which knew nothing of rules.

## Queries

One ring of recent queries would be enough for a small cluster. At a thousand queries a second it would cover twenty seconds, and the one slow query would be gone. So there are two rings, one for those under 100 ms and one for the rest. A table for each tenant would be fairer, but 30,000 of them need over a gigabyte.

A block that the operator has set must hold against the team, so `blocked_queries` has two layers, [as limits have](self-service.md).

## Unused metrics

Uses are counted where the engine hands out its tasks. Parsing each query a second time was the alternative. A selector counts even if it finds nothing, since a metric that exists only during failures is not unused.

The counts are not stored, so a restart forgets that node's, and the answer says since when it is whole. Storing them would be a log entry for each tenant that queries, for ever. Rules and dashboards are read afresh for each answer, so the count matters only for queries from outside.

## Retention by selector

| Option | Verdict |
|---|---|
| Hide the points at each read, and drop them as blocks merge | Exact to the millisecond. But every scan would match selectors, and the compactor would have to know how far the rules have come. Not built. |
| Delete them now and then | Kept. Deletions already reach replicas, caches, the bucket and recoveries. Points linger for an eighth of their time, so that a rule rewrites files only eight times in its retention. |

A rule group that reads any of a selector's series holds back the deletion of all of them. Splitting the selector would save more, at the risk of a wrong split in the one place that destroys data.
