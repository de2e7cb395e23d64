# E341: templates override each other by their files' names, so a page goes to the wrong people

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** plain use: two template files define one name
- **Promise:** "Your `alertmanager.yml` can move in too" (docs/moving-from-prometheus.md). "Routes, grouping, inhibition and time intervals work as in Alertmanager, but for the listed differences" (PROMISES.md, P8).
- **Shown:** 3 of 3 runs. The control, whose second file is called `team.tmpl`, passed 1 of 1.

With `templates: [shared.tmpl, payments.tmpl]`, the shared file defines who is on duty, and the team's file overrides that. In Alertmanager the later file wins, and the mail goes to payments@example.org.

In Tidemark it goes to front-desk@example.org, because `shared` sorts after `payments`. `apply` says nothing, and `tidemark pager` says "notified". The same would hold for a channel, a routing key, a severity or the text.

## The cause

`parseTemplates` in internal/notify/pager/receiver/child.go parses all of `template_files` in the order of their names. The list `templates` is read only for a hint in one error.

## The fix

The files are loaded in the order of `templates`. One that the list does not name is still loaded, since stored configurations rely on that, but first, so it overrides no listed file.

Where the list has several folders, the commands send each file's name with its folder. If a posted name could be in several of them, and two files define one template differently, the configuration is refused.

## The test

`TestTheListOfTemplatesDecidesWhichDefinitionCounts`. The run above now passes.
