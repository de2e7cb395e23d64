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

// func unpackAVX512(xs []int64, packed []byte, width uint)
//
// Eight integers take as many bytes as each has bits, so every eight lie alike.
TEXT ·unpackAVX512(SB), NOSPLIT, $0-56
	MOVQ xs_base+0(FP), DI
	MOVQ xs_len+8(FP), DX
	MOVQ packed_base+24(FP), SI
	MOVQ packed_len+32(FP), R8
	MOVQ width+48(FP), CX

	// For each integer, Z1 picks the eight bytes from its first on, Z2 has its first bit there, and Z3 is its mask.
	COUNTING(X0, Z0)
	VPBROADCASTQ AX, Z4
	VPBROADCASTQ CX, Z1
	VPMULUDQ Z1, Z0, Z0
	VPSRLQ $3, Z0, Z1
	VPSLLQ $3, Z1, Z2
	VPSUBQ Z2, Z0, Z2
	MOVQ $0x0101010101010101, AX
	VPBROADCASTQ AX, Z3
	VPMULLQ Z3, Z1, Z1
	VPADDQ Z4, Z1, Z1
	MOVQ $-1, AX
	BZHIQ CX, AX, AX
	VPBROADCASTQ AX, Z3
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

	// Each lane gains the one before it, then the two before those, and then the four.
	VALIGNQ $7, Z5, Z0, Z1
	VPADDQ Z1, Z0, Z0
	VALIGNQ $6, Z5, Z0, Z1
	VPADDQ Z1, Z0, Z0
	VALIGNQ $4, Z5, Z0, Z1
	VPADDQ Z1, Z0, Z0
	VPADDQ Z2, Z0, Z1
	VMOVDQU64 Z1, K1, (DI)
	VPERMQ Z0, Z6, Z0
	VPADDQ Z0, Z2, Z2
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
