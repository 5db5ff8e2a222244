#include "textflag.h"

// func Range(address uintptr, bytes int)
TEXT ·Range(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD bytes+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func Each(addresses *uintptr, count, further int)
TEXT ·Each(SB), NOSPLIT, $0-24
	MOVD addresses+0(FP), R0
	MOVD count+8(FP), R1
	MOVD further+16(FP), R3

next:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	ADD    R3, R2
	PRFM   (R2), PLDL1KEEP
	SUBS   $1, R1
	BGT    next
	RET

// func RangeToWrite(address uintptr, bytes int)
TEXT ·RangeToWrite(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD bytes+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

next:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET
