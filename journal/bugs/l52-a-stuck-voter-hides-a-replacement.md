# L52: one stuck voter of five kept a replacement from ever being listed

Area: Joining, replacing and recovering

## How it showed

One of five voters had a full disk, and another died and was replaced. The replacement voted, but was not listed, so its node would have stayed `syncing` for as long as that disk was full. The fix of [L49](l49-a-replacement-is-listed-too-early.md) brought this in, and no release had it.

## The cause

The leader waited until every voter that it heard knew of the promotion. A voter with a full disk answers, but gets no entries.

## The fix

It is also enough if the followers that know are a majority by themselves, since they can then elect a leader. With three voters that is still both of them.

## The tests

`TestAReplacementIsListedThoughOneOfFiveVotersIsStuck` in `internal/multiraft` was seen to fail without the fix, and passes. It also has the leader fail once the replacement is listed.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw its test fail. By reading, the followers that are counted know the new members and are a majority of them, so they need neither the leader nor the stuck voter. Nothing was found.
