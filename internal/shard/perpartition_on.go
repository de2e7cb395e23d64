//go:build perpartition

package shard

// Built with the tag perpartition, each shard has its own index of a tenant, for comparison.
const indexPerPartition = true
