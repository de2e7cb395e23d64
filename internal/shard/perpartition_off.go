//go:build !perpartition

package shard

const indexPerPartition = false
