# U310: a restart was taken for a second writer

Area: Queries, the UI and the commands

**Fixed.** No release had it.

## How it showed

In a tenant that promotes only some attributes, a process sent through two gateways that add different ones. After it restarted, every second request got 400 with `conflicting_senders`, for good. So did a summary without any restart, and a crash loop whose process IDs came back.

## The cause

One fall of a counter at a switch, or a variant's return, was taken as proof of two writers. A summary's quantiles were judged as counters.

## The fix

The leader [gets each point's start time](../one-writer.md#what-a-second-tester-found), and a writer that has restarted is new to its series. Quantiles are gauges. The tests are in `internal/intake/writers_restarts_test.go`.
