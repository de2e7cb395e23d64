# T923: one odd series in Datadog's JSON lost the whole request

Area: Queries, the UI and the commands

An outside test of clients and connectors found it.

## How it showed

One series had a null tag, a quoted number or a numeric host. The request got 400, and its valid series were not stored.

## The cause

The lexer took a value of another type for broken JSON. **The rule:** with 400, the valid points are stored, unless the request cannot be read at all.

## The fix

Every value is now read by a function that passes over one of the wrong type. That costs its series, or within a point only that point. A body that is no JSON, as with Python's `NaN`, still stores nothing. An Influx line with a string that is not UTF-8 is still a line that cannot be read, since the parser rejects it.

## The second reader's verdict

An outside test of the fixes to the intake agreed that the changed scenario is as strict. The old body was valid JSON, whose good series must be stored. The new one is broken after a good series and still must store nothing, and `TestAValueOfTheWrongTypeCostsOnlyItsSeries` has the quoted value and demands an error.

## The test

`TestAValueOfTheWrongTypeCostsOnlyItsSeries` in `intake/decode`. The scenario of a malformed request there had a quoted value, and now has broken JSON.
