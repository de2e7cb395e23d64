# T311: a new group skipped all its rules if one of them read a new recording rule

Area: Rules and the pager

An outside test of rules found it, on real processes.

## How it showed

A tenant loaded a group that records every 5 minutes, and another with an alert on that metric, `up == 0` and a recorded count. Ten seconds later a host was down for 20 s. Nobody was paged, and the count had none of its 30 points.

## The cause

Two mechanisms kept a rule from seeing its input absent before that had begun. After an edit, single alerts were passed over. For a new group, whole windows were, for every rule. Renaming a file makes its groups new, so that blinded running alerts too.

The rule that was broken: **each rule stands alone.**

## The fix

One mechanism, `rules.Beginnings`, passes over single rules, and no window is skipped. The same question keeps an early pass from such a rule, where it had left out the whole of a new group.

Our first plan was only to delete the group's skip. But that had done three more things, and without any of them an ordinary load would page falsely:

| The skip | Now |
|---|---|
| Kept `x or vector(0)` from recording 0, and spread down a chain of groups | A recording rule that is passed over has not begun, in its own group or another |
| Waited for every new recorder of a shared metric | Each recorder is looked for by the labels that its text fixes |
| Covered `absent_over_time` with a short range after a rename | The series are looked for in the selector's own range |

We did not keep each rule's first real window in the rule state. That needs a new format, and the answer follows from the catalog and the stored points.

## The tests

`internal/ruler/beginnings_test.go` has the case as found, with and without a hold, a rename, and a shared metric. All three fail without the fix.
`TestRulesThatAreLoadedTogetherSeeNoneOfTheirInputsAbsent` guards the other side, with random chains of recorders.

## What it cost

For an interval or so after one of its inputs has changed, a group's node parses those groups once, and its rules may make two more small queries for each selector.
A new rule such as `up == 0 or new:metric > 1` is still passed over as a whole.
