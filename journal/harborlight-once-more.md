# Does Harborlight hold through a dark zone on the final design, and does twice the load?

Date: 2027-01-10. Status: current.

**The questions, written before the machines were borrowed.** [The last runs](twice-harborlight.md) left two.

1. The irregular fleet with real rules, TLS and tokens takes 17 cores and 80 GiB more than the regular one, and overloads 16 nodes. Which functions take them? We did not keep those runs' profiles, and a small local run has neither the large tenants nor a network.
2. Do the 24 machines carry twice Harborlight in health? The benchmark could not send a tenant of 60 million series from one machine, so `--max-hosts` now keeps the largest at Harborlight's 30 million, and gives the rest to the others.
