# U5: the rule editor changed what was not edited

Area: Queries, the UI and the commands

## How it showed

Editing only `for` dropped the label `pod: ""`. With a YAML merge, setting one rule's `for` set another's too, and clearing an inherited `for` reported success and changed nothing.

## The cause

The form took every empty value for a blank row. And the editor changed the YAML tree without looking at what the tree then meant.

## The fix

A value that was empty before stays. The editor changes only the values that differ, and then reads its text back and compares it with the group that was wanted. If they differ, it writes out the rules that have aliases, and tries again. If they still differ, it refuses.

Refusing at once would have left such groups impossible to edit.

## The tests

`TestTheRuleEditorChangesOnlyWhatWasEdited` in `test/e2e` has the three first cases, in Chromium. It failed with the old program.

## What it cost

A rule that is written out loses its aliases and the comments inside it.

## What failed first

Nothing.

## How it was attacked

We added labels that two rules share by an alias, and a label whose value is the text `null`, which must keep its quotes.

A second reader ran the first case again in Chromium. It failed with the earlier pages and passed with these. They read the change, and tried nothing further.
