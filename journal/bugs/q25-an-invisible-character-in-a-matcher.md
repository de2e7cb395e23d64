# Q25: an invisible character or a stray quotation mark in a value made a silence mute every alert

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q20](q20-quotes-around-a-matcher.md) tried `env!=prod` with a space of no width before or after the value, as copying from a web page can leave. That was taken, and so were `env!=prod’`, `env!=‹prod›` and `env!=「prod」`. No alert has such a value, so the matcher is true of all, those of `prod` included.

## The cause

Only a few quotation marks were listed, most of them only at a value's start, and no invisible character.

## The fix

In `silence add` and the UI's form, a value without double quotes may hold no formatting character, and may not begin or end with a quotation mark.

## The tests

`TestAListIsReadAsItWasMeantOrRefused` in `internal/pager/match` has these spellings, which the old parser took. `TestTheSilenceFormRefusesMatchersThatItWouldMisread` in `test/e2e` has three, and was run in a browser only with the fix.

## What it cost

A value that ends in an apostrophe, or holds an emoji with a joiner or a variation selector, needs double quotes. `env!=(prod)`, `env!=prod;` and `-env!=prod` are still read as they are written, since values and names do have those characters.

## What failed first

Nothing.

## How it was attacked

A second reader tried twelve more spellings. Spaces of other kinds are trimmed. A variation selector and a Hangul filler were taken, though nobody can see them. They are refused now, and the first test has both, which failed before. The form's pattern was tried only in Node. A control character, an accent or a prime at a value's end is still read as it is written.
