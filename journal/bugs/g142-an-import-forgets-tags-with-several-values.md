# G142: after an export and an import, a Datadog tag with several values no longer matches

Area: Storage, backups and imports

Harm: Wrong answers

Cause: Tools

**This bug is open.**

## Known issue

After an export and an import, a Datadog tag with several values no longer matches. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (and lost or false pages, for rules with such a matcher)
- **Takes:** plain use: move a Datadog tenant by `export` and `import`, or by `import` of another cluster's remote read
- **Promise:** "A matcher tries the whole and each value, so `role="db"` selects it and `role!="db"` does not" (docs/agents.md; S24). Import and export copy everything but exemplars and metadata (D19).
- **Shown:** 3 of 3 runs. Control (backup and restore): 0 of 1.

Host a has the tags `role:db` and `role:web`, and host b has `role:db`. Both commands exit with 0. In the new cluster, complete answers give `count(cpu.load{role="db"})` as 1 for 2, `role="web"` nothing, and `role!="db"` 1 for none. By reading, that lasts until a live Datadog request repeats that very key, so for good if the key is only in the history or the tenant is an archive.

## The cause

Sure. The meaning is in the catalog's `TagKeys.Repeated`, which an export does not carry. `Intake.noteImported` in `internal/intake/hosttags.go` learns keys only from `datadog_host_info`, so host tags with several values do work.

## The same mistake elsewhere

By reading, an export also leaves behind the tenant's other notes: `Samplings` (so `increase` of a record that sampled deltas answers, wrongly, where it got 422), `Rejections` and `FormerRules` (so short history has no `rejected:` or `expired:` warning).

Fix: write the notes beside the blocks, and have `import` post them as `restoreNotes` does.
