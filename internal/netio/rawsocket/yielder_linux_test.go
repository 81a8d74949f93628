package rawsocket_test

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// transferByte makes the system call trap, a read or a write, without releasing the goroutine's P. After an ordinary
// system call in a thread that the kernel has preempted, another goroutine could yield any number of times.
func transferByte(trap, descriptor uintptr) (isDone bool) {
	var buffer [1]byte
	_, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return errno == 0
}

// This fails if a release of Go no longer polls the network when a goroutine waits for it.
// With runtime.Gosched, each read takes thousands of yields.
func TestYieldLetsAWaitingReaderRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	yielder := testenv.Must(rawsocket.NewYielder())(t)
	defer yielder.Close()
	reader, writer, err := os.Pipe()
	testenv.RequireNoError(t, err)
	defer writer.Close()
	defer reader.Close()
	rawReader, rawWriter := testenv.Must(reader.SyscallConn())(t), testenv.Must(writer.SyscallConn())(t)
	var readCount atomic.Int64
	go func() {
		for rawReader.Read(func(descriptor uintptr) bool { return transferByte(unix.SYS_READ, descriptor) }) == nil {
			readCount.Add(1)
		}
	}()
	const writeCount, maxYieldsPerWrite = 100, 10
	yieldCount := 0
	for written := range int64(writeCount) {
		testenv.RequireNoError(t, rawWriter.Write(func(descriptor uintptr) bool { return transferByte(unix.SYS_WRITE, descriptor) }))
		for ; readCount.Load() <= written; yieldCount++ {
			yielder.Yield()
		}
	}
	if yieldCount > writeCount*maxYieldsPerWrite {
		t.Errorf("%d reads took %d yields; expected at most %d each", writeCount, yieldCount, maxYieldsPerWrite)
	}
}
