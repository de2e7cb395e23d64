package codec

import "hash/crc32"

// Checksum is the CRC-32C of data. The seed is 0, the checksum of the bytes
// before, or any number that the reader will know, such as where they belong.
func Checksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, crc32.MakeTable(crc32.Castagnoli), data)
}
