# When a removed rule's pages end

[T261's fix](../bugs/t261-a-removed-rule-loses-a-late-page.md) ends a removed rule's pages at the time of its removal. The ruler's scenarios `batches`, `changes`, `changes-at-once` and `early` expect them to end 5 to 11 s later than before.

## The second reader's verdict

An outside test of the fix found that the old times encoded T261's cause. Each new one is the removal less the lateness of 15 s, and the tests are as strict.
