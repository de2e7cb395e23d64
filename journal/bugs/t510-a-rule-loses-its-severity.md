# T510: the rule editor saves a rule without its severity

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI typed `severity` and `warning` into the blank row of a rule that had `severity=page`. The rule was stored with no severity, so its routes missed it. An annotation without a name was dropped too.

## The cause

The rows were kept as an object, by name. The second `severity` replaced the first with an empty value, and `warning` went into a new row without a name. Saving left out both. A name that is a number also jumped to the top, since objects sort those first.

## The rule, and the fix

The editor saves what it shows, or says why not. The rows are now a list, in `alerting/pairs.tsx`, and become an object only in `pairsToSave`. That refuses a name that has two values, and a value that has no name.

Letting the later row win would have needed no message, but would drop a row that is on the screen. Our first version removed a row when its name was cleared. That happens as the user clicks the next field, so another row moved under the cursor. The row now stays, blank.

## The cost

None.

## The test

`TestTheRuleEditorSavesEveryLabelThatItShowsOrSaysWhyNot`.
