# E311: a Datadog metric with more series than `max_query_series` cannot be exported

Area: Storage, backups and imports

**This bug is open.**

## Known issue

A Datadog metric with more series than `max_query_series` cannot be exported. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other
- **Takes:** plain use, with one metric over the tenant's `max_query_series`
- **Promise:** "An import or export copies every point" (D19). "`export` copies more series than one query may read" (`CHANGELOG.md`, 0.4.0).
- **Shown:** 3 of 3 runs, with each of two limits. Control (no host tags): 0 of 1.

Six hosts announce the tag `env`. One metric has 120 series, and the limit is 70. `tidemark export` exits with 1: "copy fewer series at a time with --match, since their labels cannot be listed". It adds that the same command carries on from there, but the next run meets the same limit. The same series without host tags are exported whole.

Nothing is lost in silence. The way round is to export host by host with `--match`, and the announcements apart.

## The cause

Fairly sure. `splitBySeries` in `internal/transfer/split.go` cuts a part by the first label that has several values. The list of labels now has the keys of host tags, and `env` comes before `host`. A matcher on a host tag is applied after the series have been selected, so neither half is smaller. The next listing has that matcher too, reads the series, and gets 422.

## The same mistake elsewhere

By reading, `import` from another cluster's remote read cuts in the same way. And if such a cut did succeed, those hours' series would be exported with the tag as a label, and the other hours' without it.

Fix: cut only by stored labels, with a parameter that turns the join off for the listings and reads of a copy.
