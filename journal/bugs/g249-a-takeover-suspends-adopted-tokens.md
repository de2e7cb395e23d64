# G249: a takeover suspends tokens that were adopted in the old cluster

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, by reading the fix for E506. During a cut somebody adopts a leaver's tokens, and revokes the leaver's. After the takeover the senders get 503.

## The cause

The revocation was inherited, and the adoption was not.

## The fix

The answer to a yield names the maker of each token that works there. One that is suspended here gets that maker, if the maker works here.

## The tests

`TestTokensThatWereAdoptedInTheOldClusterAreNotSuspendedByItsRevocation`.
