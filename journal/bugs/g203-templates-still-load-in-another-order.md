# G203: two layouts of templates still paged other people than Alertmanager does

Area: Rules and the pager

## How it showed

An outside test of the fix of E341 found it, beside a real Alertmanager. With `[../company/*.tmpl, templates/*.tmpl]` and a `common.tmpl` in each, the team's was left out. With `[templates/*/*.tmpl]`, the files were loaded by their own names.

## The cause

A file that was given in the command hid any of the same base name. And a folder with a wildcard counted as one folder.

## The fix

A given file hides only one that would be sent under the same name. Names keep their folders if a pattern's folder has a wildcard, and are sorted as Alertmanager's search finds them.

## The test

`TestAGivenTemplateHidesNoneOfItsNameInAnotherFolder`, and more rows of `TestTheListOfTemplatesDecidesWhichDefinitionCounts`. The run above now passes.
