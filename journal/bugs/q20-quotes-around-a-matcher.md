# Q20: curly quotes or brackets around a matcher made a silence mute every alert

Area: Queries, the UI and the commands

## How it showed

A second reader of [U14](u14-stray-brace-in-a-silence.md) put the marks around the whole matcher, as a runbook or a chat message does: `“env!=prod”`, `(env!=prod)` and `[env!=prod]`. Each was read as a matcher for a label such as `“env`, which no alert has, so it is true of all, those of `prod` included. So were `env!=«prod»`, `env!=prod”`, and a name with an invisible character before it.

## The cause

A name without quotes could hold anything but a few listed characters, and only a value's first character was checked for quotes.

## The fix

In `silence add` and the UI's form, a name without double quotes may have only letters, digits and `_.:/-`. A value without them may have no curly double quote or guillemet anywhere.

## The tests

`TestAListIsReadAsItWasMeantOrRefused` in `internal/pager/match` has these spellings, but for the square brackets and the invisible character. The old parser took them all. `TestTheSilenceFormRefusesMatchersThatItWouldMisread` in `test/e2e` has some, and was run in a browser only with the fix.

## What it cost

Any other name now needs double quotes. A value may still hold brackets and slashes, so `env!~/prod/` means what it says, which may not be what was meant.

## What failed first

Nothing.

## How it was attacked

A second reader gave the command's parser 14 more spellings. Spaces that do not break are trimmed or refused. But invisible characters and other quotation marks in a value were taken, which was [Q25](q25-an-invisible-character-in-a-matcher.md). They also ran the form's test in a browser.
