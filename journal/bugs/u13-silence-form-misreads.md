# U13: the UI and `silence add` still misread some matchers as one that mutes every alert

Area: Queries, the UI and the commands

## How it showed

A second reader of [U4](u4-silence-mutes-everything.md) typed its spellings into the UI's form. It took `env!=prod alertname=Slow`, `{env!="prod"`, `Slow{env!=prod}` and `env!==prod`, each for one matcher that is true of every alert. Both the form and the command took the single quotes of `env!='prod'`, which PromQL allows, for part of the value.

## The cause

The form has a parser of its own, which U4 did not change. Neither knew of other quotes than double ones.

## The fix

The form follows the command's rule, and both refuse a value that begins with a single quote or a backtick. Accepting those quotes would read the same text differently from Alertmanager.

## The tests

`TestTheSilenceFormRefusesMatchersThatItWouldMisread` in `test/e2e`, and two more cases of `TestAListIsReadAsItWasMeantOrRefused` in `internal/pager/match`. Both failed without the fix.

## What it cost

In the form too, a value with `=` or `~` now needs double quotes.

## What failed first

Nothing.

## How it was attacked

A second reader tried more spellings, and found two that were still misread, which was [U14](u14-stray-brace-in-a-silence.md).
