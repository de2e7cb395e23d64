# T512: a second rule in the group `.` erases the first

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI saved two rules in turn into a group named `.`. The second erased the first.

## The cause

The browser drops `.` from a path, so the editor found no group, and posted a new one.

## The rule, and the fix

The editor writes only a group that it could read. It refuses `.` and `..` as group or namespace. Escaping does not help, since browsers read `%2E` as a dot too.

## The cost

Such a group cannot be edited in the UI.

## The test

`TestTheRuleEditorRefusesARuleThatWouldBeLostOrNeverRun`.
