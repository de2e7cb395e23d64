# E503: a cluster that is restored from a backup calls its answers complete for the time since

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Unmarked answers

**This bug is open.**

## Known issue

A cluster that is restored from a backup calls its answers complete for the time since. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (silently short)
- **Takes:** plain use of a restore
- **Promise:** "Otherwise the result is explicitly marked incomplete, never silently short" (the brief).
- **Shown:** 2 of 2 runs. Control: 0 of 1.

Five samples are acknowledged before a backup, and five after it. The restored cluster counts five, as complete.

## The cause

It knows that span, since it holds alerts for it, but opens no recovery. A restore from the bucket does. Commit 62f81f8d wrote the difference into `docs/backup.md`.

## The same mistake elsewhere

E191 and E505. A span that a cluster knows it may lack is marked until an operator accepts the loss, however the cluster came by its data.
