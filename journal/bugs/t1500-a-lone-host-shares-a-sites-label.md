# T1500: a lone host that shares a site's label counts as that site

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

Without `X-Forwarded-For`, a lone host that shares a label such as `env` with a scraper counts as its site, so that site's cut pages. If the host dies during the cut, its page waits for up to two hours. No test shows it yet.

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. While the lone host lived, all 12 hosts of the cut site paged. When it died, no page had come after 190 s. 1a1dfa2e sent that page on time.

No fix has been tried.
