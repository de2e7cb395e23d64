# G253: revoking the link's maker in the new cluster stops the fill

Area: Joining, replacing and recovering

**This bug is open.**

## Known issue

If the token that ran `follow` is revoked in a promoted cluster, its gap is not filled until `follow` is run again.

## How it showed

An outside test of b5d68117 found it, once. The old cluster yields, and then refuses the link. Answers stay marked, and `tidemark status` says to run `follow` again.

## The cause

The yield carries the revocation to the old cluster, which suspends the token that the takeover itself uses.

## The marked test

`TestRevokingWhoeverMadeTheLinkLetsTheTakeoverEnd`.

## What has been weighed

Neither way was built. The old cluster could free the link's token from its maker at a yield, but a thief's own `standby` token could then free itself. Or the new cluster could keep that one revocation back until the gap has ended. But eight shares end their gaps apart, and the link goes with the last, so the revocation might never be sent.
