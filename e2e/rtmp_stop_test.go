package e2e

import (
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/rtmptest"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestStoppedIngestNodeSavesItsBacklog(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	const pictureCount = 900 // 30 s, which exceeds the time for which the node waits
	content := mediatest.EncodePattern(t, pictureCount, "-s 32x32 -c:v libx264 -preset ultrafast -g 30 -f flv")
	c := testcluster.Start(t, localcluster.Spec{Archives: 3, Ingests: 1})
	sender := dialRTMP(t, c.FindNode("ingest-0"), nil, "final")
	sender.requireStatus(t, "NetStream.Publish.Start")
	var chunks []byte
	// The answer to this ping shows that the node has read all frames.
	ping := rtmptest.Message{Type: message.TypeUserControl, Body: []byte("\x00\x06\x00\x00\x00\x07")}
	for _, next := range append(rtmptest.SplitFLV(content), ping) {
		chunks = sender.encoder.AppendMessage(chunks, next)
	}
	testenv.Must(sender.Write(chunks))(t)
	for isAnswered := false; !isAnswered; {
		_, isAnswered = testenv.Must(sender.ServerOutput.Read())(t).(*message.UserControlPingResponse)
	}
	testenv.RequireNoError(t, c.FindNode("ingest-0").Stop(testcluster.NewContext(t)))
	if pictures := mediatest.DecodeInput(t, exportEndedMatch(t, c, "final")); len(pictures) != pictureCount {
		t.Errorf("the recording has %d of %d pictures", len(pictures), pictureCount)
	}
}
