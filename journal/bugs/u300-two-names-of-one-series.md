# U300: two different metrics became one series under default settings

Area: Queries, the UI and the commands

**Fixed.**

## How it showed

Line protocol's `disk io_time` and `disk_io time` are both `disk_io_time`. OTLP's histogram `jobs` and its counter `jobs_count` both write `jobs_count`. On a real node, two such counters that each rose by one a second had a rate of 511, with 2xx and no warning.

## The cause

Joining names with `_` is not one-to-one, and nothing compared the streams that met in a series.

## The fix

[A series has one writer](../one-writer.md). A stream's variant has the length of its measurement, or its metric's type and unit. One of the two gets 400 with `conflicting_senders`, and answers warn.

The cases `field`, `suffix` and `unit` of `TestWritersThatRunAtOnceAreRefusedAndAnswersWarn` in `internal/intake` show it.
