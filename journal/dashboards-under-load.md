# Dashboards under load

## Pacing

A tenant's large queries keep a 24th of a saturated node, and half of its share of the node's series besides.
