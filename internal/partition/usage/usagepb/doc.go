// Package usagepb holds the protobuf messages of usage totals. It is generated from usage.proto.
package usagepb
