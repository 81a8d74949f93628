package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/protocol"
)

func ExampleClient_Watch() {
	ctx := context.Background()
	cluster, err := client.New(client.Options{
		Coordinators: []string{"http://127.0.0.1:8080"},
		Token:        client.StaticToken(os.Getenv("TUVALO_TOKEN")),
	})
	if err != nil {
		log.Fatal(err)
	}
	viewer, err := cluster.Watch(ctx, "final", client.WatchOptions{})
	if err != nil {
		log.Fatal(err)
	}
	defer viewer.Close()
	for {
		frame, err := viewer.ReadFrame(ctx)
		if err != nil {
			log.Print(err) // io.EOF at the end of the match
			return
		}
		// Decode every frame, and present those that are not Stale.
		fmt.Println(frame.Config.Codec, frame.Timestamp, len(frame.Payload), frame.Stale)
	}
}

func ExampleClient_Publish() {
	// The application's encoder sends to encodedFrames and closes it. Before each
	// frame it reads targetKbps and clears needsKeyframe.
	var (
		encodedFrames = make(chan client.EncodedFrame)
		needsKeyframe atomic.Bool
		targetKbps    atomic.Int64
	)

	ctx := context.Background()
	cluster, err := client.New(client.Options{Coordinators: []string{"http://127.0.0.1:8080"}})
	if err != nil {
		log.Fatal(err)
	}
	publisher, err := cluster.Publish(ctx, "final", client.PublishOptions{
		Config:            protocol.StreamConfig{Codec: "vp8", Width: 1280, Height: 720, BitrateKbps: 2500},
		OnKeyframeRequest: func() { needsKeyframe.Store(true) },
		OnBitrate:         func(kbps int) { targetKbps.Store(int64(kbps)) },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer publisher.Close()
	for frame := range encodedFrames {
		if _, err := publisher.WriteFrame(frame); err != nil {
			log.Print(err)
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := publisher.Finish(ctx); err != nil {
		log.Print("some frames may be unsaved: ", err)
	}
}

func ExampleClient_Replay() {
	cluster, err := client.New(client.Options{Coordinators: []string{"http://127.0.0.1:8080"}})
	if err != nil {
		log.Fatal(err)
	}
	reader, err := cluster.Replay(context.Background(), "final", client.ReplayOptions{From: 10 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return
		}
		if err != nil {
			log.Print("the replay is incomplete: ", err)
			return
		}
		fmt.Println(frame.Timestamp, frame.Kind, len(frame.Payload))
	}
}
