# A UI that shows how far to trust it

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
- In that outage nine causes hold the watermark, and a box for each would have pushed the rules off the screen. They share one, which lists four.
- Counting a metric's label values one label after another took many seconds during a stall, because each call waits for the missing partition.

**The tests can fail.** We broke the UI four ways: labels as HTML, no dotted names, no banner, and an image from another host. Each failed a test in `test/e2e`, and the browser's policy blocked the first and the last by itself.

**A wrong test.** It expected a group to wait for the watermark once a partition stalls, and failed in one run of three. If the watermark has just passed a window, the group starts that window and waits for a whole
answer instead; twelve stalls made at about the same phase of the interval all ended so. The test now accepts either, or a wait for the group's own write, and demands that the page name the stalled partition.

**Cost.** One script of 549 kB, or 181 kB through gzip, and three fonts. Node.js is needed only to build them; without it the program still compiles, and its page says how to get the UI.

**Not done.** Only Chromium has been tried. A graph shows one query and at most 100 series, and says when there are more. Native histograms appear in the table but are not drawn. The rates on the tenant page
are differences between the page's own readings, so they have no history. The pages only read: nothing can be changed from them.
