# Fine print: moving from Prometheus

The constants and rare cases behind [the manual's page](../../docs/moving-from-prometheus.md), whose headings these follow.

## Bring the history

- **A block of Thanos has them in its `meta.json`,** and they are added to its series. `--label tenant_id=` leaves one out. Set the tenant's `ha_replica_label` first, or replicas count twice. Downsampled blocks are passed over if the folder has their raw points, and refused otherwise.
- A streamed remote read has no end marker, so the import follows each query with a second one for a single point, and takes the first as whole once the answer to the second begins.
- The points are sent as *backfill*: they delay no alerts, and live writes go first. The tenant's [limits](../../docs/limits.md) apply, and the import waits for them and says so. Old series count towards `max_series` until they fall idle.
- It exits with 3 if the cluster rejected some points, if the source has points beyond the retention or refuses to say, or if a folder's log has points whose series it does not name, and says which. With `--start` it does not look for earlier points.
