#include "textflag.h"

// A word is stale if its distance from the start, in Y6, is at least the length, in Y7.
#define SCAN(offset, matches, free) \
	VMOVDQU   offset(SI), Y0 \
	VPSUBD    Y6, Y0, Y1     \
	VPMAXUD   Y7, Y1, Y2     \
	VPCMPEQD  Y1, Y2, Y1     \
	VPANDN    Y0, Y1, Y0     \
	VMOVDQU   Y0, offset(SI) \
	VPAND     Y5, Y0, Y0     \
	VPCMPEQD  Y4, Y0, Y1     \
	VPCMPEQD  Y3, Y0, Y0     \
	VMOVMSKPS Y1, matches    \
	VMOVMSKPS Y0, free

// func scanLine(line *Line, tag, mask, start, length uint32) lineScan
TEXT ·scanLine(SB), NOSPLIT, $0-28
	CMPB         ·hasAVX2(SB), $0
	JEQ          portable
	MOVQ         line+0(FP), SI
	VBROADCASTSS tag+8(FP), Y4
	VBROADCASTSS mask+12(FP), Y5
	VBROADCASTSS start+16(FP), Y6
	VBROADCASTSS length+20(FP), Y7
	VPXOR        Y3, Y3, Y3
	SCAN(0, AX, CX)
	SCAN(32, BX, DX)
	VZEROUPPER
	SHLL         $8, BX
	SHLL         $16, CX
	SHLL         $24, DX
	ORL          BX, AX
	ORL          DX, CX
	ORL          CX, AX
	MOVL         AX, ret+24(FP)
	RET

portable:
	JMP ·scanLinePortable(SB)
