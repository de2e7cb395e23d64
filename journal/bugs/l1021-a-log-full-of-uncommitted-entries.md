# L1021: a node whose log was full of uncommitted entries never caught up

Area: Joining, replacing and recovering

## How it showed

Seed 782 of the log's simulation did not heal. Nothing was lost or answered wrongly. The seed allows 48 KiB of log and 1 MiB of proposals. The real limits are 4 GiB and 256 MiB, with which we have not seen it.

## The cause

One node's uncommitted entries alone were over its limit, so it could trim nothing. Leaders send a full node no entries, and did not tell it either that they had compacted what it needed. So nothing could ever replace those entries.

## The fix

A follower whose only trouble is a full log is now told. It fetches a snapshot, which frees the log. The seed passes unchanged, and is now a test of its own.
