# A write of unknown outcome beside a repair

`TestReplicasThatNobodyCanRepairGoOnServingAndKeepTheirLog` failed in CI, and then in 10 runs of 60. Both replicas held one entry more than the test expected.

A leader pauses its machine for a repair, and loses its office with a proposal in flight. That gets `ErrUnknownOutcome`, which says that it may be stored, and the next leader commits it. The test took every error for a refusal.

It now lets such an entry be there or not. If it is, it must be there once, in its place, and on both replicas. Entries with any other error must still be absent, and only confirmed ones count towards the 540.

A second reader found that the old test was wrong, since `ErrUnknownOutcome` allows the entry to be stored, and that the new one is as strict about all that is promised. Both replicas must equal one list, in which a confirmed entry is present, a refused one absent, and an unknown one at most once and in its place. The workload and the bound are unchanged, and unknown outcomes count against the bound as they did.
