# T500: Enter adds a completion to a query instead of running it

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI typed `avg by (host) (cpu_utilization)`, paused, and pressed Enter. A `-` was appended. Our own tests typed too fast for the list of completions to open.

## The cause

CodeMirror binds Enter to the list at its highest precedence, above our binding.

## The rule, and the fix

Enter runs the query that is shown. The editor now binds the list's keys itself, without Enter, and running closes the list. Tab completes, as before, and the placeholder says so.

Enter could have taken a completion that was picked with the arrows. We kept one meaning for each key.

## The cost

Whoever completed with Enter must use Tab.

## The test

`TestEnterRunsTheQueryThatIsShownWhileCompletionsAreOffered`, which types at a person's pace.
