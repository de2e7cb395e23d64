# G142: after an export and an import, a Datadog tag with several values no longer matches

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (and lost or false pages, for rules with such a matcher)
- **Takes:** plain use: move a Datadog tenant by `export` and `import`, or by `import` of another cluster's remote read
- **Promise:** "A matcher tries the whole and each value, so `role="db"` selects it and `role!="db"` does not" (docs/agents.md; S24). Import and export copy everything but exemplars and metadata (D19).
- **Shown:** 3 of 3 runs. Control (backup and restore): 0 of 1.

Host a has the tags `role:db` and `role:web`, and host b has `role:db`. Both commands exit with 0. In the new cluster, complete answers give `count(cpu.load{role="db"})` as 1 for 2, `role="web"` nothing, and `role!="db"` 1 for none. By reading, that lasts until a live Datadog request repeats that very key, so for good if the key is only in the history or the tenant is an archive.

## The cause

The meaning is in the catalog's `TagKeys.Repeated`, which an export did not carry. Neither did it carry the notes behind the warnings `rejected:` and `expired:`, or the records that sampled deltas.

## The fix

`GET /api/v1/notes` gives those. An export writes them beside its blocks, and an import reads them there, or asks a source that is Tidemark. It posts them before the samples.

The keys need only the `write` scope, since any sender could have caused them. The other notes can make queries fail for good, so they go by the administrator's route, and an import without that token says so and exits with 3.

A source's token that has a selector may not read the notes, so its import has none.

## The test

`TestACopyOfATenantKnowsWhichOfItsTagsHaveSeveralValues` and `TestACopyOfATenantKeepsItsWarnings` in `test/cluster`.
