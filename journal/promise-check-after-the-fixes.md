# The promise check after the fixes

The runs are still going on, and will be listed here.
