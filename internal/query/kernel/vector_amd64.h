// An instruction's operands are in the reverse of Intel's order: VSUBPD b, a, c sets c to a - b.

#define ABSENT $0x7ff0000000000002
#define ALL_BUT_SIGN $0x7fffffffffffffff
#define ONE $0x3ff0000000000000
#define HALF $0x3fe0000000000000
#define ELEVEN_TENTHS $0x3ff199999999999a
#define THOUSAND $0x408f400000000000

// These comparisons are false of NaN.
#define EQUAL $0x00
#define LESS $0x11
#define AT_LEAST $0x1d

// BROADCAST sets every lane of v, whose lowest part is x.
#define BROADCAST(value, x, v) \
	MOVQ value, AX \
	VMOVQ AX, x \
	VPBROADCASTQ x, v

// LASTS is where an ends has its second slice.
#define LASTS 24

// COLUMNS points R8 to R12 at the first and last times, the first and last values, and the factors of the stretching at DI.
#define COLUMNS \
	MOVQ stretching_times(DI), R8 \
	MOVQ (stretching_times+LASTS)(DI), R9 \
	MOVQ stretching_values(DI), R10 \
	MOVQ (stretching_values+LASTS)(DI), R11 \
	MOVQ stretching_factors(DI), R12

// SECONDS is shortSeconds, of milliseconds that are floats already.
#define SECONDS(v, high, low, spare) \
	VMULPD high, v, spare \
	VMULPD low, v, v \
	VADDPD v, spare, v

// TWO_SUM is twoSum.
#define TWO_SUM(a, b, sum, lost, spare) \
	VADDPD b, a, sum \
	VSUBPD a, sum, spare \
	VSUBPD spare, sum, lost \
	VSUBPD lost, a, lost \
	VSUBPD spare, b, spare \
	VADDPD spare, lost, lost

// UNTIL_DONE ends a loop that began at next, in which CX counts up to DX.
#define UNTIL_DONE(lanes) \
	ADDQ $lanes, CX \
	CMPQ CX, DX \
	JLT next \
done: \
	VZEROUPPER
