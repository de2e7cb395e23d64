# E342: `apply` leaves out the templates that `alertmanager.yml` names, and nobody is paged

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** plain use: template files that do not end in `.tmpl`
- **Promise:** "It checks every file first, and changes nothing if one is at fault" (docs/as-code.md). "Your `alertmanager.yml` can move in too" (docs/moving-from-prometheus.md).
- **Shown:** 3 of 3 runs. The control, with `.tmpl`, passed 1 of 1.

A folder has `alertmanager.yml` with `templates: ['*.tpl']`, and `people.tpl`, which defines the address of a mail. Alertmanager pages payments@example.org.

`tidemark apply` prints `created pager` and exits with 0, as does `diff`. The manual does say that other kinds of file are ignored. But the stored configuration now calls a template that does not exist, and Tidemark has already met that error in its trial, and kept quiet. The first real alert pages nobody, and only then does `tidemark pager` show `template "duty" not defined`.

## The cause

`folder.add` in internal/cli/folder.go goes by the ending alone. The check that should catch it is off: `firstUnmatched` in internal/notify/pager/amconfig/config.go takes any pattern with `*` and without `/` as matched, so `blameConfiguration` in receiver/child.go passes the error over.

## The fix

`apply` and `pager apply` both send the files that `templates` names. Neither reads outside the configuration's folder, or a pull request could have CI post any of its files.

The node walks the parsed templates, and refuses a call of an undefined one in any branch that a setting can reach. A restore is exempt, since earlier releases have stored such configurations.

## The test

`TestBothCommandsSendTheTemplatesThatAPagerNames` and `TestACallOfAnUndefinedTemplateIsFoundInAnyBranch`. The run above now passes.
