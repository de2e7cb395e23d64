# E433: a remote read that a retention rule has cut short has no warning

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (short, without the promised warning)
- **Takes:** plain use of `retention_rules`
- **Promise:** "Answers that reach further back have the warning `expired:`, even after the retention rule is removed" (docs/teams.md; T6). "A remote read has `expired:` and `rejected:` in the header `X-Tidemark-Warning`" (docs/querying.md).
- **Shown:** 3 of 3 runs. The control, with `retention_days`: 0 of 1.

A rule keeps `debug_x` for 24 hours, and deletes 288 of its 431 samples. A query over three days warns `expired:`. A remote read of the same range gets 200 and no header, both as samples and streamed. If `retention_days=1` cuts the same samples, both have the header.

`tidemark export --start` over that range exits with 0 and says nothing of it, in both cases.

## The cause

`retention.Warner`'s text travels as `Coverage.Notice`. `warnInHeaders` in internal/api/promapi/read.go sends only `ExpiredUntil` and `Rejection`. No client in the tree reads the header. Sure.

## The same mistake elsewhere

By reading, the warning of a former, shorter `retention_days` is lost in the same way, though querying.md lists it under `expired:`. So is the notice that a token's selector leaves out series, and `Exemplars` never calls `noteSelection`. `Notice` is one string, so those two notices also overwrite each other. Give `Coverage` one list of warnings, which JSON and the header both print, and have `export` show it.

## The fix

The header has the same warnings as a JSON answer, by the same function. Notices add up, and no longer replace each other. `export` and `import` print the first warning of each kind.

## The test

`TestARemoteReadHasItsWarningsInHeaders`.
