# T1501: a comma in a site's label

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

If a site's label has a comma, a cut host that last wrote to a node which had not found the site pages. No test shows it yet.

## How it showed

An outside test of the fixes found it, in 2 of 2 runs, and its control passed. The label was `site="Paris, FR"`. By reading, `hasStray` splits a site's name at every comma.

No fix has been tried.
