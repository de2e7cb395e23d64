// Package rpcpb holds the message that opens a connection between two nodes.
// The code is generated from rpc.proto by "make proto".
package rpcpb
