# L61: later deletions pushed one out of the catalog, and a recovery brought its series back

Area: Joining, replacing and recovering

## How it showed

The fix of [L11](l11-recover-brings-back-deletions.md) left this, with no test. A replica was down while one tenant deleted its series. Other tenants then made over 4 MiB of deletions. After a recovery from that replica the first tenant's series were back, although the catalog had kept its majority.

## The cause

The catalog keeps each deletion until every replica has it. Beyond 4 MiB it forgot the oldest, whosever they were.

## The fix

It forgets none. Each tenant's deletions of series may hold as much of the 4 MiB as they leave free, which is the rule for the rest of the catalog. One that does not fit gets 503, so it is never acknowledged. A tenant that deletes a lot stops only itself, and each further one takes at most half of what is left.

The deletion of a whole tenant is never refused. It takes the place of all the earlier deletions of that name, so there is about one for each name, of which the catalog keeps a record anyway.

## The tests

`TestRecoverRepeatsADeletionThatManyOthersHaveFollowed` in `test/cluster` was seen to fail without the fix, and passes. It also requires that a modest tenant can still delete, and that the refusals end. `TestNoDeletionPushesAnotherOut` tests the rule.

## What it cost

- **Availability.** While a storage node is silent and has not been removed, a tenant gets 503 once its deletions of that time come to 2 MiB, or less if others hold much too. That is about 4,000 short ones with eight partitions. Very many tenants together can fill the room for all. The answer says to start or remove the node.
- **Formats.** The catalog has a new change, from cluster version 5. Until the upgrade is finalized the oldest deletions are still forgotten.

## What failed first

The catalog refused a deletion only once the partitions had committed it. The test, which retries quickly, then timed out. By reading, each retry had cost a tombstone, of which a tenant may have only so many. It passes since a node asks its copy of the catalog first.

## How it was attacked

A second reader undid the fix and saw its test fail. The public interface promises nothing of a deletion but what holds after its 204, so a 503 keeps to it. The room is much smaller for a wide tenant: by the formula, 85 deletions with 512 partitions. The documents now say so.
By reading, a deletion that is kept cannot reach a later tenant. One of series is repeated only in a log that ends before it, and one of a tenant carries a version that the later tenant's generation has reached.
