# Leads that the tests of 0.4 left

Date: 2027-01-09. Kind: record. Status: current.

Outside tests saw or suspected these, and had no time to repeat them. None has a page in [the bugs](bugs/README.md).

| Part | Lead | Evidence |
|---|---|---|
| Rules | A burst of five seconds over `max_query_series` holds a recorder's readers until someone acts, with notices. 1a1dfa2e left a hole and went on | Run; a cost of T293's fix |
| Rules | Posting `rules/skip` ten times a second keeps a group from its next window | Once |
| Rules | A new aggregate is [passed over](rules-against-prometheus.md#where-the-two-differ) until a recorder that was added up to 16 s after it has begun | 5 seeds of 24 |
| Late data | A sender that uses another node's URL in a failover of 15 s leaves a silent source, which withholds true pages | Once, also in 1a1dfa2e |
| Late data | One write straight to a node holds its tenant, with no timer, while that node is cut off | Twice |
| Late data | `influence.safe` takes a shared `instance` for one sender, if a request within one source fails | Read |
| Late data | A health check that only shakes hands by TLS, in a pause of 2 s, may freeze all watermarks | Read |
| Late data | After a restart, `TidemarkOutageGap` began an hour before its tenant existed | Once |
| Writes | A node with roles answered 503 two seconds after it was ready, since it had yet to learn the time | Once |
| Storage | With periods of 10 s, no block was sealed 130 s after a backfill | Once |
| Writes | An Influx string that is not UTF-8 has its whole line refused | Twice |
| Backups | A standby of 1a1dfa2e, restored into by the new command, takes an earlier restore's rules for later edits, and says so | Twice |
| Rules | `replay --record` before a group's first window leaves series that linger and page. The manual says to wait | Once, with no control |
| Backups | A restore puts back a `max_series` that was raised meanwhile, says so, and exits with 0 | Twice |
| Backups | A second restore reports a later edit of a dashboard that nobody made | Twice |
| Backups | With every disk full, `backup` says nothing for 40 s | Twice |
| Queries | [One hung for 60 s](bugs/a43-a-query-hung-once-for-60-s.md) | Once in about 190 runs, and never since |
| The pager | After a resolution that was answered with 504, a second spell that begins and ends during the failure never pages | Once |
| The UI | An import may drop fields without listing them | Read |

## Not tried

- The core: real cgroup limits, file systems that expose a missing sync of a folder, EIO on removing a file, late deltas without the bucket, clocks that are set back for over an hour, the margin of a backlog's hold, and over 256 unknown tenants. [The last check](promise-check-of-0.4.md) left 24 promises unchecked.
- Clients: real senders on overloaded processors, SMTP's `AUTH LOGIN`, Pyrra, the Go SDK's backoff, a whole Datadog Agent, and gauge histograms of pairs.
- Tools: a deletion's late copy, retention beside a group that owes windows, and rule files that a proxy cuts short.
