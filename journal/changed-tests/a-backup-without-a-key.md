# A backup without a key

The marked test of [A52](../bugs/a52-backup-sends-the-admin-token-to-whatever.md) demanded that `backup` succeed on a cluster without a key, and store the pager without its secret. That backup would restore a pager that pages nobody.
The test now demands a refusal that writes nothing, a bucket without the secret, and both ways on. Other tests' clusters have `TIDEMARK_PLAIN_SECRETS`, and assert what they did.

## The second reader's verdict

As strict. The old test forbade the secret in one manifest. The new one forbids any file at all, and the secret in the bucket too.
The reader saw it pass on 73691573, and fail for two builds: one whose bucket always gets plain secrets, and one whose `backup` never refuses.
Since other tests' clusters have the variable, this is the only one in `test/cluster` that meets the refusal.
