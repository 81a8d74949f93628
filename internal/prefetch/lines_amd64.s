#include "textflag.h"

// func loadLines(start, end uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ	start+0(FP), AX
	MOVQ	end+8(FP), BX
	ANDQ	$~63, AX
	JMP	check
load:
	PREFETCHT0	(AX)
	ADDQ	$64, AX
check:
	CMPQ	AX, BX
	JB	load
	RET
