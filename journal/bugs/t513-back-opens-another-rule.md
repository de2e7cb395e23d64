# T513: Back after a deletion opens the next rule

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI deleted a rule and went Back. The next rule was there to delete, and the question named none.

## The cause

The address had only an index.

## The rule, and the fix

An address opens its own rule or none. Links carry the name too. Rules often share a name, so a deletion also takes the index out of its entry in the history. The question names the rule.

## The cost

A link to a rule that has moved in its group finds none.

## The test

`TestAnAddressNeverOpensTheRuleThatTookADeletedOnesPlace`.
