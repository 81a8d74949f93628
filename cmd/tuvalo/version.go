package main

import (
	"context"
	"fmt"
	"runtime"

	"tuvalo.example/spectator/internal/node/version"
	"tuvalo.example/spectator/protocol"
)

func init() {
	registerCommand(groupOperate, "version", "Print the version.", &versionCommand{})
}

type versionCommand struct{}

func (*versionCommand) Run(context.Context) error {
	_, err := fmt.Printf("tuvalo %s (protocol %s, %s, %s/%s, commit %s)\n",
		version.String(), protocol.Subprotocol, runtime.Version(), runtime.GOOS, runtime.GOARCH, version.GetCommit())
	return err
}
