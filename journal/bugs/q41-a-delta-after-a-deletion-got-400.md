# Q41: a delta that took the place of a deleted one got 400, though it counted

Area: Checking the fixes

## How it showed

We found it on three real nodes, by attacking the origins of [Y9](y9-deltas-of-one-series.md#equal-deltas). We sent a delta, deleted its series, and sent one for the same millisecond with another start time. The answer was 400, and said that this delta "does not count". A query returned it. Whoever corrects deltas in that way might send them again at another time, and count them twice.

## The cause

The leader still remembered the origin of the deleted delta. It was new with origins, which no release has had.

## The fix

A leader remembers an origin together with the ID of the tenant's last deletion in that partition. After another deletion it goes by the value, as a new leader does.

A delta is read back some time after it was applied, and a deletion can come in between. So the leader notes that ID before it proposes the batch, and again once it has read the batch back. If the two differ it does not know which came first, and neither consults nor remembers the batch's origins.

## The tests

`TestADeltaThatTakesThePlaceOfADeletedOneIsAcknowledged` in `internal/intake` got 400 without the fix. It also checks that another tenant's deletion changes nothing.

`TestADeltaThatTakesThePlaceOfOneDeletedAsItWasStoredIsAcknowledged` deletes a delta between its being applied and its being read back, and got 400 while the leader looked only afterwards. `TestADeltaThatIsStoredJustAfterTheDeletionOfAnotherIsAcknowledged` has the other order, and gets 400 if it looks only beforehand.

## What it cost

Two equal deltas of one series and millisecond count once, and are both acknowledged, if their tenant deletes any series between the two requests, or during either. All equal deltas did so before origins. A replica keeps one number for each tenant that has deleted series.

## What failed first

The first fix took the ID only after reading back, so it remembered a delta that had just been deleted as if it had come after the deletion.

## How it was attacked

A second reader found that a replica which is opened anew forgot the deletion, which was [D57](d57-a-snapshot-hid-a-deletion-from-origins.md). They also found, by reading, the deletion that comes before the reading back.

Another reader weighed the fix for that, by reading. It lengthens the time in which a deletion lets two equal deltas count once, from the gap between their requests to the requests themselves. That loses an acknowledged delta, but is the case that [Y9](y9-deltas-of-one-series.md) has open, and its known issue now says so. Deltas of different values are refused as before.

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) had twelve tenants race a delta with the deletion of its series on three real nodes, through ten faults, and then send another for that millisecond. In the 718 turns in which the first was gone, the second got 200 and counted. In the 70 in which it had stayed, the second got 400. Another 156 met a fault, and were not judged. We cannot tell whether a deletion ever fell between the applying and the reading back.
