# W111: a recorder that was made much later, and had gone, held a reader that was behind

Area: Rules and the pager

## How it showed

In an attack on [W97's fix](w97-a-recorder-that-has-gone-holds-a-reader.md), in the simulated world. A recording rule was deleted in a gap while its reader was behind. Over three minutes later a new group recorded the same series, and then lost that rule too.
When the reader caught up, a breach from before the new group never paged. It did at 755861b2.

## The cause

A rule that is made so late is handed no series, and the rule state says when it was made. For a rule that is gone the reader goes by the catalog's revisions, and took the oldest of them to have always been there.

## The fix

At first, that a group has no recorders before it was made. [W114's fix](w114-a-slow-later-recorder-holds-a-reader.md) has taken its place, and dates each rule that is gone by the catalog's revisions.

## The test

`TestARecorderThatWasMadeMuchLaterAndHasLeftHoldsNoReader`, in `internal/ruler`, misses its page without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader ran 24 histories against this fix and 755861b2. A slow recorder that was made too late to be handed any series, but before the time that is read, still lost a page, which is [W114](w114-a-slow-later-recorder-holds-a-reader.md).
