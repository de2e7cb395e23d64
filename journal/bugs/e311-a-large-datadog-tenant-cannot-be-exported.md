# E311: a Datadog metric with more series than `max_query_series` cannot be exported

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other
- **Takes:** plain use, with one metric over the tenant's `max_query_series`
- **Promise:** "An import or export copies every point" (D19). "`export` copies more series than one query may read" (`CHANGELOG.md`, 0.4.0).
- **Shown:** 3 of 3 runs, with each of two limits. Control (no host tags): 0 of 1.

Six hosts announce the tag `env`. One metric has 120 series, and the limit is 70. `tidemark export` exits with 1: "copy fewer series at a time with --match, since their labels cannot be listed". It adds that the same command carries on from there, but the next run meets the same limit. The same series without host tags are exported whole.

Nothing is lost in silence. The way round is to export host by host with `--match`, and the announcements apart.

## The cause

`splitBySeries` cut a part by the first label that had several values, which could be a host's tag. A matcher on such a tag is applied after the series have been selected, so neither half was smaller. Had the cut succeeded, those hours' series would have had the tag as a label.

## The fix

A copy learns the source's tag keys from its notes (G142), and cuts by no such label. A parameter that turns the join off would also have changed what the user's own `--match` means.

## The test

`TestAnExportIsNotCutByAHostsTag` in `test/cluster`.
