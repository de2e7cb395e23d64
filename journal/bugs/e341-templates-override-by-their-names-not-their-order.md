# E341: templates override each other by their files' names, so a page goes to the wrong people

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open.**

## Known issue

Templates override each other by their files' names, so a page goes to the wrong people. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** plain use: two template files define one name
- **Promise:** "Your `alertmanager.yml` can move in too" (docs/moving-from-prometheus.md). "Routes, grouping, inhibition and time intervals work as in Alertmanager, but for the listed differences" (PROMISES.md, P8).
- **Shown:** 3 of 3 runs. The control, whose second file is called `team.tmpl`, passed 1 of 1.

With `templates: [shared.tmpl, payments.tmpl]`, the shared file defines who is on duty, and the team's file overrides that. In Alertmanager the later file wins, and the mail goes to payments@example.org.

In Tidemark it goes to front-desk@example.org, because `shared` sorts after `payments`. `apply` says nothing, and `tidemark pager` says "notified". The same would hold for a channel, a routing key, a severity or the text.

## The cause

`parseTemplates` in internal/notify/pager/receiver/child.go parses all of `template_files` in the order of their names. The list `templates` is read only for a hint in one error. Sure.

## The same mistake elsewhere

A file that the list does not name is loaded too, so a retired `z-old.tmpl` in the folder overrides the present one (by reading). E342 is the reverse: a file that the list names is left out.

Let the list decide which files are loaded, and in which order. `apply` must then keep enough of each path to tell `shared/*.tmpl` from `local/*.tmpl`. Where the list cannot decide, refuse a name that two files define.
