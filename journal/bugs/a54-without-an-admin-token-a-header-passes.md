# A54: without an admin token a header passes limits, and `--insecure` is open to DNS rebinding

Area: Tenants, strangers and overload

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: By design.

## Two histories

Both faults need a node that has no credential to go by.

For the header: a restore sends `X-Tidemark-Verbatim`, and must pass the tenant's limits, or stored data does not come back. A tenant sends the same bytes to pass its limits, and should be refused. Without a token nothing tells who sent them, and that tenant could as well raise its limits at `/admin`.

For rebinding: a browser calls a node `metrics.example.org`, of which the node was never told. In one history the operator gave it that name, as a load balancer or a Kubernetes service does, and the UI must work. In the other a stranger's page pointed its own name at the node. The requests are the same. Refusing unknown names would break the clusters of the first kind, for which `--insecure` exists.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for the header, and for rebinding at a node that was told no name. Where `--external-url` names the node, `Host` is evidence, and accepting other names is then a choice for compatibility.

## The check that was taken back

Commit 80860169 has an insecure node with `--external-url` refuse a browser under any other public domain. The next commit reverts it. That URL is the senders' address, so a dashboard may rightly use another domain. And it knew a browser by `Accept-Language`, which a proxy passes on and a probe may send. All of those work in 1a1dfa2e.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** Without a token everybody is an administrator, so the header passes nothing that its sender could not lift at `/admin`. A real Prometheus 3.16.0 without authentication answered a query with `Host: other.example`, as an insecure node does.

`--external-url` is no evidence against another name, as the check that was taken back showed. The refusal exists already: a node beyond loopback does not start without credentials unless it is given `--insecure`.

## A way to fix it

An outside review of f5a61808 overturned that verdict in part.

The argument holds for the header. For rebinding it is about compatibility, and proves nothing. `RefuseRebinding` could apply under `--insecure` too, with a flag for further names. It already spares senders' writes, and its 403 says what to do. An insecure cluster with a second name would need that flag.

## The fix

A node without an admin token now refuses strange names under `--insecure` too. `--allowed-host` names more. Names that nobody can have in the public DNS need no flag there, such as a container's or a Kubernetes service's, which keeps most insecure clusters working. Health checks are spared.

The header stays as it is, and is no fault: without a token, whoever can send it can lift the same limits at `/admin`. Three readers have agreed on that.

## The test

`TestAnInsecureNodeRefusesAPageThatHasPointedItsNameAtIt`.

## What it costs

An insecure cluster that is read under a second public name needs the flag.
