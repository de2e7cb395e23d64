# U14: a stray brace or curly quotes made a silence mute every alert

Area: Queries, the UI and the commands

## How it showed

A second reader of [U13](u13-silence-form-misreads.md) tried `env!=prod}`, which has lost its first brace, and `env!=“prod”`, as a chat program or a wiki rewrites it. Each is a matcher that is true of every alert, those of `prod` included.

## The cause

`silence add` and the UI's form took the brace or the quotes for part of the value.

## The fix

Both refuse a value without double quotes that holds a brace, or begins with a curly quote.

## The tests

`TestAListIsReadAsItWasMeantOrRefused` in `internal/pager/match` has both spellings, and failed without the fix. `TestTheSilenceFormRefusesMatchersThatItWouldMisread` in `test/e2e` has them too, and was run only with the fix.

## What it cost

A value with a brace, such as `a{2}`, now needs double quotes.

## What failed first

Nothing.

## How it was attacked

A second reader tried twelve more spellings on the parser. Marks around the whole matcher still muted every alert, which was [Q20](q20-quotes-around-a-matcher.md).
