# L47: a replica does not catch up while one read of its snapshot hangs on the leader

**This bug is open.**

## How it showed

A replica needs a snapshot, and one read of it hangs on the leader, whose disk works otherwise. Six minutes later the replica has not caught up, though a second try would have worked. This is what the fix of [L40](bug-l40-a-hung-snapshot-holds-others.md) left.

## The cause

A transfer that gets no further is ended only if the group has another leader, since a large snapshot may take long to write.

## The tests

`TestAReplicaCatchesUpThoughOneReadHangsOnItsLeader` in `internal/multiraft` is expected to fail. It passes without the read that hangs.

## What is left, and why

No fix was tried. Asking again could leave one more hung read on the leader each time. Asking another voter, or having the leader step down, would avoid that.
