#include "go_asm.h"
#include "textflag.h"

// An instruction's operands are in the reverse of Intel's order: VPSUBQ b, a, c sets c to a - b.

// COUNTING sets z to the integers from 0 to 7. x is its lowest part.
#define COUNTING(x, z) \
	MOVQ $0x0706050403020100, AX \
	VMOVQ AX, x \
	VPMOVZXBQ x, z

// FIRST sets a mask to its first n bits, or to all 64 if n is more.
#define FIRST(n, k) \
	MOVQ $64, AX \
	CMPQ n, AX \
	CMOVQLT n, AX \
	MOVQ $-1, BX \
	BZHIQ AX, BX, BX \
	KMOVQ BX, k

// PREPARE_UNPACKING is for integers of the width in CX. For each of eight, Z1 picks the eight bytes from its first on, Z2 has
// its first bit there, and Z3 is its mask. Eight integers take as many bytes as each has bits, so every eight lie alike.
#define PREPARE_UNPACKING \
	COUNTING(X0, Z0) \
	VPBROADCASTQ AX, Z4 \
	VPBROADCASTQ CX, Z1 \
	VPMULUDQ Z1, Z0, Z0 \
	VPSRLQ $3, Z0, Z1 \
	VPSLLQ $3, Z1, Z2 \
	VPSUBQ Z2, Z0, Z2 \
	MOVQ $0x0101010101010101, AX \
	VPBROADCASTQ AX, Z3 \
	VPMULLQ Z3, Z1, Z1 \
	VPADDQ Z4, Z1, Z1 \
	MOVQ $-1, AX \
	BZHIQ CX, AX, AX \
	VPBROADCASTQ AX, Z3

// RUNNING_SUMS adds to each lane of Z0 the one before it, then the two before those, and then the four. Z5 must be 0.
#define RUNNING_SUMS(spare) \
	VALIGNQ $7, Z5, Z0, spare \
	VPADDQ spare, Z0, Z0 \
	VALIGNQ $6, Z5, Z0, spare \
	VPADDQ spare, Z0, Z0 \
	VALIGNQ $4, Z5, Z0, spare \
	VPADDQ spare, Z0, Z0

// func unpackAVX512(xs []int64, packed []byte, width uint)
TEXT ·unpackAVX512(SB), NOSPLIT, $0-56
	MOVQ xs_base+0(FP), DI
	MOVQ xs_len+8(FP), DX
	MOVQ packed_base+24(FP), SI
	MOVQ packed_len+32(FP), R8
	MOVQ width+48(FP), CX
	PREPARE_UNPACKING
	JMP check

whole:
	VPERMB (SI), Z1, Z0
	VPSRLVQ Z2, Z0, Z0
	VPANDQ Z3, Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ CX, SI
	SUBQ CX, R8
	ADDQ $64, DI
	SUBQ $8, DX

check:
	CMPQ R8, $64
	JGT whole

masked:
	FIRST(R8, K1)
	FIRST(DX, K2)
	VMOVDQU8.Z (SI), K1, Z0
	VPERMB Z0, Z1, Z0
	VPSRLVQ Z2, Z0, Z0
	VPANDQ Z3, Z0, Z0
	VMOVDQU64 Z0, K2, (DI)
	ADDQ CX, SI
	SUBQ CX, R8
	ADDQ $64, DI
	SUBQ $8, DX
	JGT masked
	VZEROUPPER
	RET

// EACH begins a loop over the DX elements that are left, eight at a time. K1 masks those that exist.
#define EACH \
	KXNORB K1, K1, K1 \
next: \
	CMPQ DX, $8 \
	JGE body \
	FIRST(DX, K1) \
body:

// UNTIL_DONE ends that loop, which has written at DI.
#define UNTIL_DONE \
	ADDQ $64, DI \
	SUBQ $8, DX \
	JGT next \
	VZEROUPPER

// func accumulateAVX512(xs []int64, sum, base, factor int64)
TEXT ·accumulateAVX512(SB), NOSPLIT, $0-48
	MOVQ xs_base+0(FP), DI
	MOVQ xs_len+8(FP), DX
	VPBROADCASTQ sum+24(FP), Z2
	VPBROADCASTQ base+32(FP), Z3
	VPBROADCASTQ factor+40(FP), Z4
	VPXORQ Z5, Z5, Z5
	MOVQ $7, AX
	VPBROADCASTQ AX, Z6
	EACH
	VMOVDQU64.Z (DI), K1, Z0
	VPMULLQ Z4, Z0, Z0
	VPADDQ Z3, Z0, Z0
	RUNNING_SUMS(Z1)
	VPADDQ Z2, Z0, Z1
	VMOVDQU64 Z1, K1, (DI)
	VPERMQ Z0, Z6, Z0
	VPADDQ Z0, Z2, Z2
	UNTIL_DONE
	RET

// func expandAVX512(to unsafe.Pointer, n int, p *Packed, unit float64)
TEXT ·expandAVX512(SB), NOSPLIT, $0-32
	MOVQ to+0(FP), DI
	MOVQ n+8(FP), DX
	MOVQ p+16(FP), R8
	MOVQ Packed_Data(R8), SI
	MOVQ Packed_Width(R8), CX
	PREPARE_UNPACKING
	VPXORQ Z5, Z5, Z5
	MOVQ $7, AX
	VPBROADCASTQ AX, Z6
	VPBROADCASTQ Packed_Sum(R8), Z7
	VPBROADCASTQ Packed_Base(R8), Z8
	VPBROADCASTQ Packed_Factor(R8), Z9
	MOVQ unit+24(FP), R9
	VPBROADCASTQ R9, Z10

	// K1 has the integers of a round, and K2 their bytes.
	KXNORB K1, K1, K1
	FIRST(CX, K2)

next:
	CMPQ DX, $8
	JGE body
	FIRST(DX, K1)
	IMULQ DX, CX
	ADDQ $7, CX
	SHRQ $3, CX
	FIRST(CX, K2)

body:
	VMOVDQU8.Z (SI), K2, Z0
	VPERMB Z0, Z1, Z0
	VPSRLVQ Z2, Z0, Z0
	VPANDQ Z3, Z0, Z0
	VPMULLQ Z9, Z0, Z0
	VPADDQ Z8, Z0, Z0
	RUNNING_SUMS(Z4)
	VPERMQ Z0, Z6, Z4
	VPADDQ Z7, Z0, Z0
	VPADDQ Z4, Z7, Z7
	TESTQ R9, R9
	JEQ store
	VCVTQQ2PD Z0, Z0
	VDIVPD Z10, Z0, Z0

store:
	VMOVDQU64 Z0, K1, (DI)
	ADDQ CX, SI
	UNTIL_DONE
	RET

// func addLineAVX512(xs []int64, start, slope, factor int64)
TEXT ·addLineAVX512(SB), NOSPLIT, $0-48
	MOVQ xs_base+0(FP), DI
	MOVQ xs_len+8(FP), DX
	VPBROADCASTQ start+24(FP), Z2
	VPBROADCASTQ slope+32(FP), Z3
	VPBROADCASTQ factor+40(FP), Z4
	COUNTING(X0, Z0)
	VPMULLQ Z3, Z0, Z0
	VPADDQ Z3, Z2, Z2
	VPADDQ Z0, Z2, Z2
	VPSLLQ $3, Z3, Z3
	EACH
	VMOVDQU64.Z (DI), K1, Z0
	VPMULLQ Z4, Z0, Z0
	VPADDQ Z2, Z0, Z0
	VMOVDQU64 Z0, K1, (DI)
	VPADDQ Z3, Z2, Z2
	UNTIL_DONE
	RET

// func divideAVX512(vs []float64, xs []int64, unit float64) int
TEXT ·divideAVX512(SB), NOSPLIT, $0-64
	MOVQ vs_base+0(FP), DI
	MOVQ xs_base+24(FP), SI
	MOVQ xs_len+32(FP), DX
	MOVQ DX, ret+56(FP)
	VBROADCASTSD unit+48(FP), Z1
	EACH
	VCVTQQ2PD.Z (SI), K1, Z0
	VDIVPD Z1, Z0, Z0
	VMOVUPD Z0, K1, (DI)
	ADDQ $64, SI
	UNTIL_DONE
	RET

#define BROADCAST(bits, x, y) \
	MOVQ bits, AX \
	VMOVQ AX, x \
	VPBROADCASTQ x, y

// func divideAVX2(vs []float64, xs []int64, unit float64) int
//
// AVX2 converts only integers of 32 bits. Both halves are exact as floats, so their sum is rounded once, as it must be.
TEXT ·divideAVX2(SB), NOSPLIT, $0-64
	MOVQ vs_base+0(FP), DI
	MOVQ xs_base+24(FP), SI
	MOVQ xs_len+32(FP), DX
	ANDQ $-4, DX
	MOVQ DX, ret+56(FP)
	VBROADCASTSD unit+48(FP), Y2
	BROADCAST($0x4330000000000000, X3, Y3) // 2^52, whose last digits the low half becomes
	BROADCAST($0x41f0000000000000, X4, Y4) // 2^32
	XORQ CX, CX

next:
	VMOVDQU (SI)(CX*8), Y0
	VPSHUFD $0xdd, Y0, Y1
	VPERMQ $0x08, Y1, Y1
	VCVTDQ2PD X1, Y1
	VMULPD Y4, Y1, Y1
	VPBLENDD $0xaa, Y3, Y0, Y0
	VSUBPD Y3, Y0, Y0
	VADDPD Y1, Y0, Y0
	VDIVPD Y2, Y0, Y0
	VMOVUPD Y0, (DI)(CX*8)
	ADDQ $4, CX
	CMPQ CX, DX
	JLT next
	VZEROUPPER
	RET

// SEARCH begins a loop over DX elements, each round of which reads so many from CX on.
#define SEARCH(read) \
	XORQ CX, CX \
	SUBQ $read, DX \
next: \
	CMPQ CX, DX \
	JGT done

// WHILE_ALL ends that loop, which goes on if AX has a bit for each lane.
#define WHILE_ALL(lanes, bits) \
	CMPL AX, $bits \
	JNE done \
	ADDQ $lanes, CX \
	JMP next \
done: \
	VZEROUPPER

#define AT_LEAST $0x1d
#define NEITHER_NAN $0x07

// func ascendingAVX512(xs []int64) int
TEXT ·ascendingAVX512(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	SEARCH(9)
	VMOVDQU64 8(SI)(CX*8), Z0
	VPCMPGTQ (SI)(CX*8), Z0, K1
	KMOVB K1, AX
	WHILE_ALL(8, 0xff)
	MOVQ CX, ret+24(FP)
	RET

// func ascendingAVX2(xs []int64) int
TEXT ·ascendingAVX2(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	SEARCH(5)
	VMOVDQU 8(SI)(CX*8), Y0
	VPCMPGTQ (SI)(CX*8), Y0, Y0
	VMOVMSKPD Y0, AX
	WHILE_ALL(4, 0xf)
	MOVQ CX, ret+24(FP)
	RET

// func risingAVX512(xs []float64) int
TEXT ·risingAVX512(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	SEARCH(9)
	VMOVDQU64 8(SI)(CX*8), Z0
	VCMPPD AT_LEAST, (SI)(CX*8), Z0, K1
	KMOVB K1, AX
	WHILE_ALL(8, 0xff)
	MOVQ CX, ret+24(FP)
	RET

// func risingAVX2(xs []float64) int
TEXT ·risingAVX2(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	SEARCH(5)
	VMOVDQU 8(SI)(CX*8), Y0
	VCMPPD AT_LEAST, (SI)(CX*8), Y0, Y0
	VMOVMSKPD Y0, AX
	WHILE_ALL(4, 0xf)
	MOVQ CX, ret+24(FP)
	RET

// func numbersAVX512(xs []float64) int
TEXT ·numbersAVX512(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	SEARCH(8)
	VMOVDQU64 (SI)(CX*8), Z0
	VCMPPD NEITHER_NAN, Z0, Z0, K1
	KMOVB K1, AX
	WHILE_ALL(8, 0xff)
	MOVQ CX, ret+24(FP)
	RET

// func numbersAVX2(xs []float64) int
TEXT ·numbersAVX2(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	SEARCH(4)
	VMOVDQU (SI)(CX*8), Y0
	VCMPPD NEITHER_NAN, Y0, Y0, Y0
	VMOVMSKPD Y0, AX
	WHILE_ALL(4, 0xf)
	MOVQ CX, ret+24(FP)
	RET

// FOLD gives each lane of Z1 the lesser of itself and another, and each of Z2 the greater.
#define FOLD(distance) \
	VALIGNQ distance, Z1, Z1, Z0 \
	VPMINSQ Z0, Z1, Z1 \
	VALIGNQ distance, Z2, Z2, Z0 \
	VPMAXSQ Z0, Z2, Z2

// func stepsAVX512(xs []int64) (done int, least, most int64)
TEXT ·stepsAVX512(SB), NOSPLIT, $0-48
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), DX
	DECQ DX
	ANDQ $-8, DX
	MOVQ DX, done+24(FP)
	BROADCAST($0x7fffffffffffffff, X1, Z1)
	BROADCAST($0x8000000000000000, X2, Z2)

next:
	VMOVDQU64 8(SI), Z0
	VPSUBQ (SI), Z0, Z0
	VPMINSQ Z0, Z1, Z1
	VPMAXSQ Z0, Z2, Z2
	ADDQ $64, SI
	SUBQ $8, DX
	JGT next
	FOLD($4)
	FOLD($2)
	FOLD($1)
	VMOVQ X1, least+32(FP)
	VMOVQ X2, most+40(FP)
	VZEROUPPER
	RET

DATA counting<>+0(SB)/8, $0x0706050403020100
DATA counting<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA counting<>+16(SB)/8, $0x1716151413121110
DATA counting<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA counting<>+32(SB)/8, $0x2726252423222120
DATA counting<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA counting<>+48(SB)/8, $0x3736353433323130
DATA counting<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL counting<>(SB), RODATA|NOPTR, $64

#define BROADCAST32(bits, z) \
	MOVL bits, AX \
	VPBROADCASTD AX, z

// func countsAVX512(vs []float64, data []byte) (read, bytes int)
//
// Each round takes sixteen varints, or all that are left, and ends the loop if any of them is not for it.
TEXT ·countsAVX512(SB), NOSPLIT, $0-64
	MOVQ vs_base+0(FP), DI
	MOVQ vs_len+8(FP), DX
	MOVQ data_base+24(FP), SI
	MOVQ data_len+32(FP), R8
	VMOVDQU8 counting<>(SB), Z8
	VPXORD Z9, Z9, Z9
	BROADCAST32($1, Z10)
	BROADCAST32($0x01010101, Z11)
	BROADCAST32($0x03020100, Z12)
	BROADCAST32($32, Z13)
	BROADCAST32($0x7f7f7f7f, Z14)
	BROADCAST32($0x80018001, Z16) // the bytes 1 and 2^7
	BROADCAST32($0x40000001, Z17) // the words 1 and 2^14

next:
	// CX counts this round's varints, and K2 has their lanes. K1 has the bytes that end one, and R9 counts those up to the last.
	MOVQ $16, CX
	CMPQ DX, CX
	CMOVQLT DX, CX
	FIRST(CX, K2)
	LEAQ 1(BX), R9
	SHRQ $1, R9
	FIRST(R8, K1)
	VMOVDQU8.Z (SI), K1, Z0
	VPCMPB $5, Z9, Z0, K1, K1
	KMOVQ K1, BX
	PDEPQ BX, R9, R9
	BSFQ R9, R9
	JEQ done
	INCQ R9

	// Z2 has where each varint begins, and Z1 how many bits of a lane it leaves.
	VPCOMPRESSB.Z Z8, K1, Z1
	VPMOVZXBD X1, Z1
	VPADDD Z10, Z1, Z1
	VALIGND $15, Z9, Z1, Z2
	VPSUBD Z2, Z1, Z1
	VPSLLD $3, Z1, Z1
	VPSUBD Z1, Z13, Z1

	// One that is too long is shifted away altogether, and so ends the loop as a 0 does.
	VPMULLD Z11, Z2, Z2
	VPADDD Z12, Z2, Z2
	VPERMB Z0, Z2, Z0
	VPSLLVD Z1, Z0, Z0
	VPSRLVD Z1, Z0, Z0
	VPANDD Z14, Z0, Z0
	VPMADDUBSW Z0, Z16, Z0
	VPMADDWD Z17, Z0, Z0
	VPCMPEQD Z9, Z0, K2, K1
	KORTESTW K1, K1
	JNE done

	VPSUBD Z10, Z0, Z0
	VEXTRACTI64X4 $1, Z0, Y1
	VCVTDQ2PD Y0, Z0
	VCVTDQ2PD Y1, Z1
	VMOVUPD Z0, K2, (DI)
	KSHIFTRW $8, K2, K2
	VMOVUPD Z1, K2, 64(DI)
	ADDQ $128, DI
	ADDQ R9, SI
	SUBQ R9, R8
	SUBQ CX, DX
	JGT next

done:
	MOVQ vs_len+8(FP), AX
	SUBQ DX, AX
	MOVQ AX, read+48(FP)
	SUBQ data_base+24(FP), SI
	MOVQ SI, bytes+56(FP)
	VZEROUPPER
	RET
