// Package browser configures the headless Chromium of tests and benchmarks.
package browser

import (
	"os"

	"github.com/chromedp/chromedp"
)

// GetChromiumOptions returns the options that start the Chromium at path for a local cluster.
func GetChromiumOptions(path string) []chromedp.ExecAllocatorOption {
	return append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		// The first two are chromedp's. The others preload the address bar's pages, which takes seconds of CPU time.
		chromedp.Flag("disable-features", "Translate,BlinkGenPropertyTrees,WebUIOmniboxPopup,WebUIOmniboxAimPopup"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium refuses to start as root with its sandbox
		chromedp.IgnoreCertErrors, // a local cluster has its own certificate authority
	)
}
