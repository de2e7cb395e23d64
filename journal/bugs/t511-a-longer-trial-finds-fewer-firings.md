# T511: a rule tried on 14 days fires less often than on one hour

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI got 12 firings for the last hour, and 4 for the last 14 days.

## The cause

The trial was one query, of at most 10,800 steps, so a long period skipped windows.

## The rule, and the fix

A count is stated as sure only if every window was judged. The trial now makes up to 16 queries, which covers 30 days at 15 seconds. Beyond that it warns, and adds "as far as is known".

## The cost

A long trial takes up to 16 times the steps.

## The test

`TestALongTrialOfARuleJudgesEveryWindowOrSaysSo`.
