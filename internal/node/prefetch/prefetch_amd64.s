#include "textflag.h"

// func loadBytes(address unsafe.Pointer, size uintptr)
TEXT ·loadBytes(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next_line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JB         next_line
	RET
