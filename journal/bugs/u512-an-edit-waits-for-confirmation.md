# U512: a rule that was edited while it waited for confirmation paged late

Area: Rules and the pager

## How it showed

If a rule waited for [confirmation](../confirmation.md#an-outside-test) and its expression or its group's interval was changed, its new pages waited too, for up to 90 s. That included those about hosts whose points had all come.

## The cause

A revision takes over only once the one before has finished its windows, and early passes went on only for rules that the edit had left as they were.

## What fixed it

Where the windows before the edit have all their points, an early pass goes on from their end by the edited rule. We ruled out dropping the old rule's waiting alerts instead, which would lose a true page.

A rule still waits with its old text if the edit changes its name or labels, if it then reads recorded series, or if it is edited twice within the wait.

`TestARuleThatIsEditedWhileItWaitsPagesOnTime` requires the pages of a run without confirmation, and the healthy host's within 2 s of it.
