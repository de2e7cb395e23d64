# Where metric metadata lives

Date: 2027-01-01. Status: current.

**Problem.** Dashboards ask `/api/v1/metadata` for each metric's type and help. It is small, changes rarely, and arrives constantly: remote write 2.0 attaches it to every
series of every request, and OTLP to every metric. Any node must be able to answer, also after a restart, and one tenant must not be able to fill anything with it.

Four places were considered. Only the last was built, since each of the others fails on something that needs no measurement.

- **The intake's memory**, gathered from all intakes on a read. It needs no format, but it is gone after a restart, and a sender that describes a metric once never repairs that.
- **The catalog.** Every node holds the whole of it and saves it whole on each change. Ten thousand tenants with a few hundred descriptions each would make it
  hundreds of megabytes, on the path that repairs the cluster.
- **Ordinary series**, with the help text as a label. Replication and expiry would come free. But they would show in label listings and count against the tenant's limits, unless
  every reader learned to hide them.
- **The log of the tenant's first partition.** That partition never changes, and tenants spread over all of them. It costs one kind of entry and one section of the checkpoint.

**Keeping it off the write path.** An intake remembers a fingerprint of what it has passed on, and a request whose descriptions are all known takes a read lock and
allocates nothing: 42 to 44 ns a description in `BenchmarkNoteKnown` (three runs, on a shared machine). News is copied to a bounded queue, and the write goes on without it. The replica drops what its book already
has, so an intake that restarts adds nothing to the log.

**What that gives up.** The acknowledgement does not cover metadata. Making it wait would tie every tenant's writes to one of its partitions for the sake of help texts.
And a text that changes and changes back is not news to an intake until it forgets, which it does hourly. Without that memory, two versions of a program with different help would rewrite the entry with every request.
