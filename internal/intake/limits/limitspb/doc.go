// Package limitspb holds the messages with which nodes enforce a tenant's limits across the cluster.
// The code is generated from limits.proto by `make proto`.
package limitspb
