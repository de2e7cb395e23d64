# A UI that shows how far to trust it

Date: 2027-01-01. Status: current.

**Problem.** Tidemark knows two things that other databases do not say: up to when the data is all there, and whether an answer is whole. A graph that hides them
shows an outage of the database as an outage of the service. With one partition stalled under `make run`, the request rates fell by more than half within a minute, only because
senders were waiting to retry. All of that fall lies to the right of the watermark ([picture](../docs/images/explore.png)).

**One vocabulary.** Hatching is time that is still filling in, on the graph and on each rule group's strip. Amber waits, and red is wrong. An incomplete answer gets a banner, a dashed frame
and dashed lines, so that a cropped screenshot still says so. On the map healthy partitions are pale and all alike, and one that lags differs in lightness as well as hue. Lag is measured
against the node's `Date` header, since a laptop with a fast clock would otherwise turn all 512 red.

**Dotted names.** Prometheus's editor grammar ends a name at a dot. The options, compared by argument:

1. *Fork the grammar.* The completer and the linter depend on its node numbers, so they would have to be forked too.
2. *Complete `cpu.load` as `{"cpu.load"}`.* It leaves the form that people type underlined as an error.
3. *Show the parser the text with underscores for the dots in names.* Chosen. No offset changes, and the completer reads names from the real text. It is two lines, and serves dotted labels too.

**Labels cannot become script**, for two independent reasons. Preact renders them as text, and the content security policy demands Trusted Types and allows no policy to make them, so Chromium refuses
any string as markup. CodeMirror wants to add a `<style>` element, which would have needed `unsafe-inline` or a nonce in every page. Inside a shadow root it uses a constructed style sheet, so it lives in one, and the page stays a static file.

**What looking found**, after the browser tests had passed:

- An incomplete graph said "data after 04:35:04 may still be on its way", which suggests that the earlier data is right. With a partition missing it may not be, and now it says so.
- With two nodes of three dead, the tenant page said "0 points": usage counts only partitions that have a leader. It now says "at least". The node that survived was called "starting".
- In that outage nine causes hold the watermark, and a box for each would have pushed the rules off the screen. They share one, which lists each kind once.
- Counting a metric's label values one label after another took many seconds during a stall, because each call waits for the missing partition.

**The tests can fail.** We broke the UI four ways: labels as HTML, no dotted names, no banner, and an image from another host. Each failed a test in `test/e2e`, and the browser's policy blocked the first and the last by itself.

**A wrong test.** It expected a group to wait for the watermark once a partition stalls, and failed in one run of three. If the watermark has just passed a window, the group starts that window and waits for a whole
answer instead; twelve stalls made at about the same phase of the interval all ended so. The test now accepts either, or a wait for the group's own write, and demands that the page name the stalled partition.

**Statistics end at the watermark.** Over the whole graph, a sender that is only late would be every legend's minimum. The rule editor stops there too, as the ruler does.

**When a rule would have fired** is one range query and a loop in the browser that applies `for` and `keep_firing_for`. A route that ran the real ruler over a day would be exact about labels that merge series,
but it would be a new way for a tenant to use a node, with limits of its own to get right. The range query has them already.

**A tenant's own terms.** Causes named nodes by id and address, which a tenant can do nothing with. Rewording them where they are made was not enough: a cause quotes the refusal, which quotes a call's error, which quotes the socket,
and the operator needs all of that. So the text stays whole, and `rpc.Anonymize` takes the nodes out where it leaves for a tenant. Each cause also got a summary of a few words, and a partition that has stopped says how many of its nodes are down.
The `calls` in a query's `stats` still name nodes, since they are asked for to debug the cluster.

**Every held tenant.** Asking each node for the tenants that it sees held would miss a partition with no replica left. So one node reads all watermarks, as the ruler does, and explains only one page of them.
With 30,006 tenants, all held, a page of 50 took 0.18, 0.10 and 0.13 s on a busy machine. That was three nodes, where every watermark is local; on 30 most are fetched, which has not been measured.

**Cost.** One script of 611 kB, or 207 kB through gzip, and three fonts. Before dashboards and the editors it was 549 and 181. The YAML library, another 30 kB through gzip, is loaded only by the rule editor.
Node.js is needed only to build them; without it the program still compiles, and its page says how to get the UI. [Dashboards](dashboards.md) have a page of their own.

**Not done.** Only Chromium has been tried. Explore gives each query a graph of its own, and draws no exemplars. The rates on the tenant page are differences between the page's own readings, so they have no history.
Rule groups and receivers have no version to compare, so their editors fetch again just before they save; two saves within that moment can still lose one.
