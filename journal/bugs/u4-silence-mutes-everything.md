# U4: `silence add` read a list of matchers as one, and could mute every alert

Area: Queries, the UI and the commands

## How it showed

`tidemark silence add '{env!="prod", alertname="Slow"}'` exited with 0. It stored one matcher, with the value `"prod", alertname="Slow"`. No alert has that value, so all were muted.

## The cause

The parser of one matcher dropped the braces, and escaped any quote that was in its way.

## The fix

Each argument is read as a list. A value without quotes ends at a comma, and may not hold a quote or an operator, so a list without its commas is refused. The parser of one matcher, which the API's `filter` uses, now refuses a stray quote.

Refusing stray quotes alone would have left `env!=prod,alertname=Slow` muting everything.

## The tests

`TestASilenceMutesWhatWasTypedOrIsRefused` in `test/cluster` is the first case, and failed with the old program. `TestAListIsReadAsItWasMeantOrRefused` in `internal/pager/match` has more spellings.

## What it cost

A value with a comma, `=` or `~` now needs quotes on the command line.

## What failed first

Nothing.

## How it was attacked

We tried spaces in place of commas, which is how `silence list` prints matchers, a name before the braces as in PromQL, `!==`, and unclosed quotes and braces. All are refused.

A second reader ran the first case again, and it passed. Single quotes, and the UI's own form, could still mute every alert, which was [U13](u13-silence-form-misreads.md).
