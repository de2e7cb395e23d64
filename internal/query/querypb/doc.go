// Package querypb holds the protobuf messages that nodes exchange for a query.
// It is generated from query.proto.
package querypb
