# L71: a bucket that hung stopped deletions

Area: Joining, replacing and recovering

## How it showed

We attacked the fix of [L62](l62-the-bucket-forgets-deletions.md) with an S3 address that took connections and never answered. Of sixteen deletions that one tenant sent at once, six got 503.

A folder was worse. With a file system that blocks, as a network mount does when its server is down, no deletion was ever answered. By reading, that of a tenant would never have freed its name, or let the next tenant's begin.

## The cause

Each deletion waited up to 2 s for its copy in the bucket. A node passes on two of a tenant's at a time, and refuses one that has queued for 10 s. A folder ignores that time limit, since a system call cannot be interrupted.

## The fix

The copy is written beside the deletion, which stops waiting after 2 s whatever the bucket does. After that the node waits for no copy until one has arrived. It has sixteen under way at most, so a mount that hangs ties up no more threads than that.

## The test

`TestAFolderThatHangsHoldsUpNoDeletion` in `internal/deletion` was seen to fail without the fix, and passes. With the silent S3 address, all sixteen deletions now get 204. No real mount was made to hang.

## What it cost

A node's first deletion after the bucket's return is answered while its copy is still on its way.

## How it was attacked

A second reader undid the fix, and then only the part that stops waiting for a bucket that is known to hang. The test failed both times. With the fix it passed 30 times under the race detector. That reader made neither an S3 address nor a mount hang.

By reading, a copy that arrives just as its 2 s end can leave the bucket noted as hanging. The next deletion then does not wait for its copy, which is the cost above.
