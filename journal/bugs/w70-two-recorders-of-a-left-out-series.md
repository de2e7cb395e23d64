# W70: an alert went on with the wrong one of two values that were left out

Area: Rules and the pager

## How it showed

In an attack on [W22's fix](w22-a-total-with-left-out-series-misses-a-breach.md). Two rules of a group recorded `each`, as `load` and as `load * 100`. With room the first value stays, and `sum(each) > 50` never fires. Without room it fired now and then.

## The cause

The points of both rules were written into the alert's expression, in the order of a map, so either could win.

## The fix

An alert stays suspended if more than one rule of its group records the name whose series were left out.

## The test

`TestTwoRulesThatRecordOneSeriesMakeNoAlertGoOnWithTheWrongValue`, in `internal/ruler`, fails without the fix.

## What it cost

W22 stays as it was for such groups, also if their rules record different series of that name.

## How it was attacked

A second reader saw the test fail without the fix, and pass with it on crowded cores. The fix only suspends a rule, as was done before W22's.
