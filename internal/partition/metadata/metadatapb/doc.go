// Package metadatapb holds the protobuf messages of the metadata store. It is generated from metadata.proto.
package metadatapb
