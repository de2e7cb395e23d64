# W50: dropped gaps took the room of every tenant's rules, for good

Area: Rules and the pager

## How it showed

We found it by attacking [W44's fix](w44-a-gap-is-forgotten.md), in tests of the catalog. Some tenants made edits that did not enlarge their groups, and each edit dropped gaps. That filled the room, and a tenant with one small group was then refused a second.
And a change that finished revisions with 100,000 gaps of long names was larger than a log entry may be, so that it could never have been made.

## The cause

Gaps counted towards the room, but the change that adds them is never refused, and nothing but the deletion of their tenant removes them. The error said to delete or shorten groups, which frees none of that.
They were cut to their bound only when the change was applied.

## The fix

Gaps take no room. Beside each tenant's 256 KiB, those of all tenants together have a bound of 8 MiB. Beyond it each tenant's bound is halved until they fit, so a tenant with few keeps them all. The sender cuts them to the tenant's bound too.

## The tests

`TestGapsTakeNoRoomFromRulesAndAreBoundedForAllTenantsTogether` and `TestRevisionsAreFinishedHoweverManyGapsGoWithThem`, in `catalog`. Both failed before.

## What it cost

Once over 32 tenants are at their bound, those that have the most remember fewer than 600 gaps. The catalog may be 8 MiB larger than its room. The change is part of cluster version 5, which has not been released.

## What failed first

Nothing.

## How it was attacked

A second reader undid it, and both tests failed. They applied the same 200 edits of 90 tenants to four catalogs, far past the bound for all tenants, and each ended with the same gaps and the same room in use. So the order in which tenants are visited does not matter.
They read it for a drift between releases, and found none: before version 5 no entry has gaps ([W51](w51-a-gap-reaches-the-catalog-before-the-upgrade.md)), and without gaps both the room and what an entry does are as they were. They ran no cluster of mixed releases.
