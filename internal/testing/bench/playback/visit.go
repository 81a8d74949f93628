package playback

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tuvalo.example/spectator/deploy"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/source"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/browser"
	"tuvalo.example/spectator/protocol"
)

const (
	matchID     = "final"
	audioKbps   = 48
	loopbackMTU = 1 << 16
	// startTimeout bounds everything but Workload.Duration.
	startTimeout = time.Minute
)

//go:embed probe.js
var probeScript string

// visitJob is one trial.
type visitJob struct {
	Workload
	Case   Case
	Seed   uint64
	Binary string
}

// RunVisitJob executes the job file that a parent process wrote at path.
func RunVisitJob(ctx context.Context, path string) error {
	job, err := report.ReadGobFile[visitJob](path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, job.Duration+startTimeout)
	defer cancel()
	if _, err := network.EnableLoopback(loopbackMTU, network.Config{HostSettings: deploy.GetHostSettings()}); err != nil {
		return err
	}
	nodes, err := localcluster.New(localcluster.Spec{
		Binary: job.Binary, Directory: filepath.Dir(path), Coordinators: 1, Origins: 1, Relays: 2, TLS: true,
		ConfigureNode: func(node *localcluster.NodeSpec) {
			if node.Role == cluster.RoleRelay {
				node.Arguments = append(node.Arguments, "--coalesce-delay="+job.Case.CoalesceDelay.String())
			}
		},
	})
	if err != nil {
		return err
	}
	defer nodes.Close()
	if err := nodes.Start(ctx); err != nil {
		return err
	}
	trace, err := job.publishAndVisit(ctx, nodes)
	if err != nil {
		return err
	}
	return report.WriteGobFile(runner.GetOutputPath(path), trace)
}

func (j *visitJob) publishAndVisit(ctx context.Context, nodes *localcluster.Cluster) (*Trace, error) {
	config := synthetic.DefaultConfig(matchID)
	config.Seed, config.KeyframeSizeRatio, config.HasThirdLayer = j.Seed, j.KeyframeSizeRatio, j.HasThirdLayer
	if j.HasSound {
		config.AudioKbps = audioKbps
	}
	frames, err := source.NewSynthetic(config)
	if err != nil {
		return nil, err
	}
	service, err := nodes.NewClient()
	if err != nil {
		return nil, err
	}
	defer service.Close()
	options := frames.GetOptions()
	options.OnBitrate = nil // as in a match whose other viewers are fast
	publisher, err := service.Publish(ctx, matchID, options)
	if err != nil {
		return nil, err
	}
	defer publisher.Close()

	var group sync.WaitGroup
	var firstTag synthetic.Tag
	var publishErr error
	publishCtx, stopPublishing := context.WithCancel(ctx)
	group.Go(func() {
		publishErr = source.CopyFrames(publishCtx, publisher, frames, 0, func(frame *protocol.Frame) {
			if frame.Sequence == 1 {
				firstTag, _ = synthetic.ParseTag(frame.Payload) // every synthetic frame has one
			}
		})
	})
	// The visit starts at a random point of the second GOP.
	phase := rand.New(rand.NewPCG(j.Seed, 1)).Int64N(int64(config.KeyframeInterval))
	trace, err := j.visitPage(ctx, nodes, time.Now().Add(config.KeyframeInterval+time.Duration(phase)))
	stopPublishing()
	group.Wait()
	if err := errors.Join(err, publishErr); err != nil {
		return nil, err
	}
	trace.CaptureOriginMs = convertToMs(firstTag.CaptureTime-firstTag.Timestamp) - trace.NavigationUnixMs
	return trace, nil
}

// visitPage opens the match's page in a new browser, not before startTime. The link's schedule starts with the visit.
func (j *visitJob) visitPage(ctx context.Context, nodes *localcluster.Cluster, startTime time.Time) (_ *Trace, err error) {
	token, err := nodes.MintToken(auth.ScopeWatch, matchID)
	if err != nil {
		return nil, err
	}
	relays := nodes.ListNodes(cluster.RoleRelay)
	var ports []int
	for _, relay := range relays {
		ports = append(ports, relay.Public.Port)
		// A relay builds its pages at the first request, which no later visitor waits for.
		if err := fetchPage(ctx, nodes, relay.PublicURL); err != nil {
			return nil, err
		}
	}
	allocator, closeBrowser := chromedp.NewExecAllocator(ctx, append(browser.GetChromiumOptions("chromium"),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"), chromedp.WSURLReadTimeout(startTimeout))...)
	defer closeBrowser()
	tab, closeTab := chromedp.NewContext(allocator)
	defer closeTab()
	if err := chromedp.Do(tab); err != nil {
		return nil, fmt.Errorf("start Chromium: %w", err)
	}
	script := fmt.Sprintf("{const hasSound = %t; %s}", j.HasSound, probeScript)
	if _, err := chromedp.Call(tab, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}); err != nil {
		return nil, err
	}
	time.Sleep(time.Until(startTime))

	config, visitTime := j.Case.Link, time.Now()
	config.Seed = j.Seed
	line, err := kernellink.StartOnPorts(kernellink.NewLink(config), ports, func() time.Duration { return time.Since(visitTime) })
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, line.Close()) }()
	if err := chromedp.Do(tab, chromedp.Navigate(relays[0].PublicURL+"/watch?match="+matchID+"#token="+token)); err != nil {
		return nil, err
	}
	trace, err := chromedp.Run(tab, chromedp.Evaluate[Trace](fmt.Sprintf("recordTrace(%d)", j.Duration.Milliseconds()), chromedp.EvalAwaitPromise))
	return &trace, err
}

func fetchPage(ctx context.Context, nodes *localcluster.Cluster, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: nodes.ClientTLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
