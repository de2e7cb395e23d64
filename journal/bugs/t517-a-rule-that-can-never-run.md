# T517: the rule `up[5m]` is stored, and always fails

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI saved it without any message.

## The cause

Only the syntax of an expression was checked, and not its type.

## The rule, and the fix

A rule that can never be evaluated is refused when it is posted. The check is not in the parser, which would stop the other rules of a group that is stored already. A restore skips it.

## The cost

Each expression is parsed once more. A file with such a rule gets 400 until it is mended.

## The test

`TestTheRuleEditorRefusesARuleThatWouldBeLostOrNeverRun`.
